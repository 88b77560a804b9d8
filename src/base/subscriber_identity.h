#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// Decides whether two numbers are one subscriber, for rules, holds, erasures and the audit log. A subscriber
// number is a result of normalize_number, with a leading "+" if it is known to have its country code.
namespace callcap {

// Returns the subscriber number of the SIP user `party`.
std::string make_subscriber_number(std::string_view party);

// Returns the international `digits`, which can start with "00", without a trunk prefix "0" after the country
// code.
std::string remove_trunk_prefix(std::string digits);

// In ascending order of certainty.
enum class SubscriberMatch : uint8_t {
  kDifferent,
  kPartial,  // One can be a local form of the other, as of many numbers in other areas.
  kForm,     // One is the other without its "+" or country code, or with a trunk or routing prefix.
  kEqual,
};

// Two international numbers are equal or different. The order of the arguments has no effect.
SubscriberMatch compare_subscribers(std::string_view first, std::string_view second);

}  // namespace callcap

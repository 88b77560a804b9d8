#include "base/subscriber_identity.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/number_matching.h"
#include "base/percent_encoding.h"

namespace callcap {
namespace {

using enum SubscriberMatch;

constexpr size_t kMaxDigitCount = 15;  // ITU-T E.164.
// A national number that starts with 011, as in Leeds or Sao Paulo, is shorter.
constexpr size_t kMinSizeWithNorthAmericanExitCode = 13;
// One or two more digits before a country code make it another country's.
constexpr size_t kMinRoutingPrefixSize = 3;
// A shorter international number is also the national part of many others.
constexpr size_t kMinRoutedNumberSize = 11;

std::string_view remove_leading_zeros(std::string_view digits) {
  return digits.substr(std::min(digits.find_first_not_of('0'), digits.size()));
}

size_t get_country_code_size(std::string_view digits) {
  // By the first digit of a code, the second digits that complete it.
  constexpr std::array<std::string_view, 10> kSecondDigits = {
      "", "", "07", "0123469", "013456789", "12345678", "0123456", "", "1246", "0123458"};
  if (digits.size() < 2 || !absl::ascii_isdigit(digits[0]) || digits[0] == '1' || digits[0] == '7') return 1;
  return kSecondDigits[digits[0] - '0'].find(digits[1]) == std::string_view::npos ? 3 : 2;
}

// `international` has a country code and no "+". `other` is not known to have one.
SubscriberMatch compare_with_international(std::string_view international, std::string_view other) {
  const std::string_view national =
      remove_leading_zeros(international.substr(get_country_code_size(international)));
  const std::string_view significant = remove_leading_zeros(other);
  if (other == international || significant == national) return kForm;
  if (other.ends_with(international) && other.size() >= international.size() + kMinRoutingPrefixSize)
    return international.size() >= kMinRoutedNumberSize ? kForm : kPartial;
  return national.ends_with(significant) || significant == international ? kPartial : kDifferent;
}

// Either can have a country code without a "+".
SubscriberMatch compare_without_plus(std::string_view first, std::string_view second) {
  const std::string_view shorter = remove_leading_zeros(first);
  const std::string_view longer = remove_leading_zeros(second);
  if (shorter.size() > longer.size()) return compare_without_plus(second, first);
  if (shorter == longer) return kForm;
  if (!longer.ends_with(shorter)) return kDifferent;
  const auto compare = [](std::string_view international, std::string_view other) {
    return international.starts_with('0') ? kPartial : compare_with_international(international, other);
  };
  return std::max({kPartial, compare(first, second), compare(second, first)});
}

}  // namespace

std::string make_subscriber_number(std::string_view party) {
  std::string number = normalize_number(party);
  if (number.empty() || !std::ranges::all_of(number, absl::ascii_isdigit)) return number;
  const std::string text = decode_percent(party);
  const bool has_plus = text.find('+') < text.find_first_of("0123456789");
  size_t prefix_size = number.starts_with("00") ? 2 : 0;
  if (number.starts_with("011") && number.size() >= kMinSizeWithNorthAmericanExitCode) prefix_size = 3;
  const std::string digits = number.substr(prefix_size);
  // Otherwise it has a routing prefix, or is a short code.
  const bool is_international = (has_plus || (prefix_size > 0 && !get_subscriber_digits(digits).empty())) &&
                                !digits.empty() && digits[0] != '0' && digits.size() <= kMaxDigitCount;
  return is_international ? "+" + remove_trunk_prefix(digits) : number;
}

std::string remove_trunk_prefix(std::string digits) {
  // In Italy and these other countries, the zero is part of the number.
  constexpr std::array kCodesWithZero = {"1", "7", "39", "225", "229", "241", "242", "378", "379"};
  const size_t start = digits.starts_with("00") ? 2 : 0;
  const std::string code = digits.substr(start, get_country_code_size(digits.substr(start)));
  const size_t end = start + code.size();
  if (digits[end] == '0' && std::ranges::count(kCodesWithZero, code) == 0) digits.erase(end, 1);
  return digits;
}

SubscriberMatch compare_subscribers(std::string_view first, std::string_view second) {
  if (first == second) return kEqual;
  if (second.starts_with('+')) std::swap(first, second);
  if (second.starts_with('+')) return kDifferent;
  const bool is_international = first.starts_with('+');
  first.remove_prefix(is_international);
  const std::string_view digits = get_subscriber_digits(first);
  if (digits.empty() || digits != get_subscriber_digits(second)) return first == second ? kForm : kDifferent;
  return is_international ? compare_with_international(first, second) : compare_without_plus(first, second);
}

}  // namespace callcap

#pragma once

#include <string>
#include <string_view>

// One telephone number has many forms: with or without a country code, a trunk or international prefix, or a
// carrier's routing prefix. All of them end with the same subscriber digits.
namespace callcap {

// Returns the digits and lower-case letters of `number`, without an optional trunk prefix "(0)". Letters
// outside ASCII keep their case and are percent-encoded.
std::string normalize_number(std::string_view text);

// Returns `text` without escaped parameters, and without digits that are dialed after a pause (RFC 2806).
std::string remove_number_suffix(std::string_view text);

// Returns the last digits, which all forms of the normalized `number` share, or none if it is short or no
// number.
std::string_view get_subscriber_digits(std::string_view number);

// True if the normalized numbers can be forms of one number. `is_international` means that `query` has its
// country code.
bool is_same_number(std::string_view query, bool is_international, std::string_view stored);

// Returns the size of the character that `text` starts with if that is a digit, space or punctuation, and
// otherwise 0.
size_t get_non_letter_size(std::string_view text);

}  // namespace callcap

#include "linking/numbers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>

#include "base/number_matching.h"

namespace callcap::linking {
namespace {

std::string normalize_user(std::string_view user) {
  const std::string_view digits = user.substr(user.starts_with('+'));
  if (std::ranges::all_of(digits, absl::ascii_isdigit)) return std::string(digits);
  return normalize_number(remove_number_suffix(user));
}

}  // namespace

bool are_equal_numbers(std::string_view left, std::string_view right) {
  if (left == right) return true;
  const std::string first = normalize_user(left), second = normalize_user(right);
  // Of two forms with different prefixes, a search for the longer one finds the shorter.
  return !first.empty() && is_same_number(first, /*is_international=*/false, second);
}

bool is_withheld_number(std::string_view number) {
  constexpr std::array kPlaceholders = {"", "anonymous", "private", "restricted", "unavailable", "unknown"};
  return std::ranges::any_of(kPlaceholders, [&](const char* placeholder) {
    return absl::EqualsIgnoreCase({number.data(), number.size()}, placeholder);
  });
}

std::string get_number_suffix(std::string_view number) {
  const std::string normalized = normalize_user(number);
  const std::string_view digits = get_subscriber_digits(normalized);
  return digits.empty() ? normalized : std::string(digits);
}

}  // namespace callcap::linking

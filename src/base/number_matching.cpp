#include "base/number_matching.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/percent_encoding.h"

namespace callcap {
namespace {

constexpr size_t kMaxNumberLength = 64;
constexpr size_t kSubscriberDigitCount = 7;
constexpr size_t kMinRoutingPrefixLength = 3;
constexpr std::string_view kFullWidthZero = "\uff10";
constexpr std::string_view kFullWidthNine = "\uff19";

std::string_view remove_leading_zeros(std::string_view number) {
  return number.substr(std::min(number.find_first_not_of('0'), number.size() - kSubscriberDigitCount));
}

// Returns the size of the UTF-8 space, punctuation or symbol outside ASCII that `text` starts with, or 0.
size_t get_punctuation_size(std::string_view text) {
  static constexpr std::pair<std::string_view, std::string_view> kRanges[] = {
      {"\u0080", "\u00bf"}, {"\u061b", "\u061f"},        {"\u2000", "\u2bff"}, {"\u3000", "\u3004"},
      {"\u3008", "\u3020"}, {"\u30fb", "\u30fc"},        {"\ufe00", "\ufe6f"}, {"\ufeff", "\uff0f"},
      {"\uff70", "\uff70"}, {"\U0001f300", "\U0001faff"}};
  for (const auto& [first, last] : kRanges) {
    const std::string_view character = text.substr(0, first.size());
    if (first <= character && character <= last) return character.size();
  }
  return 0;
}

// Returns `text` up to an "@" that a domain name or an IP address follows.
std::string_view remove_domain(std::string_view text) {
  const size_t offset = text.rfind('@');
  return text.find_first_of(".[", offset) == std::string_view::npos ? text : text.substr(0, offset);
}

bool starts_with_full_width_digit(std::string_view text) {
  const std::string_view character = text.substr(0, kFullWidthZero.size());
  return kFullWidthZero <= character && character <= kFullWidthNine;
}

}  // namespace

std::string normalize_number(std::string_view text) {
  const std::string number = decode_percent(text);
  const bool has_country_code = number.find_first_of("123456789") < number.find("(0");
  std::string result;
  size_t byte_count = 0;
  const std::string characters = absl::StrReplaceAll(number, {{"(0", has_country_code ? "" : "0"}});
  for (std::string_view rest = characters; !rest.empty() && byte_count < kMaxNumberLength;) {
    if (starts_with_full_width_digit(rest)) {
      result += static_cast<char>('0' + rest[kFullWidthZero.size() - 1] - kFullWidthZero.back());
      ++byte_count;
      rest.remove_prefix(kFullWidthZero.size());
      continue;
    }
    const size_t punctuation_size =
        absl::ascii_isascii(rest[0]) ? !absl::ascii_isalnum(rest[0]) : get_punctuation_size(rest);
    if (punctuation_size == 0) {
      result += absl::ascii_isascii(rest[0]) ? std::string(1, absl::ascii_tolower(rest[0]))
                                             : fmt::format("%{:02x}", static_cast<uint8_t>(rest[0]));
      ++byte_count;
    }
    rest.remove_prefix(std::max<size_t>(punctuation_size, 1));
  }
  return result;
}

std::string remove_number_suffix(std::string_view text) {
  std::string number = decode_percent(text);
  number.resize(remove_domain(std::string_view(number).substr(0, number.find(';'))).size());
  if (number.find_first_not_of("0123456789+-.() *#pPwW,") == std::string::npos)
    number.resize(std::min(number.find_first_of("pPwW,"), number.size()));
  return number;
}

std::string_view get_subscriber_digits(std::string_view number) {
  if (number.size() < kSubscriberDigitCount || !std::ranges::all_of(number, absl::ascii_isdigit)) return {};
  return number.substr(number.size() - kSubscriberDigitCount);
}

bool is_same_number(std::string_view query, bool is_international, std::string_view stored) {
  const std::string_view digits = get_subscriber_digits(query);
  if (digits.empty() || digits != get_subscriber_digits(stored)) return query == stored;
  const std::string_view significant = remove_leading_zeros(query);
  if (significant.ends_with(remove_leading_zeros(stored))) return true;
  // One or two more digits before a country code make it another country's.
  return stored.ends_with(significant) &&
         (!is_international || stored.size() - significant.size() >= kMinRoutingPrefixLength);
}

size_t get_non_letter_size(std::string_view text) {
  if (absl::ascii_isascii(text[0])) return absl::ascii_isalpha(text[0]) ? 0 : 1;
  return starts_with_full_width_digit(text) ? kFullWidthZero.size() : get_punctuation_size(text);
}

}  // namespace callcap

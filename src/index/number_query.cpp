#include "index/number_query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/ip_prefix.h"
#include "base/number_matching.h"
#include "base/percent_encoding.h"
#include "base/subscriber_identity.h"

namespace callcap {
namespace {

constexpr size_t kMaxTextSize = 256;

// A pasted number can have a label, as in "Phone: +1 555 0100".
std::string_view remove_label(std::string_view text) {
  for (const std::string_view label_end : {":", " +", "\t+", "\u00a0+"}) {
    const size_t position = text.find(label_end);
    if (position < text.find_first_of("0123456789@"))
      text.remove_prefix(position + label_end.size() - label_end.ends_with('+'));
  }
  return text;
}

// A SIP user has no space, so "trunk-1234567" is a name, while "Tel. 1234567" is a number with a word.
bool may_have_words(const std::string& text) {
  static const std::regex kPattern(R"([\s(]|\xc2\xa0|^(tel|phone|mob|mobile|fax)\.|\d-?(x|ext\.?)\d+$)",
                                   std::regex::icase);
  return std::regex_search(text, kPattern);
}

// Returns the parts of `text` between its words that have digits.
std::vector<std::string_view> list_digit_groups(std::string_view text) {
  std::vector<std::string_view> groups;
  while (!text.empty()) {
    size_t size = 0;
    while (size < text.size() && text[size] != ',' && text[size] != ':' &&
           get_non_letter_size(text.substr(size)))
      size += get_non_letter_size(text.substr(size));
    std::string_view group = text.substr(0, size);
    // The digit in "(2nd line)" is not part of the number.
    if (const size_t start = group.rfind('('); group.find(')', start) == std::string_view::npos)
      group = group.substr(0, start);
    if (!normalize_number(group).empty()) groups.push_back(group);
    text.remove_prefix(std::min(size + 1, text.size()));
  }
  const auto is_short = [](std::string_view group) {
    return get_subscriber_digits(normalize_number(group)).empty();
  };
  if (!std::ranges::all_of(groups, is_short)) std::erase_if(groups, is_short);
  return groups;
}

// A feature code, such as "*97" or "*21*5550100#", has stars. In "*0134", the star is probably a wildcard.
bool has_inner_wildcard(const std::string& text) {
  static const std::regex kPattern(R"([^*#].*\*.+|\*(\d|\d{4,6})\*?)");
  return std::regex_match(text, kPattern);
}

}  // namespace

StatusOr<NumberQuery> parse_number_query(std::string_view text) {
  const auto refuse = [&](std::string_view reason) {
    return absl::InvalidArgumentError(fmt::format("number \"{}\" {}", text, reason));
  };
  // A stored number has no parameters, such as ";npdi".
  text = text.substr(0, text.find(';'));
  if (text.size() > kMaxTextSize) return refuse(fmt::format("has over {} bytes", kMaxTextSize));
  if (parse_ip_prefix(text.substr(0, text.size() - text.ends_with('*'))).ok())
    return refuse("is an IP address: search for it as a peer");
  text = remove_label(text);
  // The letter of this escape would start a word.
  const std::string user =
      absl::StrReplaceAll(std::string(text.substr(0, text.rfind('@'))), {{"%2B", "+"}, {"%2b", "+"}});
  if (has_inner_wildcard(user)) {
    return refuse(
        "has a * before its end. Omit it: 7 or more digits match the end of a number, and 8123 matches "
        "*8123");
  }
  std::string_view digits = user;
  if (may_have_words(user)) {
    const std::vector<std::string_view> groups = list_digit_groups(user);
    if (groups.size() == 1) digits = groups.front();
    if (groups.size() > 1 && !get_subscriber_digits(normalize_number(groups.front())).empty())
      return refuse("has several numbers: search for one at a time");
  }
  NumberQuery query{.number = normalize_number(digits), .is_prefix = user.ends_with('*')};
  if (query.number.empty()) return refuse("has no digits or letters");
  query.is_international =
      decode_percent(digits).find('+') != std::string::npos || query.number.starts_with("00");
  if (query.is_international) query.number = remove_trunk_prefix(query.number);
  for (const std::string_view reading : {digits, std::string_view(user), text}) {
    std::string number = normalize_number(reading);
    if (number != query.number && std::ranges::count(query.alternatives, number) == 0)
      query.alternatives.push_back(std::move(number));
  }
  return query;
}

}  // namespace callcap

#include "api/subscriber_number.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "base/number_matching.h"
#include "base/percent_encoding.h"
#include "index/number_query.h"
#include "protocol/pasted_text.h"
#include "rules/rule_set.h"

namespace callcap {
namespace {

constexpr char kErasedText[] = "[erased]";

std::string make_international(const std::string& normalized) {
  return "+" + normalized.substr(normalized.starts_with("00") ? 2 : 0);
}

// Returns the size of the digits, spaces and punctuation at the start of `text`, up to their last digit.
size_t get_digit_run_size(std::string_view text) {
  size_t end = 0;
  for (size_t offset = 0;
       offset < text.size() && std::string_view("=,;:@").find(text[offset]) == std::string::npos;) {
    const size_t size = get_non_letter_size(text.substr(offset));
    if (size == 0) break;
    if (!normalize_number(text.substr(offset, size)).empty()) end = offset + size;
    offset += size;
  }
  return end;
}

}  // namespace

StatusOr<std::string> parse_subscriber_number(std::string_view text) {
  ASSIGN_OR_RETURN(const NumberQuery query, parse_number_query(parse_pasted_number(text)));
  if (query.is_prefix)
    return absl::InvalidArgumentError(fmt::format("number {:?} is a prefix, expected a whole number", text));
  return query.is_international ? make_international(query.number) : query.number;
}

std::set<std::string> list_matching_parties(const pb::Manifest& call, std::string_view number) {
  std::set<std::string> forms;
  const auto add_party = [&](const std::string& party) {
    const std::string form = normalize_number(remove_number_suffix(party));
    if (!matches_number(number, form)) return;
    const bool is_international = decode_percent(party).starts_with('+') || form.starts_with("00");
    forms.insert(is_international ? make_international(form) : form);
  };
  for (const std::string& party : {call.shed().shed().from_number(), call.shed().shed().to_number()})
    add_party(party);
  for (const pb::ManifestLeg& leg : call.legs()) {
    for (const std::string& party : {leg.state().from_number(), leg.state().to_number()}) add_party(party);
    std::ranges::for_each(leg.state().other_from_numbers(), add_party);
    std::ranges::for_each(leg.state().other_to_numbers(), add_party);
  }
  return forms;
}

std::vector<std::string> list_distinct_numbers(const std::set<std::string>& forms) {
  std::vector<std::string> sorted(forms.begin(), forms.end());
  std::ranges::stable_sort(sorted, std::greater(), [](const std::string& form) {
    return std::pair(form.starts_with('+'), form.size());
  });
  std::vector<std::string> numbers;
  for (const std::string& form : sorted) {
    const auto is_same = [&](const std::string& other) { return matches_number(other, form); };
    if (form.starts_with('+') || std::ranges::none_of(numbers, is_same)) numbers.push_back(form);
  }
  return numbers;
}

std::string erase_number(std::string_view text, std::string_view number) {
  const bool is_name = !std::ranges::all_of(number.substr(number.starts_with('+')), absl::ascii_isdigit);
  const std::string_view digits = get_subscriber_digits(number.substr(number.starts_with('+')));
  const std::string_view significant = number.substr(std::min(number.find_first_not_of("+0"), number.size()));
  std::string result;
  while (!text.empty()) {
    const bool follows_letter = !result.empty() && absl::ascii_isalnum(result.back());
    const bool starts_run = is_name || !absl::ascii_isspace(text[0]);
    const size_t size = !starts_run ? 0
                        : is_name   ? std::min(text.find_first_of(" =,;:@"), text.size())
                                    : get_digit_run_size(text);
    const std::string_view run = text.substr(0, std::max<size_t>(size, 1));
    // A short number also occurs inside ids.
    const bool is_word = !follows_letter && (size == text.size() || !absl::ascii_isalpha(text[size]));
    const std::string form = size > 0 && (is_word || !digits.empty()) ? normalize_number(run) : "";
    // A Call-ID can have the number between other digits.
    const bool is_match =
        matches_number(number, form) || (!digits.empty() && form.find(significant) != std::string::npos);
    result += is_match ? kErasedText : run;
    text.remove_prefix(run.size());
  }
  return result;
}

Task<StatusOr<SearchPage>> find_subscriber_calls(IndexClient& index, std::string number,
                                                 TimeRange start_range, std::string page_token,
                                                 size_t page_size) {
  CO_ASSIGN_OR_RETURN(SearchPage page, co_await index.search_calls({.either_number = std::move(number),
                                                                    .start_range = start_range,
                                                                    .page_size = page_size,
                                                                    .page_token = std::move(page_token)}));
  if (page.missing_part) co_return absl::UnavailableError(page.missing_part->message);
  co_return page;
}

}  // namespace callcap

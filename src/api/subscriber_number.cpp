#include "api/subscriber_number.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <regex>

#include "base/number_matching.h"
#include "base/percent_encoding.h"
#include "index/number_query.h"
#include "protocol/pasted_text.h"

namespace callcap {
namespace {

constexpr char kErasedText[] = "[erased]";
constexpr size_t kSearchPageSize = 1000;
constexpr size_t kMaxDigitCount = 15;  // ITU-T E.164.
constexpr size_t kNorthAmericanDigitCount = 11;

size_t count_digits(std::string_view text) { return std::ranges::count_if(text, absl::ascii_isdigit); }

bool has_plus(const NumberQuery& query) { return query.is_international && !query.number.starts_with("00"); }

std::string make_number(const NumberQuery& query) {
  return make_subscriber_number((has_plus(query) ? "+" : "") + query.number);
}

// Returns why `query`, which a search reads in the pasted `text`, is probably not what the user meant, or
// null.
const char* find_typing_error(std::string_view text, const NumberQuery& query) {
  static const std::regex kLookalikeDigits(R"(\d*[oil]\d*([oil]\d*)?)");
  static const std::regex kLetterAmongDigits(R"(\d[a-z]|[a-z]\d|(^|[^a-z])[oil]($|[^a-z]))",
                                             std::regex::icase);
  static const std::regex kNormalizedLetter("%..|[a-z]");
  const std::string_view address = text.substr(0, text.find(';'));
  const std::string user = decode_percent(address.substr(0, address.rfind('@')));
  const size_t digit_count = count_digits(query.number);
  if (digit_count < query.number.size()) {
    const bool is_number = digit_count >= 6 && std::regex_match(query.number, kLookalikeDigits);
    return has_plus(query) || is_number ? "has a letter among its digits" : nullptr;
  }
  if (std::regex_search(user, kLetterAmongDigits)) return "has a letter among its digits";
  const std::string digits = std::regex_replace(normalize_number(user), kNormalizedLetter, "");
  if ((query.is_international ? remove_trunk_prefix(digits) : digits) != query.number)
    return "has further digits, such as an extension";
  const std::string number = make_number(query);
  if (has_plus(query) && !number.starts_with('+'))
    return digit_count > kMaxDigitCount ? "has more than 15 digits" : "has no valid country code";
  if (number.starts_with("+1") && count_digits(number) != kNorthAmericanDigitCount)
    return "does not have 10 digits after the country code 1";
  return nullptr;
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

// A Call-ID or header can have the number between other digits, from which punctuation separates it.
std::string erase_embedded_number(std::string_view text, std::string_view number) {
  if (get_subscriber_digits(number.substr(number.starts_with('+'))).empty()) return std::string(text);
  std::string result;
  while (!text.empty()) {
    const bool starts_run = absl::ascii_isdigit(text[0]) || text[0] == '+' || text[0] == '(';
    const std::string_view run = text.substr(0, starts_run ? get_digit_run_size(text) : 0);
    const std::string_view group = run.substr(0, run.find_first_not_of("0123456789", 1));
    const auto is_match = [&](std::string_view part) {
      return is_whole_form(make_subscriber_number(part), number);
    };
    // The rest of an international number is no number of its own.
    const bool takes_run =
        is_match(run) || (!is_match(group) && make_subscriber_number(run).starts_with('+'));
    const std::string_view part = run.empty() ? text.substr(0, 1) : takes_run ? run : group;
    result += is_match(part) ? kErasedText : part;
    text.remove_prefix(part.size());
  }
  return result;
}

std::string erase_from_field(std::string_view field, std::string_view number) {
  const size_t separator = field.find('=');
  const std::string name(field.substr(0, separator));
  const std::string_view value = field.substr(separator + 1);
  if (separator == std::string_view::npos) return name;
  if (name == "call_id" || name == "user_agent" || name.ends_with("header"))
    return name + '=' + erase_embedded_number(value, number);
  if (name != "from" && name != "to" && name != "number") return std::string(field);
  const StatusOr<NumberQuery> query = parse_number_query(parse_pasted_number(value));
  return query.ok() && is_whole_form(make_number(*query), number) ? name + '=' + kErasedText
                                                                  : std::string(field);
}

// Returns the size of the first "NAME=VALUE" of `subject`. A value can have spaces.
size_t get_field_size(std::string_view subject) {
  for (size_t end = subject.find(' '); end != std::string_view::npos; end = subject.find(' ', end + 1)) {
    const size_t name_end = subject.find_first_not_of("abcdefghijklmnopqrstuvwxyz_", end + 1);
    if (name_end != std::string_view::npos && name_end > end + 1 && subject[name_end] == '=') return end;
  }
  return subject.size();
}

// A search also finds a party with the digits that are dialed after a pause.
void add_party(const std::string& party, std::set<std::string>& parties) {
  parties.insert(make_subscriber_number(remove_number_suffix(party)));
  if (std::string name = normalize_number(party); count_digits(name) < name.size())
    parties.insert(std::move(name));
}

}  // namespace

StatusOr<std::string> parse_subscriber_number(std::string_view text) {
  const std::string pasted = parse_pasted_number(text);
  ASSIGN_OR_RETURN(const NumberQuery query, parse_number_query(pasted));
  if (query.is_prefix)
    return absl::InvalidArgumentError(fmt::format("number {:?} is a prefix, expected a whole number", text));
  // The user part of a SIP URI is copied from a call, and need not be a valid telephone number.
  const bool is_literal =
      text.find("sip:") != std::string_view::npos && pasted.find(' ') == std::string::npos;
  if (const char* error = is_literal ? nullptr : find_typing_error(pasted, query)) {
    return absl::InvalidArgumentError(fmt::format(
        "number {:?} {}; correct it, or give a SIP user that is written this way as sip:USER@HOST", text,
        error));
  }
  return make_number(query);
}

std::set<std::string> list_parties(const pb::Manifest& call) {
  std::set<std::string> parties;
  for (const std::string& party : {call.shed().shed().from_number(), call.shed().shed().to_number()})
    add_party(party, parties);
  for (const pb::ManifestLeg& leg : call.legs()) {
    const pb::LegRecord& state = leg.state();
    for (const std::string& party : {state.from_number(), state.to_number()}) add_party(party, parties);
    for (const std::string& party : state.other_from_numbers()) add_party(party, parties);
    for (const std::string& party : state.other_to_numbers()) add_party(party, parties);
  }
  return parties;
}

std::set<std::string> list_parties(const CallSummary& call) {
  std::set<std::string> parties;
  for (const std::string& party : {call.from_number, call.to_number}) add_party(party, parties);
  return parties;
}

SubscriberMatch match_parties(std::string_view number, const std::set<std::string>& parties) {
  SubscriberMatch match = SubscriberMatch::kDifferent;
  for (const std::string& party : parties) match = std::max(match, compare_subscribers(number, party));
  return match;
}

std::vector<std::string> list_distinct_numbers(const std::set<std::string>& forms) {
  std::vector<std::string> sorted(forms.begin(), forms.end());
  std::ranges::stable_sort(sorted, std::greater(), [](const std::string& form) {
    return std::pair(form.starts_with('+'), form.size());
  });
  std::set<std::string> numbers;
  for (const std::string& form : sorted) {
    if (match_parties(form, numbers) == SubscriberMatch::kDifferent) numbers.insert(form);
  }
  return {numbers.begin(), numbers.end()};
}

bool is_whole_form(std::string_view party, std::string_view number) {
  return compare_subscribers(party, number) >= SubscriberMatch::kForm &&
         (number.starts_with('+') || !party.starts_with('+'));
}

std::string erase_number(std::string_view subject, std::string_view number) {
  std::string result;
  while (true) {
    const size_t size = get_field_size(subject);
    result += erase_from_field(subject.substr(0, size), number);
    if (size == subject.size()) return result;
    result += ' ';
    subject.remove_prefix(size + 1);
  }
}

Task<StatusOr<SearchPage>> find_subscriber_calls(IndexClient& index, std::string number,
                                                 TimeRange start_range, std::string page_token,
                                                 size_t page_size) {
  CO_ASSIGN_OR_RETURN(SearchPage page, co_await index.search_calls({.either_number = std::move(number),
                                                                    .start_range = start_range,
                                                                    .page_size = page_size,
                                                                    .page_token = std::move(page_token)}));
  if (page.missing_part && !page.missing_part->shards.empty())
    co_return absl::UnavailableError(page.missing_part->message);
  co_return page;
}

Task<StatusOr<std::set<std::string>>> find_similar_numbers(EventLoop& loop, IndexClient& index,
                                                           std::string number, Timestamp deadline) {
  const bool is_international = number.starts_with('+');
  std::set<std::string> numbers;
  // Returns false if none of `parties` resembles `number`.
  const auto add_numbers = [&](std::set<std::string> parties) {
    std::erase_if(parties, [&](const std::string& party) {
      return !is_same_number(number.substr(is_international), is_international,
                             party.substr(party.starts_with('+'))) &&
             compare_subscribers(number, party) == SubscriberMatch::kDifferent;
    });
    numbers.insert(parties.begin(), parties.end());
    return !parties.empty();
  };
  std::set<std::pair<std::string, std::string>> known_pairs;
  SearchPage page;
  do {
    CO_ASSIGN_OR_RETURN(page, co_await find_subscriber_calls(index, number, {0, kMaxTimestamp},
                                                             page.next_page_token, kSearchPageSize));
    for (const CallSummary& summary : page.calls) {
      if (loop.get_monotonic_time() >= deadline)
        co_return absl::DeadlineExceededError(fmt::format("number {} has too many calls", number));
      // One manifest is read for each pair of caller and callee that does not show the number.
      if (add_numbers(list_parties(summary)) ||
          !known_pairs.emplace(summary.from_number, summary.to_number).second)
        continue;
      CO_ASSIGN_OR_RETURN(const std::vector<pb::Manifest> calls, co_await index.find_calls(summary.id));
      for (const pb::Manifest& call : calls) add_numbers(list_parties(call));
    }
  } while (!page.next_page_token.empty());
  co_return numbers;
}

}  // namespace callcap

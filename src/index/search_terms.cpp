#include "index/search_terms.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <charconv>

#include "base/number_matching.h"
#include "base/time_units.h"
#include "findings/stream_records.h"
#include "index/number_query.h"
#include "index/peer_attempts.h"
#include "index/row.h"
#include "manifest/call.h"

namespace callcap {
namespace {

constexpr char kFromKind = 'f';
constexpr char kToKind = 't';
constexpr char kFindingKind = 'k';
constexpr char kStatusKind = 's';
constexpr char kChallengeKind = 'c';  // The status of a digest challenge that was answered with a retry.
constexpr char kNodeKind = 'n';
constexpr char kAddressKind = 'a';
constexpr char kHeaderKind = 'h';
constexpr char kUserAgentKind = 'u';
constexpr char kCodecKind = 'o';
constexpr char kDurationKind = 'd';
constexpr char kMosKind = 'm';
constexpr char kLossKind = 'l';
constexpr char kQualityKind = 'q';     // 0 for broken audio, and otherwise the integer part of the MOS.
constexpr char kSubscriberKind = 'e';  // Only in keys, which release 0.3.0 did not write.
// Release 0.3.0 kept the digits of the escape in "%2B15550100".
constexpr std::string_view kUndecodedPlus = "2b";

bool is_number_term(std::string_view term) {
  return term.starts_with(kFromKind) || term.starts_with(kToKind);
}

void add_number_forms(char kind, std::string_view number, std::set<std::string>& terms) {
  terms.insert(kind + normalize_number(number));
  if (const std::string base = remove_number_suffix(number); base != number)
    terms.insert(kind + normalize_number(base));
}

// The whole bytes of `prefix` in hexadecimal, after the IP version.
std::string make_address_term(const IpPrefix& prefix) {
  const size_t start = prefix.address.is_ipv4() ? 12 : 0;
  const std::string_view bytes = as_text(prefix.address.bytes).substr(start, prefix.bit_count / 8 - start);
  return std::string{kAddressKind, prefix.address.is_ipv4() ? '4' : '6'} +
         absl::BytesToHexString({bytes.data(), bytes.size()});
}

// The first and last value of a partial byte follow a '/'.
std::string make_address_condition(const IpPrefix& prefix) {
  if (prefix.bit_count % 8 == 0) return make_address_term(prefix);
  const int host_mask = 0xff >> prefix.bit_count % 8;
  const int value = prefix.address.bytes[prefix.bit_count / 8];
  return fmt::format("{}/{:02x}{:02x}", make_address_term(prefix), value & ~host_mask, value | host_mask);
}

bool matches_address(std::string_view term, std::string_view condition) {
  const size_t size = condition.find('/');
  if (!term.starts_with(condition.substr(0, size))) return false;
  if (size == std::string_view::npos) return true;
  const std::string_view value = term.substr(size, 2);
  return condition.size() == size + 5 && value >= condition.substr(size + 1, 2) &&
         value <= condition.substr(size + 3);
}

double parse_value(std::string_view text) {
  double value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

void add_bounds(char kind, const ValueBounds& bounds, SearchConditions& conditions) {
  if (bounds.minimum) conditions.Add()->set_term(fmt::format("{}>{}", kind, *bounds.minimum));
  if (bounds.maximum) conditions.Add()->set_term(fmt::format("{}<{}", kind, *bounds.maximum));
}

// Returns the number of `term` as it is stored if SIP has it with a '+'.
std::string_view get_plus_form(std::string_view term) {
  const std::string_view number = term.substr(1);
  return number.substr(number.starts_with("00") && number.find_first_not_of('0') == 2 ? 2 : 0);
}

template <typename Message>
void add_number_terms(const Message& message, std::set<std::string>& terms) {
  add_number_forms(kFromKind, message.from_number(), terms);
  add_number_forms(kToKind, message.to_number(), terms);
}

// Terms are joined with zero bytes.
std::string make_text_term(char kind, std::string text) {
  std::ranges::replace(text, '\0', ' ');
  return kind + absl::AsciiStrToLower(text);
}

using Attempts = std::vector<const pb::Attempt*>;

void append_attempts(const pb::LegRecord& leg, Attempts& attempts) {
  for (const pb::Attempt& attempt : leg.attempts()) attempts.push_back(&attempt);
}

std::string make_status_term(const pb::Attempt& attempt, const Attempts& attempts) {
  return (is_answered_challenge(attempt, attempts) ? kChallengeKind : kStatusKind) +
         std::to_string(attempt.final_status());
}

void add_leg_terms(const pb::LegRecord& leg, const Attempts& call_attempts, std::set<std::string>& terms) {
  add_number_terms(leg, terms);
  for (const std::string& number : leg.other_from_numbers()) add_number_forms(kFromKind, number, terms);
  for (const std::string& number : leg.other_to_numbers()) add_number_forms(kToKind, number, terms);
  for (const std::string& header : leg.indexed_headers()) terms.insert(kHeaderKind + header);
  for (const std::string& user_agent : leg.user_agents())
    terms.insert(make_text_term(kUserAgentKind, user_agent));
  if (std::ranges::count(leg.attempts(), leg.final_status(), &pb::Attempt::final_status) == 0)
    terms.insert(kStatusKind + std::to_string(leg.final_status()));
  for (const pb::Attempt& attempt : leg.attempts()) {
    terms.insert(make_status_term(attempt, call_attempts));
    for (const std::string* endpoint : {&attempt.source(), &attempt.destination()}) {
      if (!endpoint->empty()) terms.insert(make_address_term({get_address(*endpoint)}));
    }
  }
}

int get_quality_class(double mos) { return mos == 1 ? 0 : static_cast<int>(mos); }

void add_audio_terms(const CallSummary& summary, std::set<std::string>& terms) {
  for (const std::string& kind : summary.finding_kinds) terms.insert(kFindingKind + kind);
  if (summary.loss_percent) terms.insert(fmt::format("{}{}", kLossKind, *summary.loss_percent));
  if (summary.mos) terms.insert(fmt::format("{}{}", kMosKind, *summary.mos));
  if (summary.mos && *summary.mos <= kMaxWorstMosTenths / 10.0)
    terms.insert(kQualityKind + std::to_string(get_quality_class(*summary.mos)));
}

// Only a status that is named in full matches an answered challenge.
void add_status_condition(const std::vector<std::string>& statuses, SearchConditions& conditions) {
  if (statuses.empty()) return;
  pb::SearchCondition& condition = *conditions.Add();
  condition.set_is_prefix(true);
  condition.set_term(kStatusKind + statuses.front());
  for (const std::string& status : statuses) {
    if (&status != &statuses.front()) condition.add_alternative_terms(kStatusKind + status);
    if (status == "401" || status == "407") condition.add_alternative_terms(kChallengeKind + status);
  }
}

pb::SearchEntry make_entry(Timestamp call_start, const std::set<std::string>& terms) {
  pb::SearchEntry entry;
  entry.set_call_start(call_start);
  for (const std::string& term : terms) {
    if (term.size() > 1) entry.add_terms(term);
  }
  return entry;
}

// `expected` is one of the terms of `condition`.
bool matches_term(std::string_view term, std::string_view expected, const pb::SearchCondition& condition) {
  if (!is_number_term(expected)) {
    if (expected.size() < 2 || !term.starts_with(expected[0])) return false;
    if (term[0] == kAddressKind) return matches_address(term, expected);
    if (term[0] == kUserAgentKind) return term.find(expected.substr(1), 1) != std::string_view::npos;
    if (term[0] == kDurationKind || term[0] == kMosKind || term[0] == kLossKind) {
      const double difference = parse_value(term.substr(1)) - parse_value(expected.substr(2));
      return expected[1] == '<' ? difference <= 0 : difference >= 0;
    }
    return condition.is_prefix() ? term.starts_with(expected) : term == expected;
  }
  if (!is_number_term(term) || (term[0] != expected[0] && !condition.is_either_party())) return false;
  const std::string_view query = expected.substr(1);
  term.remove_prefix(1);
  if (term.starts_with(kUndecodedPlus) && !query.starts_with(kUndecodedPlus) &&
      !get_subscriber_digits(term.substr(kUndecodedPlus.size())).empty())
    term.remove_prefix(kUndecodedPlus.size());
  return condition.is_prefix() ? term.starts_with(query) || term.starts_with(get_plus_form(expected))
                               : is_same_number(query, condition.is_international(), term);
}

bool matches_condition(std::string_view joined_terms, const pb::SearchCondition& condition) {
  for (size_t end = 0; (end = joined_terms.find('\0')) != std::string_view::npos;
       joined_terms.remove_prefix(end + 1)) {
    const auto is_match = [&](const std::string& expected) {
      return matches_term(joined_terms.substr(0, end), expected, condition);
    };
    if (is_match(condition.term()) || std::ranges::any_of(condition.alternative_terms(), is_match))
      return true;
  }
  return false;
}

// Returns an empty string unless `term` is a number with subscriber digits.
std::string make_subscriber_term(std::string_view term) {
  const std::string_view digits = is_number_term(term) ? get_subscriber_digits(term.substr(1)) : "";
  return digits.empty() ? "" : kSubscriberKind + std::string(digits);
}

void add_number_key_terms(const std::string& term, const pb::SearchCondition& condition,
                          std::set<std::string>& key_terms) {
  if (!condition.is_prefix()) key_terms.insert(make_subscriber_term(term));
  for (const char kind : {kFromKind, kToKind}) {
    if (kind == term[0] || condition.is_either_party())
      key_terms.insert({kind + term.substr(1), kind + std::string(get_plus_form(term)),
                        fmt::format("{}{}{}", kind, kUndecodedPlus, get_plus_form(term))});
  }
}

std::vector<KeyTerm> list_number_keys(const pb::SearchCondition& condition) {
  std::set<std::string> terms;
  add_number_key_terms(condition.term(), condition, terms);
  for (const std::string& term : condition.alternative_terms()) {
    if (is_number_term(term)) add_number_key_terms(term, condition, terms);
  }
  terms.erase("");
  std::vector<KeyTerm> keys;
  for (const std::string& term : terms) keys.push_back({term, condition.is_prefix()});
  return keys;
}

KeyTerm make_address_key(const std::string& quality_term, const std::string& condition) {
  const std::string term = condition.substr(0, condition.find('/'));
  const size_t full_size = 2 + (term[1] == '4' ? 8 : 32);
  return {quality_term + term, term.size() < full_size};
}

}  // namespace

pb::SearchEntry make_search_entry(const pb::Manifest& manifest, const CallSummary& summary) {
  std::set<std::string> terms;
  Attempts attempts;
  for (const pb::ManifestLeg& leg : manifest.legs()) append_attempts(leg.state(), attempts);
  for (const pb::ManifestLeg& leg : manifest.legs()) add_leg_terms(leg.state(), attempts, terms);
  for (const std::string& node : summary.nodes) terms.insert(kNodeKind + node);
  if (summary.state == pb::Manifest::SEALED)
    terms.insert(fmt::format("{}{:.1f}", kDurationKind, to_seconds(summary.end - summary.start)));
  add_audio_terms(summary, terms);
  for (const std::string& codec : summary.codecs) terms.insert(make_text_term(kCodecKind, codec));
  return make_entry(manifest.start(), terms);
}

pb::SearchEntry make_search_entry(const pb::Record& record) {
  std::set<std::string> terms = {kNodeKind + record.node()};
  if (record.has_shed()) {
    add_number_terms(record.shed(), terms);
  } else {
    Attempts attempts;
    append_attempts(record.leg_state(), attempts);
    add_leg_terms(record.leg_state(), attempts, terms);
  }
  return make_entry(get_scope_time(record), terms);
}

std::set<std::string> list_entry_nodes(const pb::SearchEntry& entry) {
  std::set<std::string> nodes;
  for (const std::string& term : entry.terms()) {
    if (term.starts_with(kNodeKind)) nodes.insert(term.substr(1));
  }
  return nodes;
}

StatusOr<SearchConditions> make_search_conditions(const SearchQuery& query, int mos_tenths) {
  const double worst_mos = mos_tenths / 10.0;
  SearchConditions conditions;
  for (const std::string* text : {&query.from_number, &query.to_number, &query.either_number}) {
    if (text->empty() || *text == "*") continue;
    ASSIGN_OR_RETURN(const NumberQuery number, parse_number_query(*text));
    pb::SearchCondition& condition = *conditions.Add();
    const char kind = text == &query.to_number ? kToKind : kFromKind;
    condition.set_term(kind + number.number);
    for (const std::string& alternative : number.alternatives)
      condition.add_alternative_terms(kind + alternative);
    condition.set_is_prefix(number.is_prefix);
    condition.set_is_international(number.is_international);
    condition.set_is_either_party(text == &query.either_number);
    if (condition.term().size() > conditions[0].term().size())
      conditions.SwapElements(0, conditions.size() - 1);
  }
  if (!query.header.empty()) conditions.Add()->set_term(kHeaderKind + query.header);
  if (!query.finding.empty()) conditions.Add()->set_term(kFindingKind + query.finding);
  // The keys of a quality class continue with an address or a node, so these conditions are adjacent.
  if (query.lists_worst_first)
    conditions.Add()->set_term(kQualityKind + std::to_string(get_quality_class(worst_mos)));
  if (query.peer) conditions.Add()->set_term(make_address_condition(*query.peer));
  if (!query.node.empty()) conditions.Add()->set_term(kNodeKind + query.node);
  add_status_condition(query.statuses, conditions);
  if (!query.user_agent.empty()) conditions.Add()->set_term(make_text_term(kUserAgentKind, query.user_agent));
  if (!query.codec.empty())
    conditions.Add()->set_term(make_text_term(kCodecKind, normalize_codec(query.codec)));
  if (query.lists_worst_first && mos_tenths != kMinWorstMosTenths)
    add_bounds(kMosKind, {worst_mos, worst_mos}, conditions);
  add_bounds(kDurationKind, query.duration_seconds, conditions);
  add_bounds(kMosKind, query.mos, conditions);
  add_bounds(kLossKind, query.loss_percent, conditions);
  return conditions;
}

bool matches_peer_attempts(const pb::Manifest& manifest, const SearchQuery& query) {
  if (!query.peer) return true;
  SearchConditions conditions;
  if (!query.finding.empty()) conditions.Add()->set_term(kFindingKind + query.finding);
  if (query.lists_worst_first) add_bounds(kMosKind, {.maximum = kMaxWorstMosTenths / 10.0}, conditions);
  add_bounds(kMosKind, query.mos, conditions);
  add_bounds(kLossKind, query.loss_percent, conditions);

  const PeerAttempts peer(manifest, *query.peer);
  std::set<std::string> terms;
  if (!conditions.empty()) add_audio_terms(make_call_summary(peer.select_media(manifest)), terms);
  for (const pb::Attempt* attempt : peer.get_attempts())
    terms.insert(make_status_term(*attempt, peer.get_attempts()));
  add_status_condition(query.statuses, conditions);
  return matches_conditions(join_terms(make_entry(0, terms)), conditions);
}

std::vector<std::string> list_key_terms(const pb::SearchEntry& entry) {
  const auto quality = std::ranges::find_if(
      entry.terms(), [](const std::string& term) { return term.starts_with(kQualityKind); });
  std::vector<std::string> keys;
  for (const std::string& term : entry.terms()) {
    const char kind = term[0];
    if (is_number_term(term) || kind == kFindingKind || kind == kAddressKind || kind == kQualityKind ||
        kind == kHeaderKind)
      keys.push_back(term);
    if (quality != entry.terms().end() && (kind == kAddressKind || kind == kNodeKind))
      keys.push_back(*quality + term);
    if (std::string subscriber_term = make_subscriber_term(term); !subscriber_term.empty())
      keys.push_back(std::move(subscriber_term));
  }
  return keys;
}

std::vector<KeyTerm> list_candidate_keys(const SearchConditions& conditions) {
  if (conditions.empty()) return {};
  const std::string& term = conditions[0].term();
  if (is_number_term(term)) return list_number_keys(conditions[0]);
  if (term[0] == kAddressKind) return {make_address_key("", term)};
  if (term[0] == kQualityKind && conditions.size() > 1) {
    const std::string& scope = conditions[1].term();
    if (scope[0] == kAddressKind) return {make_address_key(term, scope)};
    if (scope[0] == kNodeKind) return {{term + scope}};
  }
  if (term[0] == kQualityKind || term[0] == kFindingKind || term[0] == kHeaderKind) return {{term}};
  return {};
}

std::string join_terms(const pb::SearchEntry& entry) {
  std::string joined;
  for (const std::string& term : entry.terms()) joined.append(term).push_back('\0');
  return joined;
}

bool matches_conditions(std::string_view joined_terms, const SearchConditions& conditions) {
  return std::all_of(conditions.begin(), conditions.end(), [&](const pb::SearchCondition& condition) {
    return matches_condition(joined_terms, condition);
  });
}

std::string encode_search_position(const ManifestId& id) {
  return encode_key_integer(~id.start) + encode_key_integer(id.leg.call_id_hash) +
         encode_key_integer(id.leg.tag_hash);
}

ManifestId decode_search_position(std::string_view position) {
  return {static_cast<Timestamp>(~decode_key_integer(position, 0)),
          {decode_key_integer(position, 8), decode_key_integer(position, 16)}};
}

std::string get_first_position_before(Timestamp time) {
  return encode_search_position({.start = std::max<Timestamp>(time, 1) - 1});
}

}  // namespace callcap

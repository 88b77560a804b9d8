#include "index/search_terms.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "index/row.h"
#include "manifest/call.h"

namespace callcap {
namespace {

constexpr char kFromKind = 'f';
constexpr char kToKind = 't';
constexpr char kFindingKind = 'k';
constexpr char kStatusKind = 's';
constexpr char kNodeKind = 'n';
constexpr size_t kMaxNumberLength = 64;

std::string make_number_term(char kind, std::string_view number) {
  std::string term(1, kind);
  for (const char character : number) {
    if (absl::ascii_isalnum(character) && term.size() <= kMaxNumberLength)
      term += absl::ascii_tolower(character);
  }
  return term;
}

template <typename Message>
void add_number_terms(const Message& message, std::set<std::string>& terms) {
  terms.insert(make_number_term(kFromKind, message.from_number()));
  terms.insert(make_number_term(kToKind, message.to_number()));
}

pb::SearchEntry make_entry(Timestamp call_start, const std::set<std::string>& terms) {
  pb::SearchEntry entry;
  entry.set_call_start(call_start);
  for (const std::string& term : terms) {
    if (term.size() > 1) entry.add_terms(term);
  }
  return entry;
}

bool matches_condition(std::string_view joined_terms, const pb::SearchCondition& condition) {
  for (size_t end = 0; (end = joined_terms.find('\0')) != std::string_view::npos;
       joined_terms.remove_prefix(end + 1)) {
    const std::string_view term = joined_terms.substr(0, end);
    if (condition.is_prefix() ? term.starts_with(condition.term()) : term == condition.term()) return true;
  }
  return false;
}

}  // namespace

pb::SearchEntry make_search_entry(const pb::Manifest& manifest) {
  const CallSummary summary = make_call_summary(manifest);
  std::set<std::string> terms = {kStatusKind + std::to_string(summary.final_status)};
  for (const pb::ManifestLeg& leg : manifest.legs()) add_number_terms(leg.state(), terms);
  for (const std::string& node : summary.nodes) terms.insert(kNodeKind + node);
  for (const std::string& kind : summary.finding_kinds) terms.insert(kFindingKind + kind);
  return make_entry(manifest.start(), terms);
}

pb::SearchEntry make_search_entry(const pb::Record& record) {
  std::set<std::string> terms = {kNodeKind + record.node(),
                                 kStatusKind + std::to_string(record.leg_state().final_status())};
  if (record.has_shed()) {
    add_number_terms(record.shed(), terms);
  } else {
    add_number_terms(record.leg_state(), terms);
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

CallSummary make_call_summary(const pb::Manifest& manifest) {
  std::set<std::string> nodes;
  for (const pb::ManifestLeg& leg : manifest.legs()) nodes.insert(leg.nodes().begin(), leg.nodes().end());
  std::set<std::string> finding_kinds;
  for (const pb::Finding& finding : manifest.findings()) finding_kinds.insert(finding.kind());
  const pb::LegRecord& root = manifest.legs(0).state();
  return {.id = manifest.id(),
          .call_id = root.call_id(),
          .from_number = root.from_number(),
          .to_number = root.to_number(),
          .start = manifest.start(),
          .end = manifest.end(),
          .final_status = root.final_status(),
          .state = manifest.state(),
          .nodes = {nodes.begin(), nodes.end()},
          .finding_kinds = {finding_kinds.begin(), finding_kinds.end()}};
}

StatusOr<SearchConditions> make_search_conditions(const SearchQuery& query) {
  SearchConditions conditions;
  for (const auto& [kind, number] :
       {std::pair(kFromKind, query.from_number), std::pair(kToKind, query.to_number)}) {
    if (number.empty() || number == "*") continue;
    pb::SearchCondition& condition = *conditions.Add();
    condition.set_term(make_number_term(kind, number));
    condition.set_is_prefix(number.ends_with('*'));
    if (condition.term().size() == 1) {
      return absl::InvalidArgumentError(fmt::format("number \"{}\" has no digits or letters", number));
    }
  }
  if (conditions.size() == 2 && conditions[0].term().size() < conditions[1].term().size())
    conditions.SwapElements(0, 1);
  if (!query.finding.empty()) conditions.Add()->set_term(kFindingKind + query.finding);
  if (query.final_status != 0) conditions.Add()->set_term(kStatusKind + std::to_string(query.final_status));
  if (!query.node.empty()) conditions.Add()->set_term(kNodeKind + query.node);
  return conditions;
}

bool is_indexed_term(std::string_view term) {
  return term.starts_with(kFromKind) || term.starts_with(kToKind) || term.starts_with(kFindingKind);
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

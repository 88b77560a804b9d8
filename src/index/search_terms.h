#pragma once

#include "index/index_client.h"
#include "manifest/manifest_id.h"
#include "proto/index.pb.h"

// A term is one searchable property of a call: a letter for its kind, and a value. A condition has the
// same form, or compares a numeric value, as "m<3.5" does.
namespace callcap {

using SearchConditions = google::protobuf::RepeatedPtrField<pb::SearchCondition>;

inline constexpr size_t kSearchPositionSize = 24;
// The range of MOS values, in tenths, that a search for the worst calls lists.
inline constexpr int kMinWorstMosTenths = 10;
inline constexpr int kMaxWorstMosTenths = 39;

pb::SearchEntry make_search_entry(const pb::Manifest& manifest, const CallSummary& summary);
inline pb::SearchEntry make_search_entry(const pb::Manifest& manifest) {
  return make_search_entry(manifest, make_call_summary(manifest));
}
// `record` has a LegRecord or a ShedRecord.
pb::SearchEntry make_search_entry(const pb::Record& record);
std::set<std::string> list_entry_nodes(const pb::SearchEntry& entry);

// The most selective condition is first. Returns InvalidArgument for a malformed number. A query for the
// worst calls selects only those with a MOS of `mos_tenths`.
StatusOr<SearchConditions> make_search_conditions(const SearchQuery& query, int mos_tenths);
// The conditions select by the whole call. Returns false if only the attempts of other peers than query.peer
// have the status, finding or audio quality of `query`.
bool matches_peer_attempts(const pb::Manifest& manifest, const SearchQuery& query);
// Returns the terms under which a call has keys. Its other terms only filter.
std::vector<std::string> list_key_terms(const pb::SearchEntry& entry);

// The keys of one term, or of all terms that start with it.
struct KeyTerm {
  std::string term;
  bool is_prefix = false;
};
// Returns keys that together list every call that matches `conditions`, or none if they only filter.
std::vector<KeyTerm> list_candidate_keys(const SearchConditions& conditions);

// Returns the terms as one string, for matches_conditions.
std::string join_terms(const pb::SearchEntry& entry);
bool matches_conditions(std::string_view joined_terms, const SearchConditions& conditions);

// Positions sort newest first.
std::string encode_search_position(const ManifestId& id);
ManifestId decode_search_position(std::string_view position);
// The first position of the calls that started before `time`.
std::string get_first_position_before(Timestamp time);

}  // namespace callcap

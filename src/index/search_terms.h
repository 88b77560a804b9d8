#pragma once

#include "index/index_client.h"
#include "manifest/manifest_id.h"
#include "proto/index.pb.h"

// A term is one searchable property of a call: a letter for its kind, and a value.
namespace callcap {

using SearchConditions = google::protobuf::RepeatedPtrField<pb::SearchCondition>;

inline constexpr size_t kSearchPositionSize = 24;

pb::SearchEntry make_search_entry(const pb::Manifest& manifest);
// `record` has a LegRecord or a ShedRecord.
pb::SearchEntry make_search_entry(const pb::Record& record);
std::set<std::string> list_entry_nodes(const pb::SearchEntry& entry);
CallSummary make_call_summary(const pb::Manifest& manifest);

// The most selective condition is first. Returns InvalidArgument for a number without digits or letters.
StatusOr<SearchConditions> make_search_conditions(const SearchQuery& query);
// True for the kinds of term that have their own keys. Other terms only filter.
bool is_indexed_term(std::string_view term);

// Returns the terms as one string, for matches_conditions.
std::string join_terms(const pb::SearchEntry& entry);
bool matches_conditions(std::string_view joined_terms, const SearchConditions& conditions);

// Positions sort newest first.
std::string encode_search_position(const ManifestId& id);
ManifestId decode_search_position(std::string_view position);
// The first position of the calls that started before `time`.
std::string get_first_position_before(Timestamp time);

}  // namespace callcap

#pragma once

#include "index/row.h"

// The keys that find sealed calls by term and start time. They are grouped by hour, so that they are written
// nearly in order and expire as one range.
namespace callcap {

// Returns the keys and values that follow from the seal and keep records of a leg row.
std::vector<Mutation> make_search_mutations(std::string_view row_key, std::string_view values);

// The keys of the hours that end before `time`, except those of kept calls.
KeyRange get_expired_search_range(Timestamp time);

// True if a call that is not kept has a key, and started before `time`.
StatusOr<bool> has_call_before(KeyValueStore& store, Timestamp time);

// The hours whose number is `index` modulo `count`. Part 0 also has the kept calls.
struct SearchPart {
  int64_t index = 0;
  int64_t count = 1;
};

// Returns the parts to search concurrently. A search by term makes a few random reads for each hour.
std::vector<SearchPart> list_search_parts(const pb::SearchRequest& request);

// Returns the first `limit` positions of the range that all `responses` have searched.
pb::SearchResponse merge_search_responses(const std::vector<pb::SearchResponse>& responses, size_t limit);

// Searches `part` of the table and merges in `unsealed_positions`. Work is bounded, so the response can have
// a next position without reaching the limit. Before `retention_start`, only kept calls are searched.
StatusOr<pb::SearchResponse> search_table(KeyValueStore& store, const pb::SearchRequest& request,
                                          SearchPart part, std::vector<std::string> unsealed_positions,
                                          Timestamp retention_start);

}  // namespace callcap

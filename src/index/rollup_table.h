#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/call_table_keys.h"

// The rollups of a shard are the sums over its records that were written before a time, its rollup position.
// A query adds the later records, from the feed. Summing a minute of records at once takes a tenth of the
// reads and writes, and a shard that is copied in the order of its legs is summed in the order of time
// afterwards.
namespace callcap {

StatusOr<Timestamp> read_rollup_position(KeyValueStore& store, size_t shard);

// What records add to the rollups of one shard, or take from them.
class RollupChanges {
 public:
  explicit RollupChanges(size_t shard) : shard_(shard) {}

  void add_record(const pb::CallRecordVersion& version, int factor);
  bool is_empty() const { return changes_.empty(); }
  Status append_mutations(KeyValueStore& store, std::vector<Mutation>& mutations) const;

 private:
  size_t shard_;
  absl::flat_hash_map<std::pair<Dimension, RollupKey>, pb::Figures> changes_;  // By minute.
};

// Visits the records that were written in `range`, in that order. Stops after about `limit` of them, and
// returns the time before which it has visited all. Only those that started in `start_range` are read.
StatusOr<Timestamp> visit_feed(KeyValueStore& store, size_t shard, TimeRange range, TimeRange start_range,
                               size_t limit,
                               const std::function<void(const pb::CallRecordVersion&)>& visit_record);

// Returns the mutations that move the rollup position towards `end`, and sets `has_more` if they do not reach
// it.
StatusOr<std::vector<Mutation>> advance_rollups(KeyValueStore& store, size_t shard, Timestamp end,
                                                bool& has_more);

}  // namespace callcap

#pragma once

#include "index/row.h"

namespace callcap {

// Removes the search keys of shards that have left a replica. They hold numbers, no tombstone reaches them,
// and they are spread over the whole search table. After a restart, the sweep resumes at its current hour.
class SearchKeySweep {
 public:
  using RowReader = std::function<StatusOr<pb::Row>(const std::string& key)>;

  SearchKeySweep(KeyValueStore& store, RowReader read_row) : store_(store), read_row_(std::move(read_row)) {}

  // Returns the mutation that adds `shard` to the sweep and restarts it.
  StatusOr<Mutation> add_shard(size_t shard);
  // Does a bounded part of the sweep, if one is running, and appends the ranges to purge to `erased_ranges`.
  // Returns true if more remains.
  StatusOr<bool> run_step(std::vector<KeyRange>& erased_ranges);

 private:
  StatusOr<bool> is_key_in_use(const std::string& key) const;

  KeyValueStore& store_;
  RowReader read_row_;
  std::string next_key_;  // Not stored, because it holds a number.
};

}  // namespace callcap

#pragma once

#include <absl/container/flat_hash_map.h>

#include "index/call_table_keys.h"

namespace callcap {

// A query for more rows than this is refused.
inline constexpr size_t kMaxRollupCount = 200'000;

// Answers one request. It sums the rollups of the longest intervals that fit, the records of what remains of
// the range, and those that are not yet in the rollups.
class RollupScan {
 public:
  RollupScan(KeyValueStore& store, const pb::ReadRollupsRequest& request);

  // Returns InvalidArgument if the request is too much work.
  Status add_shard(size_t shard);
  // `other` has scanned other shards for the same request.
  Status add_scan(const RollupScan& other);
  pb::ReadRollupsResponse take_response();

 private:
  Status count_calls(size_t shard);
  Status add_range(size_t shard, Dimension dimension, TimeRange range,
                   std::span<const RollupSeries> candidates);
  Status add_series(size_t shard, const RollupSeries& series, TimeRange range);
  Status add_named_series(size_t shard, const RollupSeries& series, TimeRange range);
  void add_record(const pb::CallRecordVersion& version, Dimension dimension);
  void add_rollup(Dimension dimension, RollupKey key, const pb::Figures& figures);
  Status check_limits() const;

  KeyValueStore& store_;
  const pb::ReadRollupsRequest& request_;
  Dimension dimension_;
  absl::flat_hash_map<RollupKey, pb::Figures> rollups_;
  absl::flat_hash_map<RollupKey, pb::Figures> totals_;
  pb::ReadRollupsResponse response_;
  int64_t work_ = 0;
};

Status check_rollup_count(size_t count);

}  // namespace callcap

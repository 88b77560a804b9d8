#pragma once

#include <set>
#include <span>

#include "index/row.h"

// Each shard has a loss row. It lists the records that no replica may have any longer, so that a lookup can
// say so. It is replicated, moved and backed up like the row of a leg.
namespace callcap {

// The position of a leg is its Call-ID hash without the last two bits, so that a RangeSet can hold it.
inline constexpr TimeRange kAllLegPositions{0, int64_t{1} << 62};
inline int64_t get_leg_position(uint64_t call_id_hash) { return static_cast<int64_t>(call_id_hash >> 2); }
TimeRange get_shard_positions(size_t shard);
// Returns the positions of the legs that have a key in `keys`. The catalog entries of a shard count as its
// first position.
RangeSet get_key_positions(const KeyRange& keys);

std::string make_loss_key(size_t shard);
// States that the legs of `shard` at `positions` may lack the records that were written during `times`.
pb::Row make_loss_row(size_t shard, const RangeSet& positions, TimeRange times);
// Returns a serialized RowBatch with such a row for all positions of each of `shards`.
std::string make_loss_batch(ShardMask shards, TimeRange times);
// States that `shard` has regained, at `now`, all that it had at `backup_time`.
pb::Row make_restoration_row(size_t shard, Timestamp backup_time, Timestamp now);
// States that a backup was restored from which the calls before `horizon` had expired.
pb::Row make_restored_horizon_row(size_t shard, Timestamp horizon);
// Returns the latest such horizon up to `now` in the `values` of a loss row, or 0.
Timestamp find_backup_horizon(std::string_view values, Timestamp now);
// Returns the times whose records a leg in `positions` may lack. `values` are those of a loss row.
RangeSet find_lost_times(std::string_view values, TimeRange positions);

// Returns all times up to `now` if `times` is from before a step back of cluster time, and otherwise `times`.
TimeRange limit_to_past(TimeRange times, Timestamp now);

// A complete time that vouches for no call. Unlike 0, it is not that of a new cluster.
inline constexpr Timestamp kUnknownCompleteTime = 1;

// Returns the time before which a replica has every sealed call of `shard`, or 0 if it knows of none.
Timestamp get_complete_time(const pb::RepairProgress& progress, size_t shard);

// Returns the loss rows for what the union of `replicas`, which are all those of `shard`, may lack. The
// progress of a replica without a disk is empty.
std::vector<pb::Row> find_shard_losses(size_t shard, std::span<const pb::RepairProgress> replicas,
                                       Timestamp now);
// Returns the further loss rows if the replicas at `outdated_indexes` are on earlier copies of their disks.
std::vector<pb::Row> find_rollback_losses(size_t shard, std::span<const pb::RepairProgress> replicas,
                                          const std::set<size_t>& outdated_indexes, Timestamp now);

}  // namespace callcap

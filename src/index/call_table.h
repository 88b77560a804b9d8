#pragma once

#include <mutex>
#include <shared_mutex>

#include "index/copied_rows.h"
#include "index/rollup_scan.h"

namespace callcap {

// The call records of a replica in the order of their start, a feed of them in the order of their writing,
// and rollups. All three follow from the leg rows, and a change of a record is one atomic batch. So a call
// counts once, however often its row is revised, replayed or copied. Methods block and are thread-safe.
class CallTable {
 public:
  // Returns the buffered and stored values of a row, without merging them.
  using RowReader = std::function<StatusOr<std::string>(const std::string& key)>;

  CallTable(KeyValueStore& store, RowReader read_row) : store_(store), read_row_(std::move(read_row)) {}

  Status open_table(Timestamp now);
  // Takes note of new values. The caller then makes them visible to the RowReader before it adds further
  // ones. `is_replayed` is true for the values from the journal of an earlier process.
  void add_rows(std::span<const RowView> rows, bool is_replayed = false);
  // Applies the added rows. It must precede the storing of a tombstone, which erases the seals that name the
  // records.
  Status apply_rows();
  // Removes the `rows` of `shard` for which `is_buffered` is true. Passes the mutations for the records of
  // the others to `write_rows`. No update runs in between.
  Status store_copied_rows(size_t shard, std::vector<CopiedRow>& rows,
                           const std::function<bool(const CopiedRow&)>& is_buffered,
                           const std::function<Status(std::vector<Mutation>)>& write_rows);
  Status remove_expired_calls(Timestamp horizon);
  // Adds some of the records that were written before `end` to the rollups. Returns true if more remain.
  StatusOr<bool> roll_up_records(size_t shard, Timestamp end);
  // Runs `remove_keys`, which removes the keys of `shards`, while no update is in progress. Forgets their
  // added rows.
  Status remove_shards(ShardMask shards, const std::function<Status()>& remove_keys);
  // As in RowTable.
  std::vector<KeyRange> take_erased_ranges();
  bool has_erased_ranges() const;
  // From now on, a record of `shards` with a `written_at` before `fence` is late. The caller then writes
  // that to the journal. If `is_replayed`, the fence precedes the rows that this process has received.
  Status raise_fences(ShardMask shards, Timestamp fence, bool is_replayed = false);
  // Resets the fences after `now`. They are from before a step back of cluster time.
  void reset_future_fences(Timestamp now);
  bool may_have_late_records() const { return may_have_late_records_; }
  // Returns seals whose records are late. A record stays late until its row has a later version.
  StatusOr<std::vector<pb::Record>> list_late_seals();

  StatusOr<pb::ReadCallRecordsResponse> read_records(const pb::ReadCallRecordsRequest& request);
  Status scan_rollups(ShardMask shards, RollupScan& scan);
  // The calls that were sealed before it have no record.
  Timestamp get_first_recorded_time() const { return first_recorded_time_; }

 private:
  struct Update;
  using ValuesByShard = std::map<size_t, std::map<LegId, std::string>>;

  // These require `update_mutex_`.
  Status apply_added_rows();
  Status apply_values(ValuesByShard& queue);
  Status update_shard(size_t shard, const std::map<LegId, std::string>& added_values);
  Status write_mutations(size_t shard, const std::vector<Mutation>& mutations, bool changes_rollups);
  Status update_leg(const LegId& leg, const std::string& added_values, Update& update);
  Status update_call(const ManifestId& id, const pb::CallRecordVersion& version, Update& update);

  KeyValueStore& store_;
  RowReader read_row_;
  std::atomic<Timestamp> first_recorded_time_ = 0;

  std::mutex update_mutex_;
  std::array<std::atomic<Timestamp>, kShardCount> fences_{};  // Raised only with `update_mutex_`.
  std::atomic<bool> may_have_late_records_ = true;
  Timestamp expired_until_ = 0;
  // A query must see the rollups of a shard, and their position, in one state.
  std::array<std::shared_mutex, kShardCount> rollup_mutexes_;

  mutable std::mutex queue_mutex_;  // It is never held during I/O.
  ValuesByShard replayed_values_;
  ValuesByShard added_values_;
  std::vector<KeyRange> erased_ranges_;
};

}  // namespace callcap

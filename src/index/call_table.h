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
  // ones.
  void add_rows(std::span<const RowView> rows);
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
  // Returns the seals whose records have arrived behind the fence of a reader.
  std::vector<pb::Record> take_late_seals(Timestamp now);

  StatusOr<pb::ReadCallRecordsResponse> read_records(const pb::ReadCallRecordsRequest& request);
  Status scan_rollups(ShardMask shards, RollupScan& scan);
  // The calls that were sealed before it have no record.
  Timestamp get_first_recorded_time() const { return first_recorded_time_; }

 private:
  struct Update;

  // These require `update_mutex_`.
  Status apply_added_rows();
  Status update_shard(size_t shard, const std::map<LegId, std::string>& added_values);
  Status write_mutations(size_t shard, const std::vector<Mutation>& mutations, bool changes_rollups);
  Status update_leg(const LegId& leg, const std::string& added_values, Update& update);
  Status update_call(const ManifestId& id, const pb::CallRecordVersion& version, std::string_view row_values,
                     Update& update);

  KeyValueStore& store_;
  RowReader read_row_;
  std::atomic<Timestamp> first_recorded_time_ = 0;

  std::mutex update_mutex_;
  std::array<std::atomic<Timestamp>, kShardCount> fences_{};  // Raised only with `update_mutex_`.
  Timestamp expired_until_ = 0;
  // A query must see the rollups of a shard, and their position, in one state.
  std::array<std::shared_mutex, kShardCount> rollup_mutexes_;

  mutable std::mutex queue_mutex_;                               // It is never held during I/O.
  std::map<size_t, std::map<LegId, std::string>> added_values_;  // By shard.
  std::vector<KeyRange> erased_ranges_;
  std::vector<pb::Record> late_seals_;
};

}  // namespace callcap

#pragma once

#include <mutex>

#include "index/call_record.h"
#include "index/call_table_keys.h"

namespace callcap {

// The call records of a replica in the order of their start, a feed of them in the order of their writing,
// and rollups. All three follow from the leg rows, and change in one atomic batch. So a call counts once,
// however often its row is revised, replayed or copied. Methods block and are thread-safe.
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
  Status remove_expired_calls(Timestamp horizon);
  // RowTable::remove_shard removes their keys.
  void forget_shards(ShardMask shards);
  // As in RowTable.
  std::vector<KeyRange> take_erased_ranges();
  bool has_erased_ranges() const;
  // Returns the seals whose records have arrived behind the fence of a reader.
  std::vector<pb::Record> take_late_seals(Timestamp now);

  StatusOr<pb::ReadCallRecordsResponse> read_records(const pb::ReadCallRecordsRequest& request);
  StatusOr<pb::ReadRollupsResponse> read_rollups(const pb::ReadRollupsRequest& request);

 private:
  struct Update;

  // These require `update_mutex_`.
  Status apply_added_rows();
  Status update_leg(const LegId& leg, const std::string& added_values, Update& update);
  Status update_call(const ManifestId& id, const pb::CallRecordVersion& version, std::string_view row_values,
                     Update& update);

  KeyValueStore& store_;
  RowReader read_row_;
  std::atomic<Timestamp> first_recorded_time_ = 0;

  std::mutex update_mutex_;
  std::array<std::atomic<Timestamp>, kShardCount> fences_{};  // Raised only with `update_mutex_`.
  Timestamp expired_until_ = 0;

  mutable std::mutex queue_mutex_;  // It is never held during I/O.
  std::map<LegId, std::string> added_values_;
  std::vector<KeyRange> erased_ranges_;
  std::vector<pb::Record> late_seals_;
};

}  // namespace callcap

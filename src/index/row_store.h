#pragma once

#include "index/call_table.h"
#include "index/journal.h"
#include "index/row_cache.h"
#include "index/row_table.h"
#include "index/search_table.h"
#include "index/unsealed_legs.h"
#include "index/write_buffer.h"

namespace callcap {

// A write mark that no witness confirms.
inline constexpr Timestamp kLostWritesMark = -1;

// Returns an empty message if none was saved. That of a standalone node has no cursors.
StatusOr<pb::RepairProgress> read_progress(KeyValueStore& store);

struct MissingValues {
  pb::RowBatch batch;
  std::vector<pb::RowDigest> chunks;  // Verified. Each is the peer's whole row for one of `batch`.
};

// The local storage of a replica: journal, write buffer and tables. Methods block. Any
// number of threads may read while one thread writes and another maintains.
class RowStore {
 public:
  RowStore(Disk& disk, KeyValueStore& store, Duration retention, bool is_standalone = false)
      : store_(store), journal_(disk, is_standalone), table_(store, retention) {}

  // Enables writing.
  Status open_store(Timestamp now);
  // Enables reading and maintenance. Returns the last saved repair progress that the recovered data supports.
  StatusOr<pb::RepairProgress> replay_journal(Timestamp now);
  // The last RowBatch.write_mark of the replayed journal, or kLostWritesMark if batches before it are
  // damaged. 0 if there is none.
  Timestamp get_replayed_write_mark() const { return replayed_write_mark_; }
  // The times in which the corrupt files of the replayed journal were written.
  const RangeSet& get_corrupt_journal_times() const { return corrupt_journal_times_; }

  // Writing. Each of `batches` is a serialized RowBatch. They are durable on return.
  Status write_batches(const std::vector<std::string>& batches, Timestamp now);

  // Maintenance. Each bool result is true if there may be more to do.
  StatusOr<bool> flush_due_rows(Timestamp now);
  void set_retention(Duration retention) { table_.set_retention(retention); }
  void set_expiry_enabled(bool is_enabled) { table_.set_expiry_enabled(is_enabled); }
  StatusOr<bool> remove_expired_data(Timestamp now);
  Status remove_expired_coverage(Timestamp now) { return table_.remove_expired_coverage(now); }
  Status trim_journal();
  // Stores those `rows` of `shard` of which this store has no value, and returns their keys. They are durable
  // after the next KeyValueStore::sync_data.
  StatusOr<std::vector<std::string>> store_copied_rows(size_t shard, std::vector<CopiedRow> rows,
                                                       Timestamp now);
  // Continues with empty tables.
  Status quarantine_tables(Timestamp now);
  // Copies some readable rows from the quarantined tables. Once it has copied all, it returns the positions
  // of the legs that may have been unreadable. Returns NotFound if no tables are quarantined.
  StatusOr<std::optional<RangeSet>> salvage_rows(Timestamp now);
  Status save_progress(pb::RepairProgress progress);
  Status remove_shards(ShardMask shards);
  // The shards of the leg and catalog rows that were written or replayed, and not removed since.
  ShardMask get_written_shards() const { return written_shards_; }
  std::vector<KeyRange> take_erased_ranges();
  Status confirm_purges() { return calls_.has_erased_ranges() ? absl::OkStatus() : table_.confirm_purges(); }

  // Reading. Returned rows are canonical, and those of a response are not empty.
  StatusOr<pb::Row> read_row(const std::string& key) const;
  StatusOr<pb::ReadRowsResponse> read_rows(const pb::RowSelection& selection) const;
  // Returns the times for which the loss row of one of `shards` lists lost records.
  StatusOr<RangeSet> read_lost_times(ShardMask shards) const;
  // Requires a valid first position.
  StatusOr<pb::SearchResponse> search_calls(pb::SearchRequest request, SearchPart part,
                                            std::vector<std::string> unsealed_positions, Timestamp now) const;
  StatusOr<pb::ListDigestsResponse> list_digests(const pb::ListDigestsRequest& request, Timestamp now) const;
  // Returns the keys of the listed rows in which the peer may have values that this store lacks.
  StatusOr<std::vector<std::string>> find_differing_keys(const pb::ListDigestsResponse& listing,
                                                         bool is_table_page) const;
  // Returns the values of `response` that this store lacks, or InvalidArgument if one of its chunks is
  // malformed.
  StatusOr<MissingValues> find_missing_values(const pb::ReadRowsResponse& response) const;
  // Call it after writing the batch of MissingValues. Does not block.
  void attach_chunks(std::vector<pb::RowDigest> chunks) { buffer_.attach_chunks(std::move(chunks)); }

  CallTable& get_call_table() { return calls_; }
  UnsealedLegs& get_unsealed_legs() { return unsealed_legs_; }
  size_t get_unsealed_leg_count() const { return unsealed_legs_.get_leg_count(); }
  size_t get_buffered_size() const { return buffer_.get_size(); }

 private:
  void apply_rows(std::span<const RowView> rows, Timestamp journal_file_id, Timestamp now);
  Status store_rows(const std::vector<pb::Row>& rows, Timestamp now);
  StatusOr<pb::Row> read_unmerged_row(const std::string& key) const;
  StatusOr<std::string> read_unmerged_values(const std::string& key) const;
  StatusOr<pb::Row> read_uncached_row(const std::string& key) const;
  // Returns false, and appends nothing, if the row must be read as values.
  StatusOr<bool> append_row_chunks(const std::string& key, pb::ReadRowsResponse& response) const;
  StatusOr<pb::ReadRowsResponse> read_range(const KeyRange& range, size_t limit) const;

  KeyValueStore& store_;

  Journal journal_;
  mutable WriteBuffer buffer_;
  RowTable table_;
  CallTable calls_{store_, std::bind_front(&RowStore::read_unmerged_values, this)};
  mutable RowCache coverage_cache_;
  UnsealedLegs unsealed_legs_;
  // Repair skips the values that `buffer_` has, so `unsealed_legs_` must gain and lose a shard's rows with
  // it.
  std::mutex buffering_mutex_;
  std::atomic<ShardMask> written_shards_ = 0;
  std::unique_ptr<SalvageReader> salvage_reader_;
  RangeSet undecodable_positions_;  // Of the chunks that the salvage could read but not decode.
  RangeSet corrupt_journal_times_;
  Timestamp replayed_write_mark_ = 0;
  Timestamp last_replayed_file_id_ = 0;
  Timestamp first_retained_file_id_ = 0;
  Timestamp marker_sweep_time_ = 0;
  ShardMask synced_initialized_shards_ = 0;
};

}  // namespace callcap

#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "base/range_set.h"
#include "index/chunk.h"
#include "index/chunk_cache.h"
#include "index/copied_rows.h"
#include "index/search_key_sweep.h"

namespace callcap {

// Saves `range` for a restart. It is widened, because the rest of a search key has a phone number.
Mutation make_purge_entry(const KeyRange& range);
// Writes no range deletion for an empty range, because each one slows reads until it is compacted.
Status remove_range(KeyValueStore& store, const KeyRange& range);

// The rows of a replica in its KeyValueStore, with their change log and expiry queue. A row is stored as
// chunks: compressed sets of values, which a digest identifies. Methods block. Const methods are thread-safe,
// and one thread at a time calls the others.
class RowTable {
 public:
  using LegPredicate = std::function<bool(const LegId&)>;

  RowTable(KeyValueStore& store, Duration retention) : store_(store), retention_(retention) {}

  // The difference between the present time and the retention horizon. Thread-safe.
  Duration get_retention() const { return retention_; }
  void set_retention(Duration retention) { retention_ = retention; }
  // While `is_enabled` is false, the table keeps and accepts the rows that are past the retention.
  void set_expiry_enabled(bool is_enabled) { is_expiry_enabled_ = is_enabled; }

  Timestamp get_expiry_horizon(Timestamp now) const;

  // Checks the format version. Returns the keys of the rows that were unsealed when they were last stored.
  StatusOr<std::vector<std::string>> open_table(Timestamp now);
  // `verified_chunks` spares coding the values that one of them has.
  Status store_rows(const std::vector<pb::Row>& rows, const LegPredicate& is_unsealed, Timestamp now,
                    ChunksByKey verified_chunks = {});
  // Removes those of `rows` of which the table has a chunk, or of which a chunk has expired.
  Status remove_unstorable_rows(std::vector<CopiedRow>& rows, Timestamp now) const;
  // Writes `rows` and `mutations` atomically. Leaves only the keys of `rows` valid.
  Status store_copied_rows(std::span<CopiedRow> rows, std::vector<Mutation> mutations, Timestamp now);
  // Removes the markers of the legs that have been sealed since their rows were last stored.
  Status remove_stale_markers(const LegPredicate& is_unsealed);
  // Removes some of what is past retention. Returns true if there may be more.
  StatusOr<bool> remove_expired_data(Timestamp now);
  // Removes the coverage of the days that no retained or kept leg of this table needs. Requires that the
  // table has all
  // kept legs of its shards.
  Status remove_expired_coverage(Timestamp now);
  // Later calls of remove_expired_data remove the shard's search keys.
  Status remove_shard(size_t shard);
  // The ranges in which deletion records have erased values since the previous call.
  std::vector<KeyRange> take_erased_ranges() { return std::exchange(erased_ranges_, {}); }
  // Records that all taken ranges are purged. Until then, open_table lists them again.
  Status confirm_purges();

  // Returns the keys of the leg rows in `store` that have a keep record or a tombstone.
  static StatusOr<std::vector<std::string>> list_kept_and_deleted_keys(KeyValueStore& store);
  // Returned values are not canonical. A chunk that has just the `known_values` is not decoded.
  StatusOr<pb::Row> read_row(const std::string& key, std::string_view known_values = {}) const;
  StatusOr<std::vector<pb::Row>> read_rows(const KeyRange& range, size_t limit,
                                           std::string_view known_values = {}) const;
  // Returns the chunks of a leg row with their content, or nothing if that exceeds `max_size`.
  StatusOr<std::optional<std::vector<pb::RowDigest>>> read_chunks(const std::string& key,
                                                                  size_t max_size) const;
  // Returns the chunk keys of a range of leg rows in their order, or the first ones if they are many.
  StatusOr<std::vector<std::string>> list_chunk_keys(const std::string& first_row_key,
                                                     const std::string& last_row_key) const;
  StatusOr<bool> contains_chunk(const pb::RowDigest& chunk) const;
  StatusOr<pb::ListDigestsResponse> list_chunks(ShardMask shards, const std::string& start_key, size_t limit,
                                                bool includes_content) const;
  // Lists the chunks stored after `log_position`. Returns OutOfRange if the log does not have that position.
  StatusOr<pb::ListDigestsResponse> list_changes(ShardMask shards, Timestamp log_position, size_t limit,
                                                 Timestamp now) const;
  // A position is the time of a log entry, so a replica that returns with an old disk reuses none.
  Timestamp get_log_position() const { return log_position_; }

 private:
  enum class Marker : char { kUnsealed = 'u', kKept = 'k', kHasDeletion = 'd' };
  struct Update;

  Status add_row(const pb::Row& row, const LegPredicate& is_unsealed, Update& update);
  Status take_stored_values(const std::string& key, std::string& values, Update& update);
  void erase_range(KeyRange range, Update& update);
  static void add_chunk(const std::string& key, const std::string& values, Timestamp retention_start,
                        Update& update);
  static void add_compressed_chunk(const pb::RowDigest& chunk, std::string content, Timestamp retention_start,
                                   Update& update);
  Status write_update(Update& update);
  Status remove_marked_content(pb::ListDigestsResponse& listing) const;
  static std::string make_marker_key(Marker marker, std::string_view row_key);
  bool has_marker(Marker marker, std::string_view row_key) const;
  void set_marker(Marker marker, std::string_view row_key, bool is_set, Update& update) const;
  StatusOr<RangeSet> list_kept_days() const;
  Timestamp get_log_horizon(Timestamp now) const;

  KeyValueStore& store_;
  std::atomic<Duration> retention_;
  bool is_expiry_enabled_ = true;
  absl::flat_hash_set<std::string> markers_;  // The keys of Table::kMarkers.
  std::vector<KeyRange> erased_ranges_;
  mutable ChunkCache chunk_cache_;
  SearchKeySweep search_key_sweep_{store_, [this](const std::string& key) { return read_row(key); }};
  int64_t first_unscanned_coverage_day_ = 0;
  std::atomic<Timestamp> log_position_ = 0;
  std::atomic<Timestamp> store_time_ = 0;  // Of the last store_rows.
};

}  // namespace callcap

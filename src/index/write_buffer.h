#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "index/chunk.h"

namespace callcap {

// The values that are in the journal and not yet in the tables. A leg normally stays here until it is sealed,
// so that it is compressed and stored once. Thread-safe.
class WriteBuffer {
 public:
  // Beyond this size, rows are due early.
  static constexpr size_t kTargetSize = size_t{1} << 30;

  void add_rows(std::span<const RowView> rows, Timestamp journal_file_id, Timestamp now);
  // Returns copies of up to `limit` rows that are due for the tables. The caller must pass them to
  // remove_rows or retry_rows.
  std::vector<pb::Row> take_due_rows(Timestamp now, size_t limit);
  void remove_rows(const std::vector<pb::Row>& rows);
  void retry_rows(const std::vector<pb::Row>& rows);
  // Must not be called while rows from take_due_rows are outstanding.
  void remove_shards(ShardMask shards);

  // Keeps each of the `verified_chunks` with its row, if that is buffered, until take_chunks.
  void attach_chunks(std::vector<pb::RowDigest> verified_chunks);
  ChunksByKey take_chunks(std::span<const std::string> keys);

  struct BufferedRow {
    std::string values;
    bool is_whole = false;  // The tables have no chunk of the row.
    uint64_t store_count = 0;
  };

  // Records that the tables had no chunk of `key` after get_row returned `store_count`. It has no effect if
  // clear_whole_marks was called since.
  void mark_whole_row(std::string_view key, uint64_t store_count);
  // Call it after each attempt to store chunks of `keys`, and before remove_rows.
  void clear_whole_marks(std::span<const std::string> keys);

  // Returned values are not canonical.
  BufferedRow get_row(std::string_view key) const;
  std::string get_values(std::string_view key) const { return get_row(key).values; }
  std::vector<pb::Row> get_rows(const KeyRange& range, ShardMask shards, size_t limit) const;
  // The oldest journal file that has a buffered value, or kMaxTimestamp.
  Timestamp get_oldest_file_id() const;
  size_t get_size() const;

 private:
  struct Entry {
    std::string key;
    std::string values;
    Timestamp journal_file_id = kMaxTimestamp;  // The oldest that has one of `values`.
    Timestamp due_time = kMaxTimestamp;
    bool is_whole = false;
    std::unique_ptr<pb::RowDigest> verified_chunk;
  };

  // The first bytes of Entry::key, so that most comparisons need no further cache miss, and a view of it.
  using OrderedKey = std::pair<uint64_t, std::string_view>;

  static OrderedKey make_ordered_key(std::string_view key);
  Entry* find_entry(std::string_view key) const;
  Entry& find_or_add_entry(std::string_view key);
  // Call it before erasing `entry` from `entries_`.
  void release_entry(Entry& entry);
  void set_file_id(Entry& entry, Timestamp file_id);

  mutable std::mutex mutex_;
  absl::btree_map<OrderedKey, std::unique_ptr<Entry>> entries_;
  absl::flat_hash_map<LegId, Entry*> leg_entries_;  // Finds those of legs with fewer cache misses.
  // Keys by Entry::due_time. An element is obsolete if the entry was removed or has another time.
  std::map<Timestamp, std::vector<std::string>> schedule_;
  std::map<Timestamp, size_t> entry_counts_;  // By Entry::journal_file_id.
  size_t size_ = 0;
  uint64_t store_count_ = 0;  // The calls of clear_whole_marks.
};

}  // namespace callcap

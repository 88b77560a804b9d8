#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "index/journal.h"
#include "index/row.h"
#include "proto/deletion_log.pb.h"
#include "runtime/synchronization.h"

// The deletion log has the decisions that an earlier copy of the index must not undo: tombstones, keep
// records and token revocations. Sniffers have a copy, so an entry has no number, Call-ID or block key.
namespace callcap {

// Returns one entry for each such value of `row`, and ignores all others.
std::vector<pb::DeletionLogEntry> make_log_entries(RowView row, Timestamp logged_at);
// Identifies an entry, whenever it was logged.
uint64_t hash_log_entry(const pb::DeletionLogEntry& entry);

// One node's copy. Used on the event loop only.
class DeletionLog {
 public:
  // Of the memory. The files have at most three times as much.
  static constexpr size_t kMaxSize = size_t{32} << 20;
  static constexpr size_t kPageSize = size_t{1} << 20;

  // Above `max_size`, the entries with the earliest `logged_at` are evicted.
  DeletionLog(EventLoop& loop, Disk& disk, size_t max_size = kMaxSize)
      : loop_(loop), disk_(disk), max_size_(max_size), write_finished_(loop) {}

  // Call it first, until it succeeds.
  Task<Status> load_entries();
  // Ignores a duplicate, and any value for which make_log_entries returns nothing.
  void add_entry(const pb::DeletionLogEntry& entry);
  // Makes all added entries durable. Concurrent calls share a write.
  Task<Status> save_entries(Timestamp now);
  pb::DeletionLogPage read_page(const pb::ReadDeletionLogRequest& request) const;
  uint64_t get_digest() const { return digest_; }

 private:
  Status open_journal();
  void evict_oldest_entry();

  EventLoop& loop_;
  Disk& disk_;
  const size_t max_size_;
  const uint64_t log_id_ = loop_.generate_random();
  std::map<uint64_t, pb::DeletionLogEntry> entries_;         // By sequence number.
  std::set<std::pair<Timestamp, uint64_t>> eviction_queue_;  // With the sequence number.
  absl::flat_hash_set<uint64_t> hashes_;
  uint64_t digest_ = 0;
  size_t size_ = 0;
  uint64_t last_sequence_number_ = 0;
  uint64_t saved_sequence_number_ = 0;
  std::optional<Journal> journal_;
  size_t disk_size_ = 0;
  bool is_writing_ = false;
  Condition write_finished_;
};

}  // namespace callcap

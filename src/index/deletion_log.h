#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <set>

#include "index/journal.h"
#include "index/row.h"
#include "proto/deletion_log.pb.h"
#include "runtime/synchronization.h"

// The deletion log has the decisions that an earlier copy of the index must not undo: tombstones, keep
// records, token revocations and the entries of logged_catalog.h. Sniffers have a copy, so an entry has no
// number in plain text, and no Call-ID or usable block key.
namespace callcap {

// Returns one entry for each such value of `row`, and ignores all others.
std::vector<pb::DeletionLogEntry> make_log_entries(RowView row, Timestamp logged_at);
// Returns the entries of both make_log_entries and append_catalog_log_entries.
std::vector<pb::DeletionLogEntry> make_row_log_entries(const pb::Row& row, uint64_t hash_key,
                                                       Timestamp logged_at);
// Identifies an entry, whenever it was logged.
uint64_t hash_log_entry(const pb::DeletionLogEntry& entry);

// One node's copy. Only the hashes of the entries and the newest file are in memory. Used on the event loop
// only.
class DeletionLog {
 public:
  static constexpr uint64_t kPageSize = uint64_t{1} << 20;

  // Above `max_size`, the oldest file is removed.
  DeletionLog(EventLoop& loop, Disk& disk, uint64_t max_size)
      : loop_(loop), disk_(disk), max_size_(max_size), write_finished_(loop) {}

  // Call it first, until it succeeds.
  Task<Status> load_entries();
  // Returns once `entries` are durable. Ignores a duplicate, and any value for which make_log_entries returns
  // nothing. Concurrent calls share a write. After a failure the entries can still be read.
  Task<Status> append_entries(std::vector<pb::DeletionLogEntry> entries);
  Task<StatusOr<pb::DeletionLogPage>> read_page(pb::ReadDeletionLogRequest request);
  // Also true if a later version has replaced `entry`.
  bool contains_entry(const pb::DeletionLogEntry& entry) const {
    return hashes_.contains(hash_log_entry(entry)) || is_replaced(entry);
  }
  // The certificates that have signed entries, and those that an entry endorses.
  const std::set<std::string>& get_signers() const { return signers_; }
  const std::set<std::string>& get_endorsed_signers() const { return endorsed_signers_; }
  uint64_t get_digest() const { return digest_; }
  const std::map<int64_t, uint64_t>& get_day_digests() const { return day_digests_; }

 private:
  struct LogFile {
    Timestamp id = 0;           // 0 until it is written.
    uint64_t start_number = 0;  // Its entries have the sequence numbers from this one to before `end_number`.
    uint64_t end_number = 0;
    uint64_t size = 0;
    Timestamp first_time = kMaxTimestamp;  // The least `logged_at`.
    std::set<int64_t> days;
    // These two are empty once the file is complete and durable. Each entry has its certificate.
    std::vector<pb::DeletionLogEntry> entries;
    std::set<uint64_t> certificate_hashes;
  };

  // Of an entry of logged_catalog.h.
  struct CatalogVersion {
    uint64_t version = 0;
    uint64_t hash = 0;
    int64_t day = 0;
    uint64_t number = 0;
  };

  Task<StatusOr<std::vector<pb::DeletionLogEntry>>> read_entries(Timestamp file_id);
  // Returns the entries of the file that has `number`, without most of the earlier ones.
  Task<StatusOr<std::vector<pb::DeletionLogEntry>>> read_entries_from(uint64_t number);
  std::deque<LogFile>::iterator find_file(uint64_t number);
  // Adds `entry` to the last file. Returns false for a duplicate.
  bool register_entry(const pb::DeletionLogEntry& entry);
  void toggle_digests(uint64_t hash, int64_t day);
  bool is_replaced(const pb::DeletionLogEntry& entry) const;
  // Forgets the earlier versions of `entry`, which is about to be added.
  void replace_earlier_versions(const pb::DeletionLogEntry& entry);
  // Rewrites the first of `outdated_files_` without its replaced entries.
  Task<Status> rewrite_outdated_file();
  Task<Status> save_entries();
  Task<Status> remove_oldest_file();
  Timestamp get_dropped_until() const;
  uint64_t get_file_size_limit() const { return std::min(kPageSize, max_size_ / 8); }

  EventLoop& loop_;
  Disk& disk_;
  const uint64_t max_size_;
  const uint64_t log_id_ = loop_.generate_random();
  std::deque<LogFile> files_;
  absl::flat_hash_set<uint64_t> hashes_;
  // For each entry with kept blocks, the hash of its key and its sequence number.
  absl::btree_set<std::pair<uint64_t, uint64_t>> kept_block_numbers_;
  // By the hash of their key. All of one key have the same version.
  absl::flat_hash_map<uint64_t, std::vector<CatalogVersion>> catalog_versions_;
  // By its start number, each file that has an erased subscriber number, and the `saved_end_number_` at which
  // the replacing entries are durable.
  std::map<uint64_t, uint64_t> outdated_files_;
  std::set<std::string> signers_;
  std::set<std::string> endorsed_signers_;
  uint64_t digest_ = 0;
  std::map<int64_t, uint64_t> day_digests_;
  uint64_t size_ = 0;
  uint64_t end_number_ = 0;
  uint64_t saved_end_number_ = 0;
  std::optional<Journal> journal_;
  std::optional<uint64_t> journal_start_number_;  // Of the file to which `journal_` appends.
  bool is_writing_ = false;
  Condition write_finished_;
};

}  // namespace callcap

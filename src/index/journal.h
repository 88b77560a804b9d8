#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "base/range_set.h"
#include "runtime/disk.h"

namespace callcap {

// Passes on the batch of each intact frame, with true if any bytes before it are damaged. Returns the size
// of the frames before the first damage.
size_t read_frames(ByteView frames, const std::function<void(std::string_view, bool)>& handler);

Bytes make_frames(const std::vector<std::string>& batches);

// The write-ahead log of a replica: files of checksummed batches. A file's id is its creation time. Methods
// block. One thread appends at a time, and another may replay or remove files meanwhile.
class Journal {
 public:
  using BatchHandler = std::function<void(std::string_view batch, Timestamp file_id, bool follows_damage)>;

  static constexpr const char* kDirectory = "index/journal";
  static constexpr Duration kMaxFileAge = 20 * kSecond;

  struct End {
    Timestamp file_id = 0;
    uint64_t file_size = 0;
  };

  struct Damage {
    Timestamp first_file_id = kMaxTimestamp;  // Of the files that are torn or corrupt.
    RangeSet corrupt_times;                   // When the files were written whose damage is no torn append.
  };

  // With `records_end`, each append also syncs the journal's end to another file, which reveals damage to the
  // newest batches. A replica with peers does not need that second sync.
  explicit Journal(Disk& disk, bool records_end = false, const char* directory = kDirectory)
      : disk_(disk), records_end_(records_end), directory_(directory) {}

  // Call it first. Later batches go to new files.
  Status open_journal();
  // Passes on every intact batch of the files up to `last_file_id`. No file from `first_required_id` on has
  // been removed, and the journal has reached `known_end`.
  StatusOr<Damage> replay_files(Timestamp first_required_id, Timestamp last_file_id, End known_end,
                                const BatchHandler& handler);
  // Returns the id of the file in which `batches` are durable.
  StatusOr<Timestamp> append_batches(const std::vector<std::string>& batches, Timestamp now);
  // Later batches go to this file or a newer one.
  Timestamp get_active_file_id() const { return file_id_; }
  // The end of this process's last durable append. Thread-safe.
  End get_durable_end() const;
  Status remove_files_before(Timestamp file_id);

 private:
  std::string get_path(Timestamp file_id) const;
  StatusOr<std::vector<Timestamp>> list_file_ids() const;
  // Returns file_id 0 if no end is recorded, or if the record is torn.
  StatusOr<End> read_end();
  Status write_end();

  Disk& disk_;
  const bool records_end_;
  const char* const directory_;
  End opened_end_;  // As recorded before open_journal.
  std::shared_ptr<File> end_file_;
  std::shared_ptr<File> file_;
  std::atomic<Timestamp> file_id_ = 0;
  Timestamp creation_time_ = 0;  // Less than `file_id_` after cluster time has stepped back.
  uint64_t file_size_ = 0;
  std::string header_;  // The first batch of the active file.
  bool has_failed_append_ = false;
  mutable std::mutex durable_end_mutex_;
  End durable_end_;
};

}  // namespace callcap

#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "base/time.h"
#include "runtime/disk.h"

namespace callcap {

// Passes on the batch of each intact frame, with true if any bytes before it are damaged. Returns false if
// `frames` is torn or damaged.
bool read_frames(ByteView frames, const std::function<void(std::string_view, bool)>& handler);

// The write-ahead log of a replica: files of checksummed batches. A file's id is its creation time. Methods
// block. One thread appends at a time, and another may replay or remove files meanwhile.
class Journal {
 public:
  using BatchHandler = std::function<void(std::string_view batch, Timestamp file_id, bool follows_damage)>;

  static constexpr const char* kDirectory = "index/journal";
  static constexpr Duration kMaxFileAge = 20 * kSecond;

  struct Damage {
    Timestamp first_file_id = kMaxTimestamp;  // Of the files that are torn or corrupt.
    std::set<Timestamp> corrupt_file_ids;     // Intact frames follow their damage, so it is no torn append.
  };

  explicit Journal(Disk& disk) : disk_(disk) {}

  // Call it first. Later batches go to new files.
  Status open_journal();
  // Passes on every intact batch of the files up to `last_file_id`.
  StatusOr<Damage> replay_files(Timestamp last_file_id, const BatchHandler& handler);
  // Returns the id of the file in which `batches` are durable.
  StatusOr<Timestamp> append_batches(const std::vector<std::string>& batches, Timestamp now);
  // Later batches go to this file or a newer one.
  Timestamp get_active_file_id() const { return file_id_; }
  Status remove_files_before(Timestamp file_id);

 private:
  Disk& disk_;
  std::shared_ptr<File> file_;
  std::atomic<Timestamp> file_id_ = 0;
  Timestamp creation_time_ = 0;  // Less than `file_id_` after cluster time has stepped back.
  uint64_t file_size_ = 0;
  bool has_failed_append_ = false;
};

}  // namespace callcap

#pragma once

#include <deque>

#include "sniffer/log_writer.h"

namespace callcap {

inline constexpr const char* kLocalLogDirectory = "capture-log";

// The owner's copy of its capture log. After a failed write, the rest of that file is skipped, and writing
// resumes with the next file. Used on the event loop only, and destroyed after the loop has stopped.
class LocalLog {
 public:
  struct FileState {
    uint64_t size = 0;         // Of all appended batches.
    uint64_t synced_size = 0;  // Of the prefix that is on the disk.
    bool has_failed = false;
    // Of the current file only: the chunks after that prefix whose writes have finished, for a new mirror.
    std::vector<LogChunk> unwritten_chunks;
  };
  struct PendingWrite {
    LogChunk chunk;
    Future<Status> result;
  };

  // `file_sizes` lists the files that an earlier process wrote.
  LocalLog(EventLoop& loop, Disk& disk, uint64_t incarnation, const std::map<int64_t, uint64_t>& file_sizes,
           size_t backlog_limit);

  // Later batches go to a new file. The first must be a checkpoint.
  void start_file(int64_t file_slice);
  // Treats the current file of an earlier process as one whose write failed with `status`. `content` is the
  // whole file, or empty if that can be read from the disk.
  void fail_current_file(Status status, SharedBytes content);
  PendingWrite append_batch(SharedBytes batch, bool is_deferrable = false);
  // Removes the files that end at or before `published_time`, and then the oldest files until at most
  // `size_limit` bytes remain. Keeps the current file. `node` is for the error message.
  void remove_files(Timestamp published_time, uint64_t size_limit, std::string_view node);
  // A write that would take get_disk_size() beyond `limit` fails, as on a full disk.
  void set_disk_limit(uint64_t limit) { disk_limit_ = limit; }

  const LogName& get_name() const { return writer_.get_name(); }
  const std::map<int64_t, FileState>& get_files() const { return files_; }
  FileSlices get_file_slices() const;
  // In order of their offsets. They follow FileState::synced_size.
  const std::deque<PendingWrite>& get_pending_writes() const { return pending_writes_; }
  uint64_t get_size() const { return size_; }
  // Excludes the batches that were not written.
  uint64_t get_disk_size() const;
  size_t get_backlog_size() const { return writer_.get_backlog_size(); }
  // The result of the latest finished write.
  const Status& get_write_status() const { return write_status_; }
  // Waits until the batches appended so far are synced or have failed.
  Task<> wait_for_pending_writes();

 private:
  Task<> track_writes();
  void retain_chunk(const LogChunk& chunk);

  EventLoop& loop_;
  LogWriter writer_;
  std::map<int64_t, FileState> files_;
  std::deque<PendingWrite> pending_writes_;
  const size_t backlog_limit_;
  uint64_t unwritten_size_ = 0;
  uint64_t size_ = 0;
  uint64_t disk_limit_ = UINT64_MAX;
  Status write_status_;
};

}  // namespace callcap

#pragma once

#include "runtime/synchronization.h"
#include "sniffer/log_format.h"

namespace callcap {

inline constexpr Duration kMaxWriteDeferral = 500 * kMillisecond;

// A range of one log file.
struct LogChunk {
  int64_t file_slice = 0;
  uint64_t offset = 0;
  SharedBytes bytes;
  bool is_deferrable = false;  // Its write may wait kMaxWriteDeferral to share a sync with later chunks.
};

// Writes the files of one log copy with group commit: the chunks queued during one sync share the next. Used
// on the event loop only. Destroy it only when all its futures are ready, or after the loop has stopped.
class LogWriter {
 public:
  // Writes are refused while `backlog_limit` bytes or more are not yet synced. A checkpoint counts only
  // against the next checkpoint.
  LogWriter(EventLoop& loop, Disk& disk, LogName name, size_t backlog_limit,
            JobCompletion completion = JobCompletion::kImmediate)
      : loop_(loop),
        disk_(disk),
        name_(std::move(name)),
        backlog_limit_(backlog_limit),
        completion_(completion),
        flush_requested_(loop) {}

  // The future is ready once `chunk` is synced or has failed.
  Future<Status> write_chunk(LogChunk chunk);
  // Removes the file after all earlier writes.
  Future<Status> remove_file(int64_t file_slice);
  // Ends the wait of deferrable chunks. The future is ready after all earlier writes.
  Future<Status> flush_chunks();

  const LogName& get_name() const { return name_; }
  size_t get_backlog_size() const { return backlog_size_; }
  // How long the oldest unsynced chunk has waited.
  Duration get_sync_delay() const;
  // The first error of a write.
  const Status& get_first_error() const { return first_error_; }

 private:
  struct Group {
    Future<Status> result;
    Timestamp start = 0;  // Monotonic.
    std::map<int64_t, std::vector<LogChunk>> chunks_by_file;
    std::vector<int64_t> removed_files;
    size_t size = 0;
    size_t checkpoint_size = 0;  // Of the chunks that start a file.
    bool is_flush_requested = false;
  };

  Group& get_next_group();
  Future<Status> start_commit();
  Task<> commit_groups();
  // Adds the large files that it removes to `unlinked_files`. Closing one frees its space.
  Status commit_group(const Group& group, std::vector<std::shared_ptr<File>>& unlinked_files);
  Status write_file(int64_t file_slice, std::span<const LogChunk> chunks);

  EventLoop& loop_;
  Disk& disk_;
  const LogName name_;
  const size_t backlog_limit_;
  const JobCompletion completion_;
  Condition flush_requested_;
  size_t backlog_size_ = 0;
  size_t checkpoint_backlog_size_ = 0;
  std::optional<Group> next_group_;
  bool is_committing_ = false;
  std::optional<Timestamp> running_group_start_;
  Status first_error_;
  // These are used by the commit job only.
  std::map<int64_t, std::shared_ptr<File>> open_files_;
  FileSlices large_files_;
};

// Removes `files`, oldest first. Afterwards `writer` may be destroyed.
Task<> remove_log(LogWriter& writer, FileSlices files);

}  // namespace callcap

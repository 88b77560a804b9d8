#pragma once

#include <set>

#include "runtime/synchronization.h"
#include "store/segment.h"
#include "store/store_options.h"

namespace callcap {

// One disk with chunks: its space, its health, and the jobs that wait for it. Used on the event loop only.
class ChunkDisk {
 public:
  enum class Use { kDataDirectory, kReadOnlyDataDirectory, kStoreDirectory };
  struct Label {
    std::string id;     // Random. A copy of the disk has the same.
    FileIdentity file;  // Differs in a copy of the disk's files.
  };

  ChunkDisk(EventLoop& loop, StoreDirectory directory, Use use)
      : loop_(loop), directory_(std::move(directory)), use_(use), job_finished_(loop) {}

  const std::string& get_name() const { return directory_.name; }
  Use get_use() const { return use_; }
  // For the jobs below.
  Disk& get_files() const { return *directory_.disk; }

  // Runs the blocking `job` in a worker. A disk occupies few workers, so a stalled one does not stop the
  // others.
  template <typename Job>
  Task<std::invoke_result_t<Job>> run_job(Job job) {
    return run_limited_job(running_job_count_, kMaxJobsPerDisk, WorkerPool::kDisk, std::move(job));
  }
  // The same for a read that a client waits for.
  template <typename Job>
  Task<std::invoke_result_t<Job>> run_client_job(Job job) {
    return use_ == Use::kStoreDirectory
               ? run_limited_job(running_read_count_, kMaxJobsPerDisk, WorkerPool::kDisk, std::move(job))
               : run_limited_job(running_read_count_, SIZE_MAX, WorkerPool::kQuery, std::move(job));
  }
  // The same for a modification, whose duration and failure count against the disk's health.
  Task<Status> run_write_job(std::function<Status()> job);
  // Background work calls this before each step. It returns when no write is pending, or after a short time.
  Task<> yield_to_writes();

  // Returns a store directory's label, and writes it if there is none, as on a new disk. Returns
  // FailedPrecondition if the directory belongs to another node or cluster.
  Task<StatusOr<Label>> read_label(std::string node, uint64_t cluster_id);
  // The ID of the disk whose chunks are in the inventory, or why there is none.
  const StatusOr<std::string>& get_loaded_id() const { return loaded_id_; }
  void set_loaded_id(StatusOr<std::string> id);

  Task<> refresh_space();
  const DiskSpace& get_space() const { return space_; }
  // A backlog of writes can exceed the reserve between two measurements.
  void consume_space(uint64_t size) { space_.free_bytes -= std::min(size, space_.free_bytes); }
  // Returns ResourceExhausted if writing `size` bytes would use the reserved space.
  Status check_free_space(uint64_t size) const;

  // After a failed write, tries another to see whether the disk has recovered.
  Task<> probe_writes();
  // Returns an error if the disk is not loaded, has unreadable chunks, or has not written since a failed
  // write.
  Status check_errors() const;
  // Returns an error if a write has been pending for so long that the disk counts as stalled.
  Status check_write_progress() const;
  // Returns an error if a job has run for so long that the disk counts as failed.
  Status check_job_progress() const;
  bool accepts_chunks() const { return use_ != Use::kReadOnlyDataDirectory && loaded_id_.ok(); }
  bool is_writable() const { return accepts_chunks() && write_status_.ok() && check_write_progress().ok(); }
  // True unless it has failed, lags or has only unreadable chunks.
  bool is_responsive() const;

  // ChunkStore maintains these.
  size_t chunk_count = 0;
  size_t unreadable_chunk_count = 0;
  size_t pending_read_count = 0;
  uint64_t stored_size = 0;
  FileIdentity loaded_label_file;
  ChunkId last_probed_id;
  ChunkId last_written_id;
  std::set<ChunkId> suspect_ids;  // Of chunks to verify ahead of the scrub.

 private:
  template <typename Job>
  Task<std::invoke_result_t<Job>> run_limited_job(size_t& running_count, size_t max_count, WorkerPool pool,
                                                  Job job) {
    while (running_count >= max_count) co_await job_finished_.wait_for_notification();
    ++running_count;
    const auto start = running_job_starts_.insert(loop_.get_monotonic_time());
    auto result = co_await run_in_worker(loop_, pool, std::move(job));
    running_job_starts_.erase(start);
    --running_count;
    job_finished_.notify_all();
    co_return result;
  }
  Duration get_write_delay() const;

  EventLoop& loop_;
  const StoreDirectory directory_;
  const Use use_;
  StatusOr<std::string> loaded_id_ = absl::UnavailableError("listing the chunk files");
  DiskSpace space_;
  Status write_status_;
  std::multiset<Timestamp> pending_write_starts_;  // Monotonic.
  std::multiset<Timestamp> running_job_starts_;    // Monotonic.
  size_t running_job_count_ = 0;
  size_t running_read_count_ = 0;
  Condition job_finished_;
};

}  // namespace callcap

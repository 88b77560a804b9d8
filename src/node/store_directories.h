#pragma once

#include "node/node_options.h"
#include "store/store_options.h"

namespace callcap {

// A missing or failed disk is no error, because the node must start without it.
Status check_store_directories(const NodeOptions& options);

// The threads for WorkerPool::kDisk, with which stalled store directories cannot occupy them all.
inline size_t get_disk_thread_count(const NodeOptions& options) {
  return kMaxJobsPerDisk * (1 + 2 * options.store_directories.size());
}

// The disks on which a node stores chunks.
class StoreDirectories {
 public:
  // `data_disk` is the data directory, and must outlive it.
  StoreDirectories(const NodeOptions& options, Disk& data_disk);

  const StoreOptions& get_store_options() const { return store_options_; }
  // The sum over the disks that answer. Blocks.
  StatusOr<DiskSpace> get_space() const;

 private:
  Disk& data_disk_;
  std::vector<std::unique_ptr<Disk>> disks_;
  StoreOptions store_options_;
};

}  // namespace callcap

#pragma once

#include <algorithm>

#include "base/time.h"
#include "runtime/disk.h"

// The shares of a disk that capture logs may take. A log is removed only after the stores and the index have
// written its output, so it must never take the space that they need. `size` is what the logs occupy now.
namespace callcap {

inline constexpr Duration kDiskSpaceInterval = 5 * kSecond;

// The node's own log leaves 1/8 of the disk free, or half of the available space if that is less.
inline uint64_t get_local_log_limit(const DiskSpace& space, uint64_t size) {
  const uint64_t available_size = space.free_bytes + size;
  return available_size - std::min(space.total_bytes / 8, available_size / 2);
}

// The owners have the same data, so mirrored logs get less.
inline uint64_t get_mirrored_logs_limit(const DiskSpace& space, uint64_t size) {
  return (space.free_bytes + size) / 3;
}

// While the stores are full, a larger local log on a full disk is a cause of that, and is discarded.
inline uint64_t get_log_limit_for_full_storage(const DiskSpace& space) {
  return space.free_bytes < space.total_bytes / 16 ? space.total_bytes / 4 : UINT64_MAX;
}

}  // namespace callcap

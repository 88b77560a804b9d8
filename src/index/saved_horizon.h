#pragma once

#include "base/time.h"
#include "proto/index.pb.h"

// Index nodes that start on an empty etcd do not know the retention of the nodes with the older calls. So a
// saved retention horizon is valid only until an index node with an earlier first write appears.
namespace callcap {

// Of tables that release 0.4.0 or earlier created.
inline constexpr Timestamp kUnknownFirstWriteTime = 1;

// True if a node whose first write is at `time` invalidates the saved horizon of `progress`.
inline bool precedes_first_write(const pb::RepairProgress& progress, Timestamp time) {
  return time != 0 && time < progress.first_write_time();
}

inline void merge_first_write_time(pb::RepairProgress& progress, Timestamp time) {
  if (precedes_first_write(progress, time)) {
    progress.clear_saved_retention_horizon();
  } else if (progress.first_write_time() != 0) {
    return;
  }
  progress.set_first_write_time(time);
}

}  // namespace callcap

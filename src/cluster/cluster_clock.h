#pragma once

#include "base/time.h"

namespace callcap {

// Cluster time: the node's monotonic clock plus an offset that follows the median wall clock of the index
// nodes. Once synchronized, the offset changes gradually, so a wall clock step reorders nothing. Thread-safe.
class ClusterClock {
 public:
  virtual ~ClusterClock() = default;

  virtual Timestamp get_time() const = 0;
  // Cluster time minus monotonic time. Decreases by at most 1 ms per second.
  virtual Duration get_monotonic_offset() const = 0;
  // The node's wall clock minus cluster time.
  virtual Duration get_wall_offset() const = 0;
  // A bound on the difference between this node's cluster time and the reference.
  virtual Duration get_error_bound() const = 0;
};

}  // namespace callcap

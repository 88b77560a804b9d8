#pragma once

#include "base/time.h"
#include "proto/cluster.pb.h"

namespace callcap {

// Cluster time: the node's monotonic clock plus an offset that follows the median wall clock of the index
// nodes. Once synchronized, the offset changes gradually, so a wall clock step reorders nothing. Thread-safe.
class ClusterClock {
 public:
  virtual ~ClusterClock() = default;

  virtual Timestamp get_time() const = 0;
  // Cluster time minus monotonic time. Decreases by at most 10 ms per second.
  virtual Duration get_monotonic_offset() const = 0;
  // The node's wall clock minus cluster time.
  virtual Duration get_wall_offset() const = 0;
  // A bound on the difference between this node's cluster time and the reference.
  virtual Duration get_error_bound() const = 0;
  // False while the time may be arbitrarily wrong. Nothing derived from it may then leave the node.
  virtual bool is_confirmed() const { return true; }
  // The latest time since which `duration` is known to have elapsed. Unlike get_time() - duration, it does
  // not advance when the time steps, so it decides what may be deleted.
  virtual Timestamp subtract_elapsed_time(Duration duration) const { return get_time() - duration; }
  // The number of times that cluster time has stepped back. A time can occur once in each timeline.
  virtual uint32_t get_timeline() const { return 0; }
  // Call the next two on the event loop. While `has_calls` is true, a standalone node does not step its time,
  // because that would end those calls.
  virtual void set_has_calls(bool /*has_calls*/) {}
  virtual void report_status(pb::NodeStatus& /*status*/) const {}
};

}  // namespace callcap

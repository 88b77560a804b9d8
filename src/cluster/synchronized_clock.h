#pragma once

#include <mutex>

#include "cluster/cluster_clock.h"
#include "cluster/peers.h"
#include "runtime/disk.h"

namespace callcap {

// Keeps cluster time by probing the references, which are the first index nodes by name. A node follows the
// first reference that answers, and that reference follows the median wall clock of all references. Cluster
// time therefore stays continuous when a reference fails or restarts.
class SynchronizedClock : public ClusterClock {
 public:
  SynchronizedClock(std::string node, EventLoop& loop, Network& network, Disk& disk, Membership& membership);

  // Returns once cluster time is known, and keeps it synchronized from then on. A node that has synchronized
  // before does not wait for an unreachable reference. A new cluster waits for `min_reference_count` index
  // nodes.
  Task<> synchronize_time(size_t min_reference_count);

  Timestamp get_time() const override;
  Duration get_monotonic_offset() const override;
  Duration get_wall_offset() const override;
  Duration get_error_bound() const override;

 private:
  // A reference's clocks minus this node's monotonic clock.
  struct Sample {
    Timestamp monotonic_time = 0;
    Duration error = 0;
    Duration wall_offset = 0;
    std::optional<Duration> cluster_offset;
  };

  // The offset moves from `start_offset` to `target_offset` at a constant rate.
  struct Adjustment {
    Timestamp monotonic_time = 0;
    Duration start_offset = 0;
    Duration target_offset = 0;
    Duration target_error = 0;
    int64_t rate_ppm = 0;

    Duration get_offset(Timestamp now) const;
    Duration get_target_error(Timestamp now) const;
  };

  std::vector<pb::NodeInfo> get_references() const;
  Task<std::optional<Sample>> probe_reference(pb::NodeInfo reference);
  Task<std::vector<std::optional<Sample>>> probe_references(std::vector<pb::NodeInfo> references);
  Task<bool> try_initialize(size_t min_reference_count);
  Task<Sample> refine_sample(pb::NodeInfo reference, Sample best);
  Task<> follow_references();
  Task<bool> follow_leader();
  Task<> follow_wall_clocks();
  Task<std::optional<Duration>> load_wall_offset();
  Task<> save_wall_offset();
  static std::optional<Duration> get_median_wall_offset(const std::vector<std::optional<Sample>>& samples);
  Adjustment get_adjustment() const;
  void adjust_offset(Duration target_offset, Duration target_error, int64_t rate_ppm);

  std::string node_;
  EventLoop& loop_;
  Network& network_;
  Disk& disk_;
  Membership& membership_;
  bool is_synchronized_ = false;
  std::optional<Duration> saved_wall_offset_;
  mutable std::mutex mutex_;  // Guards `adjustment_`.
  Adjustment adjustment_;
};

}  // namespace callcap

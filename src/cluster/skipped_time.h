#pragma once

#include "base/range_set.h"
#include "proto/cluster.pb.h"

namespace callcap {

// The ranges of cluster time that no monotonic clock is known to have measured: forward steps, and the times
// at which no node ran. They do not count towards retention.
class SkippedTime {
 public:
  SkippedTime() = default;
  explicit SkippedTime(const pb::SkippedTime& message);

  // `measured_until` is the last time that this node measured. The result includes all later time.
  pb::SkippedTime make_message(Timestamp measured_until) const;

  void add_range(TimeRange range) { ranges_.add_range(range); }
  // Removes the time that `other` has measured.
  void intersect_with(const SkippedTime& other);
  // Removes the time from `now` on, and ranges that are too short to matter.
  void truncate_at(Timestamp now);

  // Returns the latest time since which `duration` was measured before `now`.
  Timestamp subtract_elapsed_time(Timestamp now, Duration duration) const;
  // True if a step back from `time` to `target` only reverts a forward step, so that `target` is still
  // unused.
  bool is_reverted_step(Timestamp time, Timestamp target) const;

 private:
  RangeSet ranges_;
};

}  // namespace callcap

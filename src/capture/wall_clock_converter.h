#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace callcap {

struct ClockSample {
  TimeRange monotonic;  // Read before and after `wall_time`.
  Timestamp wall_time = 0;
};

// Converts past wall-clock times to monotonic times, also across a step of the wall clock. Linux slews both
// clocks equally, so their offset is constant between steps.
class WallClockConverter {
 public:
  explicit WallClockConverter(const ClockSample& sample)
      : offsets_(get_offsets(sample)),
        previous_offset_(offsets_.end),
        step_(sample.monotonic),
        last_sample_(step_) {}

  void add_sample(const ClockSample& sample) {
    const TimeRange offsets = get_offsets(sample);
    if (offsets.start > offsets_.end + kTolerance || offsets.end < offsets_.start - kTolerance) {
      previous_offset_ = std::exchange(offsets_, offsets).end;
      step_ = {last_sample_.start, sample.monotonic.end};
    }
    if (offsets.end - offsets.start < offsets_.end - offsets_.start) offsets_ = offsets;
    last_sample_ = sample.monotonic;
  }

  // `wall_time` must have been read before the last sample.
  Timestamp to_monotonic_time(Timestamp wall_time) const {
    const Timestamp time = wall_time - offsets_.end;
    const bool follows_step = time >= step_.start && time <= last_sample_.end + kTolerance;
    return follows_step ? time : std::min(wall_time - previous_offset_, step_.end);
  }

 private:
  static constexpr Duration kTolerance = 2;  // For the rounding of both clocks to microseconds.

  // The bounds of the wall time minus the monotonic time.
  static TimeRange get_offsets(const ClockSample& sample) {
    return {sample.wall_time - sample.monotonic.end, sample.wall_time - sample.monotonic.start};
  }

  TimeRange offsets_;
  Duration previous_offset_;
  TimeRange step_;  // Contains the last step.
  TimeRange last_sample_;
};

}  // namespace callcap

#pragma once

#include "signaling/leg_limits.h"

namespace callcap::signaling {

// Estimates how far the HEP copies of SIP lag behind the traffic that they describe.
class HepDelay {
 public:
  // `delay` is the Hop::copy_delay of a copy that was captured at `now`.
  void add_copy(Timestamp now, Duration delay) {
    if (delay < max_delay_ && now < time_ + kMinute) return;
    max_delay_ = delay;
    time_ = now;
  }
  // Returns the time before which the copies of all messages have arrived, or kMaxTimestamp if none is late.
  Timestamp get_watermark(Timestamp now) const {
    const bool is_late = max_delay_ != 0 && now < time_ + kAnsweredLegTimeout;
    return is_late ? now - max_delay_ - kOrderingMargin : kMaxTimestamp;
  }

  void serialize(auto& archive) { archive(max_delay_, time_); }

 private:
  Duration max_delay_ = 0;
  Timestamp time_ = 0;
};

}  // namespace callcap::signaling

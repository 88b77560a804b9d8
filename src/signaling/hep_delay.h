#pragma once

#include "protocol/expiring_map.h"
#include "signaling/leg_limits.h"

namespace callcap::signaling {

// Estimates how far the HEP copies of SIP lag behind the traffic that they describe.
class HepDelay {
 public:
  // Returns the Hop::copy_delay of a copy with the timestamp `send_time` from the host with `sender_key`. A
  // copy that is captured before its timestamp shows by how much that host's clock is at least fast.
  Duration measure_delay(uint64_t sender_key, Timestamp send_time, Timestamp now) {
    clock_leads_.expire_values(now);
    // The clock has been corrected.
    if (std::abs(now - send_time) < kOrderingMargin && clock_leads_.find_value(sender_key))
      clock_leads_.take_value(sender_key);
    const Duration* known_lead = clock_leads_.find_value(sender_key);
    const Duration delay = now - send_time + (known_lead ? *known_lead : 0);
    if (send_time > now && delay < kOrderingMargin)
      clock_leads_.refresh_value(sender_key, now) = send_time - now;
    return TimeRange{kOrderingMargin, kMaxHepDelay}.contains(delay) ? delay : 0;
  }
  // `delay` is the Hop::copy_delay of a copy that was captured at `now`.
  void add_copy(Timestamp now, Duration delay) {
    last_send_time_ = now - delay;
    if (delay < max_delay_ && now < time_ + kMinute) return;
    max_delay_ = delay;
    time_ = now;
  }
  // Returns the time of the message in the latest copy. A stall can hide later ones.
  Timestamp get_last_send_time() const { return last_send_time_; }
  // Returns the time before which the copies of all messages have arrived, or kMaxTimestamp if none is late.
  Timestamp get_watermark(Timestamp now) const {
    const bool is_late = max_delay_ != 0 && now < time_ + kAnsweredLegTimeout;
    return is_late ? now - max_delay_ - kOrderingMargin : kMaxTimestamp;
  }

  void serialize(auto& archive) { archive(max_delay_, time_, last_send_time_, clock_leads_); }

 private:
  Duration max_delay_ = 0;
  Timestamp time_ = 0;
  Timestamp last_send_time_ = 0;
  ExpiringMap<Duration> clock_leads_{5 * kMinute, 4096};
};

}  // namespace callcap::signaling

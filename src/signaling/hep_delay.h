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
    ClockLead* known = clock_leads_.find_value(sender_key);
    // The clock has been corrected, unless a delay that was already visible has reached the lead.
    if (known && !known->is_late && std::abs(now - send_time) < kOrderingMargin) {
      clock_leads_.take_value(sender_key);
      known = nullptr;
    }
    const Duration lead =
        known ? std::max<Duration>(known->lead - (now - known->time) / kMinTimePerDrift, 0) : 0;
    const Duration delay = remove_clock_lag(sender_key, now - send_time + lead, now);
    const bool is_late = TimeRange{kOrderingMargin, kMaxHepDelay}.contains(delay);
    if (known) known->is_late = is_late;
    if (send_time > now && delay < kOrderingMargin)
      clock_leads_.refresh_value(sender_key, now) = {std::max(lead, send_time - now), now};
    return is_late ? delay : 0;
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
  // Returns the smallest recent delay of the sender in the latest measure_delay. It can be a clock error.
  Duration get_min_delay() const { return last_min_delay_; }
  // Returns the time before which the copies of all messages have arrived, or kMaxTimestamp if none is late.
  Timestamp get_watermark(Timestamp now) const {
    const bool is_late = max_delay_ != 0 && now < time_ + kAnsweredLegTimeout;
    return is_late ? now - max_delay_ - kOrderingMargin : kMaxTimestamp;
  }

  void serialize(auto& archive) { archive(max_delay_, time_, last_send_time_, clock_leads_, min_delays_); }

 private:
  // A lead that shrinks by more than 0.1% of the elapsed time counts as a growing delay.
  static constexpr int kMinTimePerDrift = 1000;

  struct ClockLead {
    Duration lead = 0;
    Timestamp time = 0;    // Of the copy that confirmed `lead`.
    bool is_late = false;  // Of the sender's latest copy.

    void serialize(auto& archive) { archive(lead, time, is_late); }
  };

  // A `delay` beyond kMaxHepDelay includes the lag of a slow clock. Its excess over the sender's smallest
  // recent one is real.
  Duration remove_clock_lag(uint64_t sender_key, Duration delay, Timestamp now) {
    min_delays_.expire_values(now);
    const Duration* known = min_delays_.find_value(sender_key);
    const Duration min_delay =
        std::max<Duration>(known && delay - *known < kMaxHepDelay ? std::min(*known, delay) : delay, 0);
    if (delay < min_delay + kOrderingMargin) min_delays_.refresh_value(sender_key, now) = min_delay;
    last_min_delay_ = min_delay;
    return delay < kMaxHepDelay ? delay : delay - min_delay;
  }

  Duration last_min_delay_ = 0;  // Valid only while a copy is handled.
  Duration max_delay_ = 0;
  Timestamp time_ = 0;
  Timestamp last_send_time_ = 0;
  ExpiringMap<ClockLead> clock_leads_{5 * kMinute, 4096};
  ExpiringMap<Duration> min_delays_{5 * kMinute, 4096};
};

}  // namespace callcap::signaling

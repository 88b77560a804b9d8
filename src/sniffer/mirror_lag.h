#pragma once

#include <deque>

#include "base/time.h"

namespace callcap {

// Decides whether a mirror is too slow for the bound on what the destruction of the log's owner loses. Times
// are monotonic.
class MirrorLag {
 public:
  // With a batch interval of 100 ms, this keeps the loss under 250 ms.
  static constexpr Duration kMaxDeliveryDelay = 120 * kMillisecond;
  // A mirror publishes what it has received, synced or not, but a batch holds its ring space until then.
  static constexpr Duration kMaxAcknowledgementDelay = 500 * kMillisecond;

  // `delay` is the time from sending a batch until the mirror had all its bytes.
  void add_delivery(Timestamp now, Duration delay) {
    if (delay <= kMaxDeliveryDelay) return;
    late_times_.push_back(now);
    if (late_times_.size() < kLateDeliveryLimit) return;
    if (now < late_times_.front() + kWindow) add_overdue_acknowledgement(now);
    late_times_.pop_front();
  }
  void add_overdue_acknowledgement(Timestamp now) { slow_until_ = now + kWindow; }

  bool is_slow(Timestamp now) const { return now < slow_until_; }
  // False for a slow mirror that has kept up since then.
  bool has_lagged_since(Timestamp time) const { return slow_until_ - kWindow >= time; }

 private:
  // Replacing a mirror leaves the log exposed for longer than one or two late batches do.
  static constexpr size_t kLateDeliveryLimit = 3;
  static constexpr Duration kWindow = 15 * kSecond;

  std::deque<Timestamp> late_times_;
  Timestamp slow_until_ = -kMaxTimestamp;
};

}  // namespace callcap

#pragma once

#include <algorithm>

#include "base/recent_maximum.h"

namespace callcap {

// The number of bytes that a link or disk handles within a target duration, estimated from earlier transfers.
// Work that is divided by this limit delays other work by about that duration, at any rate of the device.
class AdaptiveSizeLimit {
 public:
  static constexpr size_t kMinSize = size_t{64} << 10;

  AdaptiveSizeLimit(Duration target_duration, size_t max_size, size_t initial_size = kMinSize)
      : target_duration_(target_duration), max_size_(max_size), size_(initial_size) {}

  // `now` is monotonic.
  void add_transfer(Timestamp now, size_t size, Duration duration) {
    duration = std::max<Duration>(duration, 1);
    negated_durations_.add_value(now, -duration);
    const Duration latency = std::min(-negated_durations_.get_maximum(), kMaxLatency);
    const double factor = std::min(static_cast<double>(target_duration_ + latency) / duration, kMaxGrowth);
    const auto fitting_size = static_cast<size_t>(size * factor);
    size_ = std::clamp(factor < 1 ? std::min(size_, fitting_size) : std::max(size_, fitting_size), kMinSize,
                       max_size_);
  }

  size_t get_size() const { return size_; }

 private:
  // Smaller transfers would not be faster than the fastest recent one, so its duration extends the target.
  static constexpr Duration kMaxLatency = kSecond;
  static constexpr double kMaxGrowth = 8;

  Duration target_duration_;
  size_t max_size_;
  size_t size_;
  RecentMaximum negated_durations_{kMinute};
};

}  // namespace callcap

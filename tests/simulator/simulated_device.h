#pragma once

#include <algorithm>

#include "simulator/scheduler.h"

namespace callcap {

// A disk or link that transfers bytes at a finite rate, in the order of their arrival.
class SimulatedDevice {
 public:
  SimulatedDevice(const Scheduler& scheduler, int64_t bytes_per_second)
      : scheduler_(scheduler), bytes_per_second_(bytes_per_second) {}

  // Returns the time until the transfer ends.
  Duration queue_transfer(uint64_t size) {
    transferred_size_ += size;
    return queue_delay(static_cast<int64_t>(size) * kSecond / bytes_per_second_);
  }
  void stall_transfers(Duration duration) { queue_delay(duration); }
  void set_rate(int64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  uint64_t get_transferred_size() const { return transferred_size_; }
  Duration get_queue_delay() const { return std::max<Duration>(0, busy_until_ - scheduler_.get_time()); }

 private:
  Duration queue_delay(Duration duration) {
    busy_until_ = std::max(busy_until_, scheduler_.get_time()) + duration;
    return get_queue_delay();
  }

  const Scheduler& scheduler_;
  int64_t bytes_per_second_;
  Timestamp busy_until_ = 0;
  uint64_t transferred_size_ = 0;
};

}  // namespace callcap

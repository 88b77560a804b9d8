#pragma once

#include <deque>

#include "base/time.h"

namespace callcap {

// The largest value in a sliding window that ends at the latest add_value.
class RecentMaximum {
 public:
  explicit RecentMaximum(Duration window) : window_(window) {}

  // `now` never decreases.
  void add_value(Timestamp now, int64_t value) {
    while (!candidates_.empty() && candidates_.back().second <= value) candidates_.pop_back();
    candidates_.emplace_back(now, value);
    while (candidates_.front().first < now - window_) candidates_.pop_front();
  }
  // Returns 0 before the first value.
  int64_t get_maximum() const { return candidates_.empty() ? 0 : candidates_.front().second; }

 private:
  Duration window_;
  std::deque<std::pair<Timestamp, int64_t>> candidates_;  // With decreasing values.
};

}  // namespace callcap

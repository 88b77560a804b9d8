#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "capture/bpf/abi.h"

namespace callcap {

// Decides whether a missing interface is a loss. It is if the interface was in use, because its traffic may
// now take one that is not captured. Times are on CLOCK_MONOTONIC.
class InterfaceUsage {
 public:
  // The interface has, or may have, carried a packet at `time_ns`.
  void record_traffic(size_t index, uint64_t time_ns) {
    traffic_times_ns_[index] = std::max(traffic_times_ns_[index], time_ns);
  }
  void record_traffic_everywhere(uint64_t now_ns) { traffic_times_ns_.fill(now_ns); }
  uint64_t get_traffic_time_ns(size_t index) const { return traffic_times_ns_[index]; }

  void record_presence(size_t index, bool is_present, uint64_t now_ns) {
    if (is_present || removal_times_ns_[index] == 0) removal_times_ns_[index] = is_present ? 0 : now_ns;
  }
  bool is_missing_and_used(size_t index) const {
    return removal_times_ns_[index] != 0 && traffic_times_ns_[index] != 0 &&
           removal_times_ns_[index] <= traffic_times_ns_[index] + kUnusedDurationNs;
  }

 private:
  // An interface that carried no packet for this long before its removal is unused.
  static constexpr uint64_t kUnusedDurationNs = 600'000'000'000;

  std::array<uint64_t, hook::kMaxInterfaceCount> traffic_times_ns_{};
  std::array<uint64_t, hook::kMaxInterfaceCount> removal_times_ns_{};  // 0 while the interface exists.
};

}  // namespace callcap

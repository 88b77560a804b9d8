#pragma once

#include <algorithm>

#include "base/time.h"

// The selection of the ICMP errors whose times a stream records.
namespace callcap {

// Sufficient for continuous errors during a month.
inline constexpr size_t kMaxIcmpTimeCount = 128;

// Returns the least distance from the recorded `time` to the next one, which grows with the time since the
// first.
inline Duration get_icmp_sampling_interval(Timestamp first_time, Timestamp time) {
  return std::max(kSecond, (time - first_time) / 8);
}

}  // namespace callcap

#pragma once

#include "base/time.h"

// The constants of StreamRecord::Windows.
namespace callcap {

inline constexpr Duration kQualityWindowDuration = 5 * kSecond;
inline constexpr Duration kMinStallDuration = 200 * kMillisecond;
inline constexpr Duration kMinWindowJitter = 20 * kMillisecond;
inline constexpr size_t kMaxWindowCount = 128;  // A record keeps the worst.

inline Timestamp get_window_start(Timestamp time) { return time - time % kQualityWindowDuration; }

}  // namespace callcap

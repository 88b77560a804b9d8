#pragma once

#include <cstddef>

#include "base/time.h"

// docs/correlation.md states what happens beyond each limit.
namespace callcap::signaling {

inline constexpr size_t kMaxMgcpEndpointCount = 500'000;
inline constexpr size_t kMaxControlTransactionCount = 500'000;

// Per leg.
inline constexpr size_t kMaxAttemptCount = 128;
inline constexpr size_t kMaxDialogCount = 128;
inline constexpr size_t kMaxChildCount = 1024;
inline constexpr size_t kMaxBindingCount = 256;
inline constexpr size_t kMaxLinkKeyCount = 64;
inline constexpr size_t kMaxHoldCount = 64;
inline constexpr size_t kMaxPreviousCallCount = 16;
inline constexpr size_t kMaxPreviousCallKeyCount = 512;
inline constexpr size_t kMaxCallIdSize = 1024;
inline constexpr size_t kMaxNameSize = 128;

// Exceeds the clock error between nodes.
inline constexpr Duration kOrderingMargin = 100 * kMillisecond;
// 64 * T1 in RFC 3261.
inline constexpr Duration kTransactionTimeout = 32 * kSecond;
// A leg is removed this long after its last packet.
inline constexpr Duration kEndedLegTimeout = 40 * kSecond;
inline constexpr Duration kUnansweredLegTimeout = 30 * kMinute;
inline constexpr Duration kAnsweredLegTimeout = 4 * kHour;

}  // namespace callcap::signaling

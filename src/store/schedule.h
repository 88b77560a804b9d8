#pragma once

#include <algorithm>

#include "base/time.h"

// The times on which senders, writers, holders and auditors must agree.
namespace callcap {

// These five are relative to the end of a slice.
// A sender waits until this time for the other nodes of its calls to cut the slice.
inline constexpr Duration kPlanDeadline = 2900 * kMillisecond;
// Senders spread a slice's fragments until this time.
inline constexpr Duration kFragmentSendDeadline = 3200 * kMillisecond;
// A store node encodes the slice at this time if no fragment appears to be missing,
inline constexpr Duration kSliceEncodeDelay = 3500 * kMillisecond;
// and otherwise at this time.
inline constexpr Duration kMaxSliceEncodeDelay = 4400 * kMillisecond;
// Senders repeat unacknowledged fragments to their second choice, where they meet again.
inline constexpr Duration kFragmentFailoverDelay = 7500 * kMillisecond;

// An auditor recovers an open segment this long after its write deadline. Exceeds any cluster clock error.
inline constexpr Duration kSegmentRecoveryDelay = 10 * kSecond;

// How long a writer starts stripes in one segment.
inline Duration get_segment_duration(Duration retention) {
  return std::clamp(retention / 8, 10 * kSecond, 10 * kMinute);
}

// An audit sends one request to each holder, up to every store node, so the interval keeps the request rate
// constant.
inline Duration get_audit_interval(Duration retention, int node_count) {
  return std::max(std::clamp(retention / 16, 5 * kSecond, 20 * kSecond), node_count * kSecond / 2);
}

// How long a holder may be unreachable, as during a reboot, before its chunks are rebuilt elsewhere.
inline Duration get_repair_delay(Duration retention) { return get_segment_duration(retention) / 2; }

}  // namespace callcap

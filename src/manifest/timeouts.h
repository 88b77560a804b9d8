#pragma once

#include "base/time.h"

namespace callcap {

// The coverage of a running node ends at most this long before the present.
inline constexpr Duration kMaxPublishLag = 15 * kSecond;
// Retransmissions can trail the end of a call by this long: 64 * T1 + T4 (RFC 3261).
inline constexpr Duration kTailDuration = 37 * kSecond;
// This long after its end, a call is sealed without the coverage that is still missing.
inline constexpr Duration kSealTimeout = 55 * kSecond;
// An answered call that is not on hold ends at its last media packet after this much captured silence.
inline constexpr Duration kMediaTimeout = 30 * kSecond;
// Media normally stops within this time after the signaling that ends a call.
inline constexpr Duration kMediaTrailDuration = 5 * kSecond;
// An unanswered call ends this long after its last activity.
inline constexpr Duration kRingingTimeout = 5 * kMinute;
// A held or direct-media call ends this long after its last activity. It also bounds the gaps of a call that
// a capture file cuts off.
inline constexpr Duration kInactivityTimeout = 4 * kHour;

}  // namespace callcap

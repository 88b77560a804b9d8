#pragma once

#include "base/time.h"

namespace callcap {

// Retransmissions can trail the end of a call by this long: 64 * T1 + T4 (RFC 3261).
inline constexpr Duration kTailDuration = 37 * kSecond;
// An early seal needs this much captured time without a packet of the call.
inline constexpr Duration kCleanEndSilence = 2 * kSecond;
// An unanswered call ends this long after its last activity.
inline constexpr Duration kRingingTimeout = 5 * kMinute;
// A held or direct-media call ends this long after its last activity. It also bounds the gaps of a call that
// a capture file cuts off.
inline constexpr Duration kInactivityTimeout = 4 * kHour;

}  // namespace callcap

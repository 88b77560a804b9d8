#pragma once

#include "records/timeouts.h"

namespace callcap {

// The coverage of a running node ends at most this long before the present.
inline constexpr Duration kMaxPublishLag = 15 * kSecond;
// This long after its end, a call is sealed without the coverage that is still missing.
inline constexpr Duration kSealTimeout = 55 * kSecond;
// An answered call that is not on hold ends at its last media packet after this much captured silence.
inline constexpr Duration kMediaTimeout = 30 * kSecond;
// Media normally stops within this time after the signaling that ends a call.
inline constexpr Duration kMediaTrailDuration = 5 * kSecond;

}  // namespace callcap

#pragma once

#include "base/time.h"

namespace callcap {

// For this long, a sniffer keeps what it could not deliver to another one, and the packets and evidence that
// await another one's message. Each of those tables also has a bound on its size.
inline constexpr Duration kMaxPartitionDuration = 4 * kHour;

}  // namespace callcap

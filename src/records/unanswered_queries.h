#pragma once

#include "base/time.h"

namespace callcap {

// The reason of a Loss whose `address_owner` is its own node, so that it is no loss of capture. The node was
// isolated, and had packets whose call only another node can know.
inline constexpr char kUnansweredQueryReason[] = "unanswered_query";
// These packets precede the range of that Loss by up to this time.
inline constexpr Duration kMaxUnansweredPacketAge = 45 * kSecond;

}  // namespace callcap

#pragma once

#include "base/time.h"

// A node asks others for the call of its HEP reports and TURN data. These are the reasons of a Loss whose
// `address_owner` is its own node, so that it is no loss of capture.
namespace callcap {

// No node has named the call. The sniffer publishes it unless all its queries were delivered.
inline constexpr char kUnansweredQueryReason[] = "unanswered_query";
// The packets precede the range of that Loss by up to this time.
inline constexpr Duration kMaxUnansweredPacketAge = 45 * kSecond;
// Another node has named the call. It is never published, and only sets Coverage.traffic.
inline constexpr char kAnsweredQueryReason[] = "answered_query";

}  // namespace callcap

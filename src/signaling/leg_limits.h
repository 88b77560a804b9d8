#pragma once

#include <cstddef>

#include "dialog/limits.h"

// docs/design/correlation.md states what happens beyond each limit.
namespace callcap::signaling {

using dialog::kMaxAttemptCount;
using dialog::kMaxDialogCount;
using dialog::kTransactionTimeout;

inline constexpr size_t kMaxMgcpEndpointCount = 500'000;
inline constexpr size_t kMaxControlTransactionCount = 500'000;

// Per leg.
inline constexpr size_t kMaxChildCount = 1024;
inline constexpr size_t kMaxUnprovedChildCount = 16;
inline constexpr size_t kMaxBindingCount = 256;
inline constexpr size_t kMaxDerivedBindingCount = 2 * kMaxBindingCount;  // For the addresses of both parties.
inline constexpr size_t kMaxLinkKeyCount = 64;
inline constexpr size_t kMaxAliasCount = 256;
inline constexpr size_t kMaxOtherNumberCount = kMaxAttemptCount;
inline constexpr size_t kMaxSdpMessageCount = 8;
inline constexpr size_t kMaxMessageKeyCount = 256;
inline constexpr size_t kMaxIdentifierCount = 32;  // Of callee tags, and of transaction keys.
inline constexpr size_t kMaxPreviousCallCount = 16;
// Beyond kMaxPreviousCallCount, a call is kept only while its retransmissions can arrive.
inline constexpr size_t kMaxRecentCallCount = 1024;
inline constexpr size_t kMaxPreviousCallKeyCount = 512;
inline constexpr size_t kMaxCallIdSize = 1024;
inline constexpr size_t kMaxNameSize = 128;

// Exceeds the clock error between nodes.
inline constexpr Duration kOrderingMargin = 100 * kMillisecond;
// SIP carries a relay's address this soon after the relay allocated it.
inline constexpr Duration kRelayReplyWindow = 2 * kSecond;
// A B2BUA forwards a message within this time.
inline constexpr Duration kForwardingWindow = 500 * kMillisecond;
// No retransmission of an INVITE arrives this long after its first copy.
inline constexpr Duration kRetransmissionWindow = 40 * kSecond;
// From the first INVITE of a call to its last attempt.
inline constexpr Duration kMaxRingingTime = 5 * kMinute;
// A leg is removed this long after its last packet.
inline constexpr Duration kEndedLegTimeout = 40 * kSecond;
inline constexpr Duration kUnansweredLegTimeout = 30 * kMinute;
inline constexpr Duration kAnsweredLegTimeout = 4 * kHour;
// Applies while the leg table is half used. The index has sealed the call by then.
inline constexpr Duration kMinUnansweredLegTimeout = 6 * kMinute;
// For an answered leg whose dialog bypasses this node, before new calls would be shed.
inline constexpr Duration kMinBypassedLegTimeout = kMinute;

}  // namespace callcap::signaling

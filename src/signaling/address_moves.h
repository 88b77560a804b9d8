#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Covers the time from a request to its immediate response, and the nodes' different knowledge of a move.
inline constexpr Duration kAddressMoveMargin = 2 * kSecond;

// Expects every present and former owner of a shared or released `address`, which `leg` uses until `end`. A
// node can be a standby only if another one had registered the address at the start of the call, and no
// registration has changed since.
void expect_owners(TrackerState& state, Leg& leg, const IpAddress& address, Timestamp end);
// Calls expect_owners for each binding that this node has derived for `leg`.
void expect_media_owners(TrackerState& state, Leg& leg);

// Reports a loss for a relay's reply from `address` whose command may have reached another owner.
void report_unmatched_reply(TrackerState& state, const IpAddress& address);
// Gives `leg` a gap on the other owners of `address`, of which one may have answered the command at `time`.
void report_missing_reply(TrackerState& state, const LegId& leg, const IpAddress& address, Timestamp time);

// Updates the bindings and expected nodes of the legs that use a media address in `change`.
void apply_address_changes(TrackerState& state, const TopologyChange& change);

}  // namespace callcap::signaling

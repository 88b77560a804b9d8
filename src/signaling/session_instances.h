#pragma once

#include "protocol/relay_control.h"
#include "signaling/tracker_state.h"

// Separates the relay sessions and bindings of consecutive calls with one Call-ID and From tag. Each function
// returns the leg of its input. If that is a new leg, `leg` is invalid.
namespace callcap::signaling {

Leg& select_call_of_command(TrackerState& state, Leg& leg, const RelayMessage& command, const Hop& hop);
// For an item in which `sender` reports a call that began at `call_start`.
Leg& select_call_of_peer_item(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start);

}  // namespace callcap::signaling

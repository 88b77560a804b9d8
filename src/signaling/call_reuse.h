#pragma once

#include "protocol/relay_control.h"
#include "signaling/tracker_state.h"

// Decides whether an input continues the call of a leg, or starts another call with the same Call-ID and From
// tag. Each function returns the leg of the input. If that is a new leg, `leg` is invalid.
namespace callcap::signaling {

Leg& select_call_of_message(TrackerState& state, Leg& leg, const SipMessage& message, const Hop& hop);
// For a relay offer without a callee tag.
Leg& select_call_of_offer(TrackerState& state, Leg& leg);
// True if `command` fits no call of `leg`, because the capture lacks the start of its own.
bool is_of_unseen_call(const TrackerState& state, const Leg& leg, const RelayMessage& command);
// For an item in which `sender` reports a call that began at `call_start`.
Leg& select_call_of_peer_item(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start);

}  // namespace callcap::signaling

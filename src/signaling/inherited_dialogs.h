#pragma once

#include "signaling/sip_event.h"

// A call can still be in progress when the next instance with its LegId starts. That instance inherits the
// negotiations of its open dialogs, whose bindings stay those of the earlier call.
namespace callcap::signaling {

// Ends the media of `leg`, except that of its open dialogs. Returns the bindings for its next instance.
LegBindings take_inherited_bindings(TrackerState& state, Leg& leg);
// Makes the open bindings of `leg`, which has no SIP, those of a previous call, if they precede `call_start`.
void inherit_peer_bindings(TrackerState& state, Leg& leg, Timestamp call_start);

// Removes the inherited negotiations if `event` has their tag or a media address of theirs, and returns true.
bool end_replaced_media(Leg& leg, const SipEvent& event);

// Applies a `message` of `previous`, which is one of the previous calls of `leg`. Returns true if it shows
// that both are one call. Its dialogs are then those of `leg`, to which `message` has yet to be applied.
bool continue_previous_call(TrackerState& state, Leg& leg, PreviousCall& previous, const SipMessage& message,
                            const Hop& hop);

}  // namespace callcap::signaling

#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Returns the leg of `message`, which has the Call-ID and From tag of `leg`. If it starts another instance,
// `leg` is invalid.
Leg& select_call_of_message(TrackerState& state, Leg& leg, const SipMessage& message, const Hop& hop);

}  // namespace callcap::signaling

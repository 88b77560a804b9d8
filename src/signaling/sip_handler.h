#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Applies `message` to its leg. Returns the leg, or null if the message belongs to no call.
Leg* handle_sip_message(TrackerState& state, const SipMessage& message, const Hop& hop, bool is_complete);

}  // namespace callcap::signaling

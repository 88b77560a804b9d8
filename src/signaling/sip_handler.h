#pragma once

#include "protocol/message_sink.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Applies `message` to its leg.
MessageOwner handle_sip_message(TrackerState& state, const SipMessage& message, const Hop& hop,
                                bool is_complete);

}  // namespace callcap::signaling

#pragma once

#include "signaling/sip_event.h"

// A capture can lack packets without reporting a loss, as on an oversubscribed mirror port. A response
// implies its request, and a message inside a dialog the final response to its INVITE. Either can have had
// SDP.
namespace callcap::signaling {

// Updates Leg::missing_message_keys and the leg's gap for them. `leg` does not yet reflect `event`.
void detect_missing_messages(TrackerState& state, Leg& leg, const SipEvent& event);

// True if a message on the hop of `event` has shown that the final response to its last attempt is missing.
bool lacks_final_response(const Leg& leg, const SipEvent& event);

}  // namespace callcap::signaling

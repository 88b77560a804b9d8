#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Updates Leg::subscription_end for `message` of `leg`. The subscription that a REFER creates keeps its
// dialog alive after a BYE (RFC 5057).
void update_refer_subscription(TrackerState& state, Leg& leg, const SipMessage& message);

}  // namespace callcap::signaling

#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Adds the User-Agent or Server header of `message`, and those of --indexed-header, to `leg`.
void record_search_headers(TrackerState& state, Leg& leg, const SipMessage& message);

}  // namespace callcap::signaling

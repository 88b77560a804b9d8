#pragma once

#include "protocol/sip.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Returns `message` with the tags that its dialog has on this node, where a user agent deviates from them.
// The result may point into the leg of that dialog.
SipMessage normalize_dialog_tags(TrackerState& state, SipMessage message);

}  // namespace callcap::signaling

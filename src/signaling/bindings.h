#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Starts and ends bindings, here and on the owners of their addresses, so that they match the leg's
// negotiations.
// `hep` describes the message that caused the change. Its delay moves the start of new bindings back, but
// not the end of others, because it may be a clock error of the HEP sender.
void update_bindings(TrackerState& state, Leg& leg, const HepOrigin& hep = {});

// Opens a gap if `description` may lack a media address of its SDP.
void check_description(TrackerState& state, Leg& leg, const SessionDescription& description);

// `media` is what a node announces as its own. Opens a gap if no node would capture it, as behind a NAT whose
// public address is not configured.
void check_announced_media(TrackerState& state, Leg& leg, const SdpMedia& media);

}  // namespace callcap::signaling

#pragma once

#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Starts and ends bindings, here and on the owners of their addresses, so that they match the leg's
// negotiations.
void update_bindings(TrackerState& state, Leg& leg);

// Applies the start or end of a binding in `item`.
void apply_peer_binding(TrackerState& state, Leg& leg, const std::string& sender,
                        const pb::SignalingItem& item);

// `media` is what a node announces as its own. Opens a gap if no node would capture it, as behind a NAT whose
// public address is not configured.
void check_announced_media(TrackerState& state, Leg& leg, const SdpMedia& media);

// Ends the leg's bindings on this node only. Other nodes keep theirs while they see media.
void abandon_bindings(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

#pragma once

#include "signaling/sip_event.h"

// Links two legs whose media one host connects.
namespace callcap::signaling {

// Handles a message with SDP after it is applied to the dialogs of `leg`.
void link_direct_media(TrackerState& state, Leg& leg, const SipEvent& event);
// See Tracker::add_media_bridge.
void link_by_media_bridge(TrackerState& state, const MediaBridge& bridge);
// Makes the link that Leg::partner_rule defers, once both legs have ended without another partner.
void link_ended_partners(TrackerState& state, Leg& child);

}  // namespace callcap::signaling

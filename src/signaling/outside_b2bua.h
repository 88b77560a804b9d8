#pragma once

#include "proto/signaling.pb.h"
#include "signaling/link_keys.h"

// A B2BUA without a sniffer can return a call to any node, in a leg that names the Call-ID of its parent.
namespace callcap::signaling {

inline constexpr std::string_view kUnprovedReturnMessage =
    "a leg from outside the cluster names a Call-ID, but its numbers do not prove which call is its parent";

// Handles the first INVITE of `leg`. Asks the nodes with a named Call-ID if this one does not have the
// parent.
void link_returned_leg(TrackerState& state, Leg& leg, const SipEvent& event, const InviteKeys& keys);

// Keeps an ended, proxied `leg` findable for a returned leg that is read late.
void keep_for_returned_legs(TrackerState& state, Leg& leg);

// Handles an item with a `returned_invite`.
void link_remote_returned_leg(TrackerState& state, NodeId sender, const pb::SignalingItem& item);

}  // namespace callcap::signaling

#pragma once

#include "proto/signaling.pb.h"
#include "signaling/sip_event.h"

// The rules of docs/design/correlation.md that join legs into calls.
namespace callcap::signaling {

// Does nothing if `child` has a parent or both legs are in one call.
void link_legs(TrackerState& state, Leg& child, Leg& parent, std::string_view evidence);
// As link_legs, for a `leg` that continues `parent` on the same host.
void link_to_parent(TrackerState& state, Leg& leg, Leg& parent, const LinkKey& key);

// Handles an initial INVITE before it is added to the attempts of `leg`.
void link_by_invite(TrackerState& state, Leg& leg, const SipEvent& event);
// Handles a new binding on this node before it is added to `leg`.
void add_answer_binding(TrackerState& state, Leg& leg, const Binding& binding);
// Call it at the timer of `leg`, which add_answer_binding schedules.
void link_by_bindings(TrackerState& state, Leg& leg);
// Handles an item with a `replacing_leg`, which it links if this node knows the replaced dialog.
void link_replacing_leg(TrackerState& state, NodeId sender, const pb::SignalingItem& item);
// Links `leg` and its Leg::unproved_children if evidence has arrived that selects one of their candidates.
void retry_links(TrackerState& state, Leg& leg);
// Handles any message after it is applied to the dialogs of `leg`.
void link_by_dialog(TrackerState& state, Leg& leg, const SipEvent& event);
// Notes that the control session of `leg` has allocated the addresses in `media`.
void add_relay_addresses(TrackerState& state, Leg& leg, const std::vector<SdpMedia>& media);
// Notes that the relay may give the addresses of `leg` to other calls.
void release_relay_addresses(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

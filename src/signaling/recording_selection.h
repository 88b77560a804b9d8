#pragma once

#include "proto/signaling.pb.h"
#include "signaling/rtp_digit.h"
#include "signaling/sip_event.h"
#include "signaling/tracker_state.h"

// The selectors of a call, and their propagation between its legs and nodes. Without a rule there are none.
namespace callcap::signaling {

// `leg` has its numbers and its parent from `event`.
void select_by_message(TrackerState& state, Leg& leg, const SipEvent& event);
void select_by_digit(TrackerState& state, Leg& leg, const RtpDigit& digit);
// Call it after every change of `leg`.
void update_call_members(TrackerState& state, Leg& leg);
// For an offer or answer command. `tag_hash` is that of the callee's tag, or 0.
void select_by_relay_command(TrackerState& state, Leg& leg, const Hop& hop, uint64_t tag_hash);
// For a `node` that a header of a message names as a hop beyond a host outside the cluster.
void select_by_indirect_hop(TrackerState& state, Leg& leg, NodeId node, uint64_t tag_hash);
// Gives two linked legs the selectors of both.
void share_selection(TrackerState& state, Leg& child, Leg& parent);
// For legs that have common audio, but no link.
void copy_selectors(TrackerState& state, const Leg& source, Leg& target);

void write_selection(const Leg& leg, pb::SignalingItem& item);
// Returns true if `item` has all that this node knows.
bool apply_peer_selection(TrackerState& state, Leg& leg, NodeId sender, const pb::SignalingItem& item);
// For an item with SignalingItem.member_legs.
void apply_member_item(TrackerState& state, const pb::SignalingItem& item);

}  // namespace callcap::signaling

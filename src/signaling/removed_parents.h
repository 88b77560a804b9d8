#pragma once

#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

// A partition can delay another node's question about a parent until this node has removed that leg. Only the
// index then learns the link.
namespace callcap::signaling {

void remember_removed_leg(TrackerState& state, const Leg& leg);

// `item` has a `returned_invite` that matches no leg in the table.
void link_to_removed_parent(TrackerState& state, const pb::SignalingItem& item);

}  // namespace callcap::signaling

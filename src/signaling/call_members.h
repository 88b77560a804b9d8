#pragma once

#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

// The nodes that can add a selector or a command to a call, so that its other nodes wait for their
// watermarks. There are none without a rule.
namespace callcap::signaling {

// Returns true if `members` has changed.
bool merge_member(std::vector<CallMember>& members, const CallMember& member);
// Returns the entries that `leg` has to add to RecordingSelection::members, or to change.
std::vector<CallMember> list_member_changes(TrackerState& state, Leg& leg);
// True if a rule with commands may select the call.
bool may_be_pausable(const TrackerState& state, const RecordingSelection& selection);

void write_member(const CallMember& member, pb::SignalingItem::Member& message);
CallMember read_member(const pb::SignalingItem::Member& message);

}  // namespace callcap::signaling

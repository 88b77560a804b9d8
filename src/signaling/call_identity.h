#pragma once

#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

// The root and the admission of a call, and their propagation between its legs and nodes.
namespace callcap::signaling {

// Returns an item that states the identity of `leg`.
pb::SignalingItem make_peer_item(const TrackerState& state, const Leg& leg);
void send_peer_item(TrackerState& state, NodeId destination, const pb::SignalingItem& item,
                    bool has_watermarks = false, Timestamp send_time = 0);
// Sends `item`, which has no leg, to all other nodes.
void broadcast_peer_item(TrackerState& state, pb::SignalingItem item);
// Tells a node that sees only the TLS records of `hop` that this node has HEP copies of them.
void report_hep_copy(TrackerState& state, const Hop& hop, bool is_initial_invite);

// Adds `node` to the nodes that get every change of the leg's identity. Unless `is_informed`, it gets the
// present identity too.
LegPeer& add_leg_peer(TrackerState& state, Leg& leg, NodeId node, bool is_informed = false);
// Tells the other nodes of `hop` that they may know `leg` by the tag of its other party.
void send_reversed_leg(TrackerState& state, const Leg& leg, const Hop& hop, const LegId& reversed_id);
void apply_peer_identity(TrackerState& state, Leg& leg, NodeId sender, const pb::SignalingItem& item);

// True if the root in `ancestry` is a dialog of `leg` under the callee's tag, and was linked before `time`.
bool is_earlier_alias(const TrackerState& state, const Leg& leg, const Ancestry& ancestry, Timestamp time);
// Makes `leg` the root of a new call, whose admission is undecided.
void reset_identity(TrackerState& state, Leg& leg, Timestamp call_start);
// Makes `child` part of the call of `parent`.
void inherit_identity(TrackerState& state, Leg& child, Leg& parent);
// Calls `change_leg` with `first`, and with the linked legs of each leg for which it returns true. The peers
// of these legs get an item, except `source`.
void announce_to_call(TrackerState& state, Leg& first, NodeId source,
                      const std::function<bool(Leg&)>& change_leg);
// Notes that the call of `first` has media. Once per hour of the call, that reaches its other legs and every
// peer except `source`, so that a node without media does not forget the call.
void record_media_activity(TrackerState& state, Leg& first, NodeId source);
// Tells the call's other legs and nodes if the media of `leg` on this node has stopped or still runs. A node
// without media could not otherwise stop counting a call that has no BYE. Such a node takes overdue reports
// for a stop.
void report_media_state(TrackerState& state, Leg& leg);
void apply_media_state(TrackerState& state, Leg& first, const pb::SignalingItem::MediaState& media,
                       NodeId source);

// If the call of `leg` starts after this node's time, postpones its admission until then and returns true.
// The call would otherwise count together with calls that ended before it. An overloaded node does not wait.
bool defer_admission(TrackerState& state, Leg& leg);
// Admits or sheds `leg`, unless that is already decided.
void decide_admission(TrackerState& state, Leg& leg);
// Sheds `leg`, whose packets cannot be separated from those of another call with its LegId.
void shed_reused_leg(TrackerState& state, Leg& leg);
// Counts `leg` toward the call limit while it causes load.
void update_leg_count(TrackerState& state, Leg& leg);
// Call it whenever TrackerState::now has advanced from `previous_time`.
void recount_legs_after_loss(TrackerState& state, Timestamp previous_time);

}  // namespace callcap::signaling

#pragma once

#include "proto/signaling.pb.h"
#include "signaling/tracker_state.h"

// Delivers the bindings that this node derived to every owner of their address, and holds those that it is
// given. See docs/design/addresses.md.
namespace callcap::signaling {

// Returns the nodes that may carry packets of `address` in `range`, allowing for the time to notice a change.
Topology::Owners list_possible_owners(const TrackerState& state, const IpAddress& address, TimeRange range);

// Gives `derived` to each owner that lacks it. Opens a gap if its address has moved to an unknown node.
void deliver_binding(TrackerState& state, Leg& leg, DerivedBinding& derived);
// If this node has released the address of the received `binding`, expects its other owners to confirm the
// binding. The sender may be unable to learn of them.
void expect_successors(TrackerState& state, Leg& leg, const Binding& binding);
// A relay can send to the offerer from a port that no SDP has announced. If its control is not visible, this
// gives it the offers that this node received for the call of `leg`.
void deliver_offers_to_relays(TrackerState& state, Leg& leg);
// Ends `derived` on its owners, and retains it in Leg::ended_bindings for an owner that is learned later.
void end_binding(TrackerState& state, Leg& leg, DerivedBinding derived);
// Returns the time at which `ended` leaves Leg::ended_bindings.
Timestamp get_retention_end(const TrackerState& state, const Leg& leg, const DerivedBinding& ended);
// Like deliver_binding for Leg::ended_bindings, of which it removes the expired ones.
void deliver_ended_bindings(TrackerState& state, Leg& leg);

// Applies the start or end of a binding in `item`.
void apply_peer_binding(TrackerState& state, Leg& leg, const std::string& sender,
                        const pb::SignalingItem& item);

// If this node missed the setup of `leg` and has seen its BYE, ends the bindings whose senders cannot see it.
void end_bypassed_bindings(TrackerState& state, Leg& leg);

// Ends the leg's bindings on this node only. Other nodes keep theirs while they see media.
void abandon_bindings(TrackerState& state, Leg& leg);

// Adds a leg that was read from an archive to the tables that are derived from bindings.
void index_restored_bindings(TrackerState& state, const Leg& leg);

}  // namespace callcap::signaling

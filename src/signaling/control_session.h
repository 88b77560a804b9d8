#pragma once

#include "signaling/tracker_state.h"

// What relay control and MGCP have in common. `hop` is that of the command.
namespace callcap::signaling {

// Handles a relay offer without a callee tag. Returns its leg, which may replace `leg`.
Leg& start_control_session(TrackerState& state, Leg& leg);
// Makes the latest session of `leg` a new call, if `sender` is its controller and reports a `call_start`
// after the previous session's.
void separate_control_session(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start);

// Notes a command for `leg`.
void add_control_command(TrackerState& state, Leg& leg, const Hop& hop, std::string_view call_id);

// Returns the control negotiation with `origin` and `tag_hash`, which it creates if necessary, or null beyond
// the limit.
Negotiation* open_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, uint64_t origin,
                                      uint64_t tag_hash);

// Commits `leg`. Without SIP, its answer and end follow from its negotiations.
// `has_new_media` may be false if those are unchanged.
void commit_control_leg(TrackerState& state, Leg& leg, bool has_new_media = true);

}  // namespace callcap::signaling

#pragma once

#include "signaling/tracker_state.h"

// What relay control and MGCP have in common. `hop` is that of the command.
namespace callcap::signaling {

// Notes a command for `leg`.
void add_control_command(TrackerState& state, Leg& leg, const Hop& hop, std::string_view call_id);

// Returns the control negotiation with `origin` and `tag_hash`, which it creates if necessary, or null beyond
// the limit.
Negotiation* open_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, uint64_t origin,
                                      uint64_t tag_hash);

// Commits `leg`. Without SIP, its answer and end follow from its negotiations.
void commit_control_leg(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

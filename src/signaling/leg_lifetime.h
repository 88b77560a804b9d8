#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Brings the link keys, call count and timer of `leg` up to date after a change.
void commit_leg(TrackerState& state, Leg& leg);

// Decides the admission of `leg` and publishes what is delayed.
void flush_leg(TrackerState& state, Leg& leg);

// True if this node knows `leg` without its SIP, and it ended before a call with its id began at
// `call_start`.
bool is_superseded(const Leg& leg, Timestamp call_start);

// Replaces `leg`, which becomes invalid, with an empty one for another call that has the same id.
Leg& restart_leg(TrackerState& state, Leg& leg);

// Handles the timers that expired by `time`, each at its own time.
void run_leg_timers(TrackerState& state, Timestamp time);

}  // namespace callcap::signaling

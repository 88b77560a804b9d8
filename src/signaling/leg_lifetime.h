#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Brings the link keys, call count and timer of `leg` up to date after a change.
void commit_leg(TrackerState& state, Leg& leg);

// Decides the admission of `leg` and publishes what is delayed.
void flush_leg(TrackerState& state, Leg& leg);

// Publishes and erases `leg`. Other nodes keep its bindings unless it `has_ended`.
void remove_leg(TrackerState& state, Leg& leg, bool has_ended);

// Removes the oldest shed legs while the table is nearly full. Call it before each input.
void evict_shed_legs(TrackerState& state);

// Handles the timers that expired by `time`, each at its own time.
void run_leg_timers(TrackerState& state, Timestamp time);

}  // namespace callcap::signaling

#pragma once

#include "signaling/tracker_state.h"

// The HEP copy of an initial INVITE can follow the relay commands, children and plain hops of its call, which
// then have gone to an earlier call with its Call-ID.
namespace callcap::signaling {

// A copy of a message of `leg` can have been sent as early as `earliest_time`.
void mark_late_copy(TrackerState& state, Leg& leg, Timestamp earliest_time);

// The INVITE in the copy on `hop` has caused a message that was captured at `effect_time`. That can show a
// delay which a fast clock hides.
void check_copy_against_effect(TrackerState& state, Leg& leg, const Hop& hop, Timestamp effect_time);

// Call it before the copy `invite` is handled. Returns true if a Via branch shows the call that forwarded it,
// or that it forwards. It then belongs to that call.
bool join_forwarded_invite(TrackerState& state, const SipMessage& invite, Hop& hop);

SetupTime find_last_setup(const TrackerState& state, const Leg& leg);

// Call it if the copy of a received INVITE has begun the SIP of `leg`. It sheds `leg` and each other call
// with its Call-ID that has taken a setup since that INVITE was sent.
void shed_overlapping_calls(TrackerState& state, Leg& leg, const Hop& hop);

}  // namespace callcap::signaling

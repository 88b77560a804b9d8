#pragma once

#include "signaling/sip_event.h"

// The attempts, dialogs, holds and end of a leg.
namespace callcap::signaling {

// See Attempt::transaction.
uint64_t get_transaction(const TrackerState& state, const SipMessage& message);

// True if `message` starts another call with the Call-ID and From tag of `leg`.
bool starts_new_call(const TrackerState& state, const Leg& leg, const SipMessage& message);

void update_dialogs(TrackerState& state, Leg& leg, const SipEvent& event);

// Ends the attempts that timed out.
void expire_attempts(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

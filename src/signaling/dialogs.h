#pragma once

#include "signaling/sip_event.h"

// The attempts, dialogs, holds and end of a leg.
namespace callcap::signaling {

// Returns the Negotiation::origin of the dialogs that `attempt` starts.
uint64_t get_origin(const Attempt& attempt);
// See Attempt::transaction.
uint64_t get_transaction(const TrackerState& state, const SipMessage& message);
// Identifies the transaction of the user agent that sent the request, and so is equal on all hops of a proxy.
uint32_t get_branch_key(const TrackerState& state, const SipMessage& message);

// Ends or resumes `leg` according to its dialogs and attempts.
void update_end(TrackerState& state, Leg& leg);
void update_dialogs(TrackerState& state, Leg& leg, const SipEvent& event);

// Ends the attempts that timed out, and reports an answer whose ACK did.
void expire_attempts(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

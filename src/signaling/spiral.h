#pragma once

#include "signaling/leg.h"
#include "signaling/sip_event.h"

// In a spiral, a dialog passes between the same two hosts several times, each with its own SDP.
namespace callcap::signaling {

// Returns the negotiation of `event` among those with the dialog and the hosts of `match`. `transaction` is a
// result of get_transaction.
Negotiation& select_spiral_pass(Leg& leg, Negotiation& match, const SipEvent& event, uint64_t transaction);

}  // namespace callcap::signaling

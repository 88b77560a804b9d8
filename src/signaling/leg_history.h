#pragma once

#include "records/dialog_history.h"
#include "signaling/sip_event.h"

// The identifiers in the messages of a leg, which distinguish it from other calls with its LegId.
namespace callcap::signaling {

// Returns an element of LegRecord.transaction_keys. `hop` is that of `message`.
uint64_t get_transaction_key(const TrackerState& state, const SipMessage& message, const Hop& hop);
// True for the messages of an INVITE transaction that can follow its missed request.
bool may_belong_to_setup(const SipMessage& message);
FirstMessage make_first_message(const TrackerState& state, const SipMessage& message, const Hop& hop,
                                bool is_from_caller);

void record_identifiers(const TrackerState& state, Leg& leg, const SipEvent& event);
// Sets the fields of `record` that is_other_call and DialogHistory need.
void publish_identifiers(const TrackerState& state, const Leg& leg, pb::LegRecord& record);

DialogHistory get_dialog_history(const TrackerState& state, const Leg& leg);
// True if a loss can have hidden the outcome of the attempts of `leg`, and `message` has none of their
// branches. This node cannot tell a retry or fork from another call then. If the two have separate records,
// the index decides by what other nodes have seen.
bool may_follow_hidden_outcome(const TrackerState& state, const Leg& leg, const SipMessage& message,
                               const Hop& hop);
// True if `message`, which is no initial INVITE, needs a new leg because the INVITE of its call was missed.
bool follows_missed_invite(const TrackerState& state, const Leg& leg, const SipMessage& message,
                           const Hop& hop);

}  // namespace callcap::signaling

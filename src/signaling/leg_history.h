#pragma once

#include "call_model/instance.h"
#include "signaling/sip_event.h"

// The identifiers in the messages of a leg, which relate it to other instances with its LegId.
namespace callcap::signaling {

// True for the messages of an INVITE transaction that can follow its missed request.
bool may_belong_to_setup(const SipMessage& message);
// Returns the time from which this node has missed no message of `leg`.
Timestamp get_loss_end(const TrackerState& state, const Leg& leg);
FirstMessage make_first_message(const TrackerState& state, const Leg& leg, const SipEvent& event);

void record_callee_tag(Leg& leg, uint64_t tag_hash);
void record_identifiers(TrackerState& state, Leg& leg, const SipEvent& event);
// Sets the fields of `record` that read_instance needs, besides its times and attempts.
void publish_identifiers(const TrackerState& state, const Leg& leg, pb::LegRecord& record);

// Compares `leg` with the instance that `message` would start.
ReuseEvidence compare_message(const TrackerState& state, const Leg& leg, const SipMessage& message,
                              const Hop& hop);

}  // namespace callcap::signaling

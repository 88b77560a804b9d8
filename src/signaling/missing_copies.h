#pragma once

#include "signaling/sip_event.h"

// Detects that HEP copies only some messages of an encrypted hop, from the messages that imply others.
namespace callcap::signaling {

void record_copy_evidence(const TrackerState& state, Leg& leg, const SipEvent& event);
// True if those keys of a CopyEvidence show that this node has forwarded `invite`, which it received.
bool has_forwarded_invite(const TrackerState& state, std::span<const uint32_t> missing_forwarded_keys,
                          const SipMessage& invite);
// The result can change to false when a late copy arrives.
bool lacks_copies(const Leg& leg);

}  // namespace callcap::signaling

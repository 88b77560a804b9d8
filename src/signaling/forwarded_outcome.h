#pragma once

#include "signaling/sip_event.h"

// Two legs that share an identifier but no number are one call, or two calls with a constant. A B2BUA
// forwards the answer and the end of one leg to the other, and a host with two calls does not.
namespace callcap::signaling {

// Updates Leg::termination. Call it before `event` is applied to the dialogs of `leg`.
void record_termination(const TrackerState& state, Leg& leg, const SipEvent& event);

// True if the later messages of `parent` and `child`, which share `key`, show that they are one call.
bool has_forwarded_outcome(const TrackerState& state, const Leg& child, const Leg& parent,
                           const LinkKey& key);
// True if the start, the answer and the end are all forwarded.
bool is_wholly_forwarded(const TrackerState& state, const Leg& child, const Leg& parent);
// True if `child` continued after the end of `parent`, which a B2BUA would have forwarded.
bool has_outlived_parent(const TrackerState& state, const Leg& child, const Leg& parent);

}  // namespace callcap::signaling

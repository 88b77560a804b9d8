#pragma once

#include "signaling/sip_event.h"

// Links legs whose INVITEs were missed or gave no link, by their later SIP messages.
namespace callcap::signaling {

// Handles any message before it is applied to the dialogs of `leg`.
void link_by_message(TrackerState& state, Leg& leg, const SipEvent& event);

// Returns the leg of a dialog in progress that has the tags, numbers and hosts of `message`, whose Call-ID is
// unknown, or null. A proxy that masks Call-IDs can omit that for its own requests.
Leg* find_masked_dialog(const TrackerState& state, const SipMessage& message, const Hop& hop);

// Returns the time from which nothing can link to `leg`.
Timestamp get_link_expiry_time(const TrackerState& state, const Leg& leg);
// Call it from that time on.
void expire_link_keys(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

#pragma once

#include "signaling/sip_event.h"

// The rules of docs/correlation.md that join legs into calls.
namespace callcap::signaling {

// Does nothing if `child` has a parent or both legs are in one call.
void link_legs(TrackerState& state, Leg& child, Leg& parent, std::string_view evidence);

// Handles an initial INVITE before it is added to the attempts of `leg`.
void link_by_invite(TrackerState& state, Leg& leg, const SipEvent& event);
// Handles the first message of a leg whose initial INVITE was missed.
void link_joined_leg(TrackerState& state, Leg& leg, const SipEvent& event);
// Handles any message after it is applied to the dialogs of `leg`.
void link_by_dialog(TrackerState& state, Leg& leg, const SipEvent& event);
// Notes that the control session of `leg` has allocated the addresses in `media`.
void add_relay_addresses(TrackerState& state, Leg& leg, const std::vector<SdpMedia>& media);

void remove_link_keys(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

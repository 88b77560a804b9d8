#pragma once

#include "signaling/rtp_digit.h"
#include "signaling/sip_event.h"
#include "signaling/tracker_state.h"

// Finds the commands of all pausable rules, in every call, because a rule can select a call later.
namespace callcap::signaling {

// Both return selectors of the kind kCommand.
std::vector<RecordingSelector> find_commands(const TrackerState& state, Leg& leg, const SipEvent& event);
std::vector<RecordingSelector> find_commands(const TrackerState& state, Leg& leg, const RtpDigit& digit);

// Calls `visitor` with the key of each header, and with that of each of its values without parameters.
void visit_header_keys(const SipMessage& message, absl::FunctionRef<void(uint64_t)> visitor);

}  // namespace callcap::signaling

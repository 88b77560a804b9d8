#pragma once

#include "signaling/sip_event.h"

// Connects the DialogState of a leg to its tracker.
namespace callcap::signaling {

inline uint64_t get_transaction(const TrackerState& state, const SipMessage& message) {
  return dialog::get_transaction(state.options.hash_key, message);
}

// Ends or resumes `leg` according to its dialogs and attempts.
void update_end(TrackerState& state, Leg& leg);
void update_dialogs(TrackerState& state, Leg& leg, const SipEvent& event);

// Ends the attempts that timed out, and reports an answer whose ACK did.
void expire_attempts(TrackerState& state, Leg& leg);

}  // namespace callcap::signaling

#pragma once

#include "signaling/sip_event.h"

namespace callcap::signaling {

// Returns `message` with the tags that its dialog has on this node, where a user agent deviates from them.
// The result may point into the leg of that dialog.
SipMessage normalize_dialog_tags(TrackerState& state, SipMessage message);

// The dialog of a message, and the party that started its transaction.
struct DialogMatch {
  Leg* leg = nullptr;
  DialogRole requester = DialogRole::kCaller;
  uint64_t tag_hash = 0;  // As in SipEvent.
};

// Finds the dialog of a message that lacks a tag, by its transaction (RFC 3261, section 17.1.3) or else by
// the callee's tag. `tagged_leg` is the result of TrackerState::find_message_leg. The result has no leg
// unless exactly one matches.
DialogMatch match_untagged_message(const TrackerState& state, const SipMessage& message, Leg* tagged_leg);

}  // namespace callcap::signaling

#include "signaling/dialog_tags.h"

#include "protocol/text.h"

namespace callcap::signaling {
namespace {

// Tags are compared without case (RFC 3261, section 7.3.1), and a LegId has the caller's spelling.
void restore_caller_tag(TrackerState& state, SipMessage& message) {
  for (const Leg* leg :
       state.legs.get_alias_index().find_legs(hash_call_id(message.call_id, state.options.hash_key))) {
    for (std::string_view* tag : {&message.from_tag, &message.to_tag}) {
      if (leg->has_sip && text::equals_ignoring_case(*tag, leg->from_tag)) *tag = leg->from_tag;
    }
  }
}

// True if `invite` repeats a rejected INVITE of `leg` with the To tag of the rejection.
bool is_retry_with_tag(const TrackerState& state, const Leg& leg, const SipMessage& invite) {
  const auto may_be_answered = [&](const Attempt& attempt) {
    return attempt.is_pending() && attempt.sequence_number < invite.sequence_number;
  };
  return leg.dialogs.empty() && std::ranges::none_of(leg.attempts, may_be_answered) &&
         std::ranges::count(leg.attempts, state.make_token_key(invite.to_tag),
                            &Attempt::rejection_tag_hash) != 0;
}

// True if `invite` is from the callee of a dialog whose caller has no tag (RFC 2543).
bool is_to_untagged_caller(const TrackerState& state, const Leg& leg, const SipMessage& invite) {
  return leg.from_tag.empty() && !invite.from_tag.empty() &&
         std::ranges::count(leg.dialogs, state.make_token_key(invite.from_tag), &Dialog::tag_hash) != 0;
}

}  // namespace

SipMessage normalize_dialog_tags(TrackerState& state, SipMessage message) {
  const Leg* leg = state.find_dialog_leg(message.call_id, message.from_tag, message.to_tag);
  if (!leg || !leg->has_sip) {
    if (!message.is_initial_invite()) restore_caller_tag(state, message);
  } else if (message.is_initial_invite()) {
    message.is_to_untagged_party = is_to_untagged_caller(state, *leg, message);
  } else if (message.is_request() && message.method == SipMethod::kInvite &&
             is_retry_with_tag(state, *leg, message)) {
    message.to_tag = {};
  }
  return message;
}

}  // namespace callcap::signaling

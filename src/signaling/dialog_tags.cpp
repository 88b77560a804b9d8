#include "signaling/dialog_tags.h"

#include "protocol/text.h"
#include "signaling/dialogs.h"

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
  return leg.get_dialogs().empty() && std::ranges::none_of(leg.get_attempts(), may_be_answered) &&
         std::ranges::count(leg.get_attempts(), state.make_token_key(invite.to_tag),
                            &Attempt::rejection_tag_hash) != 0;
}

// True if `invite` is from the callee of a dialog whose caller has no tag (RFC 2543).
bool is_to_untagged_caller(const TrackerState& state, const Leg& leg, const SipMessage& invite) {
  return leg.from_tag.empty() && !invite.from_tag.empty() &&
         std::ranges::count(leg.get_dialogs(), state.make_token_key(invite.from_tag), &Dialog::tag_hash) != 0;
}

// `message` has at most one tag.
DialogMatch match_transaction(const TrackerState& state, Leg& leg, const SipMessage& message) {
  const std::string_view tag = message.from_tag.empty() ? message.to_tag : message.from_tag;
  const uint64_t transaction = get_transaction(state, message);
  const bool may_be_caller_tag = tag.empty() || tag.substr(0, kMaxNameSize) == leg.from_tag;
  for (const DialogRequest& request : leg.get_requests()) {
    if (request.transaction == static_cast<uint32_t>(transaction) &&
        (may_be_caller_tag || state.make_token_key(tag) == request.tag_hash))
      return {&leg, request.requester, request.tag_hash};
  }
  if (!message.from_tag.empty() ||
      std::ranges::count(leg.get_attempts(), transaction, &Attempt::transaction) == 0)
    return {};
  return {&leg, DialogRole::kCaller, tag.empty() ? 0 : state.make_token_key(tag)};
}

DialogMatch match_callee_tag(const TrackerState& state, Leg& leg, const SipMessage& message) {
  const bool is_from_callee = !message.from_tag.empty();
  const std::string_view tag = is_from_callee ? message.from_tag : message.to_tag;
  if (tag.empty() || std::ranges::count(leg.get_dialogs(), state.make_token_key(tag), &Dialog::tag_hash) == 0)
    return {};
  return {&leg, is_from_callee ? DialogRole::kCallee : DialogRole::kCaller, state.make_token_key(tag)};
}

}  // namespace

DialogMatch match_untagged_message(const TrackerState& state, const SipMessage& message, Leg* tagged_leg) {
  if (message.is_initial_invite() || (!message.from_tag.empty() && !message.to_tag.empty())) return {};
  if (tagged_leg && tagged_leg->has_sip)
    return tagged_leg->get_requests().empty() ? DialogMatch{}
                                              : match_transaction(state, *tagged_leg, message);
  const std::vector<Leg*> legs =
      state.legs.get_alias_index().find_legs(hash_call_id(message.call_id, state.options.hash_key));
  for (const auto match_leg : {match_transaction, match_callee_tag}) {
    std::vector<DialogMatch> matches;
    for (Leg* leg : legs) {
      if (const DialogMatch match = match_leg(state, *leg, message); match.leg) matches.push_back(match);
    }
    if (!matches.empty()) return matches.size() == 1 ? matches[0] : DialogMatch{};
  }
  return {};
}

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

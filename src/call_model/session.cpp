#include "call_model/session.h"

#include <algorithm>

namespace callcap {

using enum Reuse;

Reuse decide_reuse(const CommandEvidence& evidence) {
  using Session = CommandEvidence::Session;
  using Dialog = CommandEvidence::Dialog;
  if (evidence.follows_private_session) return kOtherCall;
  if (evidence.command == CommandEvidence::Command::kOther || evidence.dialog == Dialog::kAwaitsOffer)
    return kSameCall;
  const bool is_open = evidence.session == Session::kOpen;
  const bool is_first_offer = evidence.command == CommandEvidence::Command::kFirstOffer;
  // A failover also ends all bindings, and an open session can get the answer of a callee that uses TLS.
  if (evidence.dialog == Dialog::kEnded || (evidence.dialog == Dialog::kEndedElsewhere &&
                                            (!is_open || (is_first_offer && evidence.follows_pause))))
    return kOtherCall;
  if (evidence.session == Session::kDeletedAfterAnswer ||
      evidence.command == CommandEvidence::Command::kRepeatedOffer)
    return evidence.lacks_session_records ? kOtherCall : kUndecided;
  if (evidence.lacks_session_records) return kSameCall;
  if (evidence.dialog == Dialog::kOpen) return evidence.follows_pause ? kUndecided : kSameCall;
  return evidence.session != Session::kNone && (evidence.follows_pause || (is_open && !is_first_offer))
             ? kUndecided
             : kSameCall;
}

Reuse decide_reuse(std::span<const Instance> call, const SessionStart& session) {
  if (call.empty()) {
    // If two linked sessions are of one call, their links join them again.
    if (session.follows_link && (session.has_link || session.repeats_tag)) return kOtherCall;
    // A command with a callee's tag can answer the offer of the previous session.
    const bool may_be_answer = session.tag_hash != 0 && !session.repeats_tag;
    return session.previous_start == 0 || may_be_answer ? kSameCall : kUndecided;
  }
  const auto has_session = [&](const Instance& instance) {
    // Routing can delay the first offer of a call.
    const Duration max_delay =
        session.previous_start == 0 && instance.end == 0 ? kForkWindow : kMaxFailoverDelay;
    // A B2BUA can open another session for a caller that stays.
    const bool is_open_b2bua = instance.answer_time != 0 && instance.has_invite &&
                               (instance.has_open_side || (instance.end == 0 && session.has_other_leg));
    return instance.last_time >= session.time - max_delay || is_open_b2bua ||
           (session.tag_hash != 0 && std::ranges::count(instance.tag_hashes, session.tag_hash) != 0);
  };
  if (std::ranges::any_of(call, has_session)) return kSameCall;
  const auto has_ended = [&](const Instance& instance) {
    return instance.end != 0 && (instance.answer_time != 0 || session.time > instance.end + kRetryWindow);
  };
  return std::ranges::all_of(call, has_ended) ? kOtherCall : kUndecided;
}

}  // namespace callcap

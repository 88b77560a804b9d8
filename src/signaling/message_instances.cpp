#include "signaling/message_instances.h"

#include "call_model/session.h"
#include "signaling/dialogs.h"
#include "signaling/leg_history.h"
#include "signaling/leg_lifetime.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

// True if an INVITE on `hop` is a late copy from before the answer or the first message of `leg`.
bool precedes_known_message(const Leg& leg, const Hop& hop) {
  // The delay of a copy can be a clock error, but the INVITE of this hop precedes its answer in any case.
  const bool is_hop_answered = std::ranges::any_of(leg.get_attempts(), [&](const Attempt& attempt) {
    return attempt.status / 100 == 2 && attempt.has_request && attempt.source_host == hop.source.host &&
           attempt.destination_host == hop.destination.host;
  });
  const auto was_pending = [&](const Attempt& attempt) {
    return attempt.status / 100 == 2 && attempt.was_pending(hop.send_time);
  };
  return (!is_hop_answered && std::ranges::any_of(leg.get_attempts(), was_pending)) ||
         (leg.get_attempts().empty() && hop.send_time.get_nominal_time() <= leg.start);
}

// True if this node sends on `hop` for a parent of `leg` that is still in progress.
bool is_sent_for_parent(const TrackerState& state, const Leg& leg, const Hop& hop) {
  const Leg* parent = leg.parents.empty() ? nullptr : state.legs.find_leg(leg.parents[0]);
  return parent && parent->has_sip && parent->is_active() && parent->start <= leg.start &&
         leg.get_answer_time() == 0 && !leg.get_attempts().empty() &&
         leg.get_attempts().front().source_host == hop.source.host &&
         get_loss_end(state, *parent) <= parent->last_signaling_time;
}

// True if the sender on `hop` is a B2BUA whose caller stays. It can receive and send on different addresses.
bool is_sent_for_open_side(const TrackerState& state, const Leg& leg, const Hop& hop) {
  const auto is_sent = [&](const Attempt& attempt) {
    return attempt.side != 0 && attempt.source_host == hop.source.host;
  };
  return (leg.get_end() == 0 || leg.has_open_side()) && std::ranges::any_of(leg.get_attempts(), is_sent) &&
         hop.source.host != leg.get_attempts().front().source_host &&
         get_loss_end(state, leg) <= leg.last_signaling_time &&
         std::ranges::none_of(leg.get_attempts(), [](const Attempt& attempt) {
           return attempt.side == 0 && attempt.bye_time != 0;
         });
}

// True if `message` answers a pending INVITE on its hop, although it has another Via branch. Some devices do
// not copy that, which shows in a response that comes too soon for a rejection and another INVITE.
bool is_response_with_other_branch(const TrackerState& state, const Leg& leg, const SipMessage& message,
                                   const Hop& hop) {
  if (message.is_request() || message.method != SipMethod::kInvite) return false;
  const Attempt* invite = nullptr;
  for (const Attempt& attempt : leg.get_attempts()) {
    if (!attempt.is_pending() || attempt.sequence_number != message.sequence_number ||
        attempt.source_host != hop.destination.host || attempt.destination_host != hop.source.host)
      continue;
    if (invite && !attempt.has_request) return true;
    if (attempt.has_request) invite = &attempt;
  }
  return invite && state.now <= invite->start + kForwardingWindow;
}

// True if `message` is no initial INVITE, and needs no comparison with `leg`.
bool is_known_to_continue(const TrackerState& state, const Leg& leg, const SipMessage& message,
                          const Hop& hop) {
  if (message.method == SipMethod::kOther) return true;
  if (get_loss_end(state, leg) > leg.last_signaling_time) return false;
  const auto is_known = [&](std::string_view tag) {
    return std::ranges::count(leg.callee_tag_hashes, static_cast<uint32_t>(state.make_token_key(tag))) != 0;
  };
  // The HEP copies of one hop can follow all messages of another.
  return leg.has_open_side() || hop.is_hep_copy || is_known(message.to_tag) || is_known(message.from_tag) ||
         (message.to_tag.empty() && message.method != SipMethod::kInvite) ||
         is_response_with_other_branch(state, leg, message, hop) ||
         (leg.get_end() == 0 && std::ranges::count(leg.get_attempts(), get_transaction(state, message),
                                                   &Attempt::transaction) != 0);
}

// True if `message` rejects an INVITE of the party that `leg` takes for the callee, and the first message of
// `leg` can have been a request of the real callee in an early dialog.
bool rejects_reversed_setup(const Leg& leg, const SipMessage& message) {
  return leg.has_sip && message.method == SipMethod::kInvite && message.status >= 300 &&
         leg.get_attempts().empty() && !leg.first_message.is_from_callee &&
         message.from_tag.substr(0, kMaxNameSize) != leg.from_tag && !leg.get_dialogs().empty() &&
         std::ranges::all_of(leg.get_dialogs(), &Dialog::may_be_early);
}

// Ends `leg`, and returns the leg with the tag of the caller of `rejection`. The index joins the two.
Leg& reverse_leg(TrackerState& state, Leg& leg, const SipMessage& rejection) {
  leg.set_end(state.now, EndReason::kRejected);
  leg.first_tag_hash = 0;
  state.mark_changed(leg);
  remove_leg(state, leg, true);
  const LegId id = state.make_id(rejection.call_id, rejection.from_tag);
  Leg* known = state.legs.find_leg(id);
  return known ? *known : state.create_leg(id);
}

// Returns PreviousCall::caller_host for `leg`, which a message on `hop` with `evidence` follows.
HostId find_continuing_caller(const Leg& leg, const ReuseEvidence& evidence, const Hop& hop) {
  if (evidence.phase != ReuseEvidence::Phase::kAnswered || evidence.is_setup_over ||
      evidence.has_reused_sequence || evidence.transaction == Identifier::kReused ||
      leg.get_attempts().empty())
    return kNoNode;
  const HostId host = leg.get_attempts().front().source_host;
  return host == hop.source.host || evidence.fits_fork ? host : kNoNode;
}

}  // namespace

Leg& select_call_of_message(TrackerState& state, Leg& leg, const SipMessage& message, const Hop& hop) {
  if (rejects_reversed_setup(leg, message)) return reverse_leg(state, leg, message);
  // The index decides whether the message continues the call of an earlier relay session.
  if (!leg.has_sip && leg.relay_sdp_time != 0 && !hop.is_hep_copy &&
      (!leg.has_relay_session || message.is_initial_invite()) &&
      state.now > leg.last_signaling_time + (leg.has_relay_session ? kForkWindow : kMaxFailoverDelay))
    return restart_leg(state, leg);
  if (!leg.has_sip || hop.is_of_known_call ||
      (!message.is_initial_invite() && is_known_to_continue(state, leg, message, hop)))
    return leg;
  ReuseEvidence evidence = compare_message(state, leg, message, hop);
  if (evidence.has_invite && evidence.transaction != Identifier::kReused &&
      (precedes_known_message(leg, hop) || is_sent_for_parent(state, leg, hop) ||
       is_sent_for_open_side(state, leg, hop)))
    evidence.sender = ReuseEvidence::Sender::kOpenAttempt;
  if (decide_reuse(evidence) == Reuse::kSameCall) {
    leg.may_include_other_call |= may_be_concurrent_call(evidence);
    return leg;
  }
  // The caller has abandoned a transaction that it starts again.
  if (evidence.transaction == Identifier::kReused && leg.get_answer_time() == 0 && leg.get_end() == 0) {
    leg.set_end(leg.last_signaling_time);
    state.mark_changed(leg);
  }
  const HostId caller_host = find_continuing_caller(leg, evidence, hop);
  Leg& next = restart_leg(state, leg);
  next.previous_calls.back().caller_host = caller_host;
  return next;
}

}  // namespace callcap::signaling

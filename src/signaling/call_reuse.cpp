#include "signaling/call_reuse.h"

#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/inherited_dialogs.h"
#include "signaling/leg_history.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

constexpr Duration kMaxFailoverDelay = 200 * kMillisecond;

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
  const bool has_common_party =
      host == hop.source.host || evidence.numbers != ReuseEvidence::Numbers::kBothDifferent;
  return has_common_party ? host : kNoNode;
}

// True if this node knows `leg` without its SIP, and the nodes that see that have ended all their bindings.
bool has_sip_ended(const Leg& leg) {
  return !leg.has_sip && !leg.ended_binding_ids.empty() &&
         std::ranges::all_of(leg.local_bindings,
                             [](const Binding& binding) { return binding.sender.empty(); });
}

// True if such a leg ended before a call with its id began at `call_start`. The capture can lack the deletion
// of its relay session.
bool is_superseded(const Leg& leg, Timestamp call_start) {
  // A backlog of items can create the leg after the next call has begun.
  return has_sip_ended(leg) &&
         (leg.start == 0 ? leg.last_peer_item_time : leg.last_signaling_time) < call_start;
}

// True if a proxy sends an offer without a callee tag after the end of `leg`. The capture lacks its INVITE.
bool follows_missed_invite(const TrackerState& state, const Leg& leg) {
  const auto has_other_side = [](const Attempt& attempt) { return attempt.side != 0; };
  return leg.has_sip && leg.get_end() != 0 && !leg.has_open_side() &&
         (leg.get_end_reason() == EndReason::kBye ||
          (leg.is_transit && state.now > leg.get_end() + kOrderingMargin &&
           std::ranges::none_of(leg.get_attempts(), has_other_side)));
}

// True if an offer without a callee tag is for another call, whose INVITE has yet to arrive as a HEP copy.
bool precedes_copy_of_next_invite(const TrackerState& state, const Leg& leg) {
  // A B2BUA can also open another session for a caller that stays. If the outgoing INVITE preceded the copy
  // of the caller's, the outgoing leg is the parent.
  const bool awaits_copy_of_bye =
      leg.relay_sdp_time != 0 && !leg.has_relay_session && leg.children.empty() && leg.parents.empty() &&
      leg.is_transit && leg.is_started_by_copy &&
      (leg.has_late_copy || state.last_copy_time + kOrderingMargin < leg.last_signaling_time);
  const bool has_encrypted_caller =
      std::ranges::count(leg.gaps, OpenGap::Kind::kEncryptedIncomingHop, &OpenGap::kind) != 0;
  return leg.has_sip && leg.get_answer_time() != 0 &&
         (leg.is_started_by_copy || has_encrypted_caller || state.unreadable.has_hep_copies(state.now)) &&
         (leg.get_end() != 0 || awaits_copy_of_bye);
}

// True if this relay knows `leg` only as the other name of a session whose first offer had both tags. An
// offer without a callee tag is not of that dialog.
bool is_alias_of_session(const TrackerState& state, const Leg& leg) {
  const auto is_session = [&](const LegId& id) {
    const Leg* other = state.legs.find_leg(id);
    return other && id.call_id_hash == leg.id.call_id_hash && !other->has_sip && other->first_tag_hash != 0;
  };
  return leg.start == 0 &&
         (std::ranges::any_of(leg.parents, is_session) || std::ranges::any_of(leg.children, is_session));
}

// Replaces `leg` with an empty one that has the same id.
Leg& restart_leg(TrackerState& state, Leg& leg) {
  const LegId id = leg.id;
  const Timestamp loss_end = get_loss_end(state, leg);
  add_previous_call(state, leg);
  if (leg.has_sip && leg.get_end() == 0 && leg.admission != Admission::kShed)
    leg.previous_calls.back().open_state = serialize_leg_state(state, leg);
  LegBindings inherited = take_inherited_bindings(state, leg);
  std::vector<PreviousCall> previous_calls = std::move(leg.previous_calls);
  const std::vector<IndexEntry> aliases = leg.aliases;
  remove_leg(state, leg, true);
  Leg& next = state.create_leg(id);
  next.previous_calls = std::move(previous_calls);
  next.first_message.loss_end = loss_end;
  static_cast<LegBindings&>(next) = std::move(inherited);
  for (const IndexEntry& alias : std::span(aliases).last(std::min(aliases.size(), kMaxAliasCount / 2)))
    state.legs.get_alias_index().add_key(next, alias.key);
  if (exceeds_previous_call_limit(state, next)) decide_admission(state, next);
  return next;
}

// Makes the latest session of `leg` a new call, if `sender` is its controller and reports a `call_start`
// after the previous session's.
void separate_control_session(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start) {
  if (leg.has_sip || leg.previous_calls.empty() || leg.ended_binding_ids.empty()) return;
  const Timestamp previous_start = leg.previous_calls.back().range.start;
  const bool is_controller = std::ranges::any_of(leg.expectations, [&](const Expectation& expectation) {
    return expectation.node == sender && expectation.sees_sip;
  });
  if (!is_controller || leg.call_start > previous_start || call_start < previous_start + kOrderingMargin)
    return;
  leg.ended_binding_ids.clear();
  reset_identity(state, leg, std::min(call_start, leg.start));
}

}  // namespace

Leg& select_call_of_message(TrackerState& state, Leg& leg, const SipMessage& message, const Hop& hop) {
  if (rejects_reversed_setup(leg, message)) return reverse_leg(state, leg, message);
  if (!leg.has_sip || hop.is_of_known_call ||
      (!message.is_initial_invite() && is_known_to_continue(state, leg, message, hop)))
    return leg;
  ReuseEvidence evidence = compare_message(state, leg, message, hop);
  if (evidence.has_invite && evidence.transaction != Identifier::kReused &&
      (precedes_known_message(leg, hop) || is_sent_for_parent(state, leg, hop) ||
       is_sent_for_open_side(state, leg, hop)))
    evidence.sender = ReuseEvidence::Sender::kOpenAttempt;
  if (decide_reuse(evidence) == Reuse::kSameCall) return leg;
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

Leg& select_call_of_offer(TrackerState& state, Leg& leg) {
  if (is_alias_of_session(state, leg)) reset_identity(state, leg, state.now);
  const bool follows_answered_session = !leg.has_sip && !leg.has_outside_controller &&
                                        leg.get_negotiations().empty() && !leg.get_dialogs().empty();
  const bool may_be_shed =
      leg.admission == Admission::kShed || leg.previous_calls.size() + 1 >= kMaxRecentCallCount;
  if (precedes_copy_of_next_invite(state, leg)) {
    if (leg.get_end() == 0) {
      leg.set_end(leg.last_signaling_time, EndReason::kRelayDelete);
      state.mark_changed(leg);
    }
    return restart_leg(state, leg);
  }
  // A failover also ends all bindings, but its offer follows at once.
  const bool is_session_over = !leg.is_active() || state.now > leg.last_signaling_time + kMaxFailoverDelay;
  if ((is_superseded(leg, state.now) && is_session_over) || follows_missed_invite(state, leg) ||
      (follows_answered_session && may_be_shed))
    return restart_leg(state, leg);
  // The session of a call without a BYE is not deleted.
  const bool follows_open_session =
      !leg.has_sip && !leg.has_outside_controller && state.now > leg.relay_sdp_time + kForkWindow &&
      (leg.first_tag_hash != 0 || std::ranges::any_of(leg.get_negotiations(), &Negotiation::is_complete));
  // A failover follows the deletion at once.
  const bool follows_failed_session = !leg.has_sip && !leg.has_outside_controller &&
                                      leg.get_negotiations().empty() && leg.start != 0 &&
                                      state.now > leg.last_signaling_time + kMaxFailoverDelay;
  if (!follows_answered_session && ((!follows_open_session && !follows_failed_session) || may_be_shed))
    return leg;
  // Until the controller reports, a new call looks like a failover after early media. The session gets its
  // own fragments and records, which the index assigns by time.
  flush_leg(state, leg);
  add_previous_call(state, leg);
  if (is_earlier_alias(state, leg, leg.ancestry, state.now - kForkWindow))
    reset_identity(state, leg, state.now);
  // The bindings from SIP can be those of a call whose BYE is missing. An item of the controller restores the
  // start of a call that continues.
  if (follows_failed_session && leg.is_active()) leg.call_start = state.now;
  leg.start = state.now;
  leg.replaces_open_session = !leg.get_negotiations().empty();
  leg.is_start_missed = false;
  leg.first_tag_hash = 0;
  leg.set_dialogs({});
  leg.expectations.clear();
  return leg;
}

bool is_of_unseen_call(const TrackerState& state, const Leg& leg, const RelayMessage& command) {
  if (command.media.empty() || leg.is_started_by_copy || leg.copy_evidence.has_copy) return false;
  if (command.to_tag.empty()) {
    // A proxy's offers after the answer have both tags.
    const auto is_proxied = [](const Attempt& attempt) { return attempt.side == 0 && !attempt.is_pending(); };
    return command.operation == RelayOperation::kOffer && leg.has_sip && leg.is_transit &&
           leg.children.empty() && leg.get_answer_time() != 0 &&
           state.now > leg.last_signaling_time + kMaxFailoverDelay &&
           std::ranges::all_of(leg.get_attempts(), is_proxied);
  }
  const auto is_known = [&](const std::string& tag) {
    const uint64_t tag_hash = state.make_token_key(tag);
    return std::ranges::count(leg.callee_tag_hashes, static_cast<uint32_t>(tag_hash)) != 0 ||
           std::ranges::count(leg.get_dialogs(), tag_hash, &Dialog::tag_hash) != 0;
  };
  if (is_known(command.to_tag) || is_known(command.from_tag)) return false;
  if (leg.has_sip) return leg.get_end() != 0 && leg.get_end_reason() == EndReason::kBye;
  // An open session can get the answer of a callee whose SIP is encrypted.
  return has_sip_ended(leg) && leg.relay_sdp_time != 0 && leg.get_negotiations().empty() &&
         state.now > leg.last_signaling_time + kMaxFailoverDelay;
}

Leg& select_call_of_peer_item(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start) {
  if (is_superseded(leg, call_start)) return restart_leg(state, leg);
  separate_control_session(state, leg, sender, call_start);
  return leg;
}

}  // namespace callcap::signaling

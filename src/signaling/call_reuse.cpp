#include "signaling/call_reuse.h"

#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/leg_history.h"
#include "signaling/leg_lifetime.h"
#include "signaling/previous_calls.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

// True if the caller of `leg` sends on `hop` again, and this node may have missed its first INVITE's outcome.
bool may_follow_missed_outcome(const TrackerState& state, const Leg& leg, const Hop& hop) {
  if (leg.attempts.empty() || leg.is_start_missed) return false;
  const auto is_pending_on_hop = [&](const Attempt& attempt) {
    return attempt.is_pending() && attempt.source.address == hop.source.endpoint.address;
  };
  return leg.attempts.front().source.address == hop.source.endpoint.address &&
         std::ranges::any_of(leg.attempts, is_pending_on_hop) && hop.source.node == kNoNode &&
         (leg.last_signaling_time < state.signaling_loss_end || has_address_left(state, leg));
}

// True if `invite` has the transaction of an attempt on its hop, and is no retransmission. A device with
// constant identifiers sends that in its next call.
bool reuses_transaction(const TrackerState& state, const Leg& leg, const SipMessage& invite, const Hop& hop) {
  const uint64_t transaction = get_transaction(state, invite);
  return std::ranges::any_of(leg.attempts, [&](const Attempt& attempt) {
    return attempt.transaction == transaction && attempt.has_request &&
           attempt.source_host == hop.source.host && attempt.destination == hop.destination.endpoint &&
           (state.now - hop.copy_delay > attempt.start + kRetransmissionWindow ||
            attempt.numbers_hash != hash_numbers(state, invite));
  });
}

// True if the caller sends `invite` with the CSeq of an earlier INVITE of `leg` and another branch, and this
// node may have missed the end of that one's call. A retry has a higher CSeq, and a fork has the caller's
// branch.
bool reuses_sequence_number(const TrackerState& state, const Leg& leg, const SipMessage& invite,
                            const Hop& hop) {
  const bool may_have_ended =
      leg.is_start_missed || leg.start < state.signaling_loss_end ||
      (leg.answered_at != 0 && state.now - hop.copy_delay > leg.answered_at + kForkWindow);
  return may_have_ended && hop.copy_delay < state.now - leg.last_signaling_time &&
         get_dialog_history(state, leg).has_reused_sequence(get_transaction_key(state, invite, hop));
}

// True if an INVITE on `hop` is a late copy from before the answer of `leg`, or if a host that answered or
// has yet to answer extends the call in progress.
bool continues_answered_call(const TrackerState& state, const Leg& leg, const Hop& hop) {
  // The delay of a copy can be a clock error, but the INVITE of this hop precedes its answer in any case.
  const bool is_hop_answered = std::ranges::any_of(leg.attempts, [&](const Attempt& attempt) {
    return attempt.status / 100 == 2 && attempt.has_request && attempt.source_host == hop.source.host &&
           attempt.destination_host == hop.destination.host;
  });
  const auto awaits_sender = [&](const Attempt& attempt) {
    return attempt.is_pending() && attempt.has_request && attempt.destination_host == hop.source.host &&
           attempt.source_host != hop.source.host;
  };
  if (leg.answered_at != 0 && leg.end == 0 && leg.start >= state.signaling_loss_end &&
      std::ranges::any_of(leg.attempts, awaits_sender))
    return true;
  return std::ranges::any_of(leg.attempts, [&](const Attempt& attempt) {
    return attempt.status / 100 == 2 &&
           ((!is_hop_answered && attempt.was_pending(state.now, hop.copy_delay)) ||
            (leg.end == 0 && attempt.destination_host == hop.source.host &&
             attempt.source_host != hop.source.host && leg.start >= state.signaling_loss_end));
  });
}

// True if this node joined `leg` after its setup, and an INVITE on `hop` does not extend that call.
bool follows_established_dialog(const TrackerState& state, const Leg& leg, const Hop& hop) {
  const bool has_dialog = leg.first_tag_hash != 0 || (leg.end != 0 && leg.end_reason == EndReason::kBye);
  return leg.has_sip && has_dialog && leg.attempts.empty() && state.now - hop.copy_delay > leg.start &&
         (leg.end != 0 || hop.source.host != leg.first_recipient_host ||
          leg.last_signaling_time < state.signaling_loss_end);
}

// True if this node joined `leg` at an ACK, and `invite` lacks the higher CSeq of a retry.
bool follows_completed_setup(const TrackerState& state, const Leg& leg, const SipMessage& invite,
                             const Hop& hop) {
  return leg.first_message.is_ack && leg.attempts.empty() &&
         invite.sequence_number <= leg.first_sequence_number && hop.source.node != kThisNode &&
         state.now - hop.copy_delay > leg.start + kForkWindow;
}

// True if `message` rejects an INVITE of the party that `leg` takes for the callee, and the first message of
// `leg` can have been a request of the real callee in an early dialog.
bool rejects_reversed_setup(const Leg& leg, const SipMessage& message) {
  return leg.has_sip && message.method == SipMethod::kInvite && message.status >= 300 &&
         leg.attempts.empty() && !leg.first_message.is_from_callee &&
         message.from_tag.substr(0, kMaxNameSize) != leg.from_tag && !leg.dialogs.empty() &&
         std::ranges::all_of(leg.dialogs, &Dialog::may_be_early);
}

// Ends `leg`, and returns the leg with the tag of the caller of `rejection`. The index joins the two.
Leg& reverse_leg(TrackerState& state, Leg& leg, const SipMessage& rejection) {
  leg.end = state.now;
  leg.end_reason = EndReason::kRejected;
  leg.first_tag_hash = 0;
  state.mark_changed(leg);
  remove_leg(state, leg, true);
  const LegId id = state.make_id(rejection.call_id, rejection.from_tag);
  Leg* known = state.legs.find_leg(id);
  return known ? *known : state.create_leg(id);
}

bool starts_new_call(const TrackerState& state, const Leg& leg, const SipMessage& message, const Hop& hop) {
  if (continues_answered_call(state, leg, hop)) return false;
  if (follows_established_dialog(state, leg, hop) || follows_completed_setup(state, leg, message, hop))
    return true;
  const bool is_setup_over =
      leg.answered_at == 0
          ? may_follow_missed_outcome(state, leg, hop) ||
                ((!message.second_via.empty() || hop.source.node == kNoNode) &&
                 may_follow_hidden_outcome(state, leg, message, hop))
          : leg.end != 0 || state.now > leg.answered_at + kTransactionTimeout ||
                (leg.is_start_missed ? state.now - hop.copy_delay : state.signaling_loss_end) >
                    leg.answered_at + kForkWindow;
  return is_setup_over &&
         std::ranges::count(leg.attempts, get_transaction(state, message), &Attempt::transaction) == 0;
}

// True if this node knows `leg` without its SIP, and it ended before a call with its id began at
// `call_start`.
bool is_superseded(const Leg& leg, Timestamp call_start) {
  return !leg.has_sip && !leg.is_active() && !leg.ended_binding_ids.empty() &&
         leg.last_signaling_time < call_start;
}

// True if an offer without a callee tag is for another call, whose INVITE has yet to arrive as a HEP copy.
bool precedes_copy_of_next_invite(const TrackerState& state, const Leg& leg) {
  // A B2BUA can also open another session for a caller that stays. If the outgoing INVITE preceded the copy
  // of the caller's, the outgoing leg is the parent.
  const bool awaits_copy_of_bye =
      leg.relay_sdp_time != 0 && !leg.has_relay_session && leg.children.empty() && leg.parents.empty() &&
      leg.is_transit && leg.is_started_by_copy &&
      (state.hep_delay.get_watermark(state.now) != kMaxTimestamp ||
       state.hep_delay.get_last_send_time() + kOrderingMargin < leg.last_signaling_time);
  const bool has_encrypted_caller =
      std::ranges::count(leg.gaps, OpenGap::Kind::kEncryptedIncomingHop, &OpenGap::kind) != 0;
  return leg.has_sip && leg.answered_at != 0 &&
         (leg.is_started_by_copy || has_encrypted_caller || state.unreadable.has_hep_copies(state.now)) &&
         (leg.end != 0 || awaits_copy_of_bye);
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
  add_previous_call(state, leg);
  std::vector<PreviousCall> previous_calls = std::move(leg.previous_calls);
  const std::vector<IndexEntry> aliases = leg.aliases;
  remove_leg(state, leg, true);
  Leg& next = state.create_leg(id);
  next.previous_calls = std::move(previous_calls);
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
  if (!message.is_initial_invite())
    return follows_missed_invite(state, leg, message, hop) ? restart_leg(state, leg) : leg;
  if (reuses_sequence_number(state, leg, message, hop) && !continues_answered_call(state, leg, hop))
    return restart_leg(state, leg);
  const bool is_reuse = reuses_transaction(state, leg, message, hop);
  // The index takes a call that starts while another with its id rings for a further attempt.
  if (is_reuse && leg.answered_at == 0 && leg.end == 0) {
    leg.end = leg.last_signaling_time;
    state.mark_changed(leg);
  }
  return is_reuse || starts_new_call(state, leg, message, hop) ? restart_leg(state, leg) : leg;
}

Leg& select_call_of_offer(TrackerState& state, Leg& leg) {
  if (is_alias_of_session(state, leg)) reset_identity(state, leg, state.now);
  const bool follows_answered_session =
      !leg.has_sip && !leg.has_outside_controller && leg.negotiations.empty() && !leg.dialogs.empty();
  const bool may_be_shed =
      leg.admission == Admission::kShed || leg.previous_calls.size() + 1 >= kMaxRecentCallCount;
  if (precedes_copy_of_next_invite(state, leg)) {
    if (leg.end == 0) {
      leg.end = leg.last_signaling_time;
      leg.end_reason = EndReason::kRelayDelete;
      state.mark_changed(leg);
    }
    return restart_leg(state, leg);
  }
  if (is_superseded(leg, state.now) || (follows_answered_session && may_be_shed))
    return restart_leg(state, leg);
  // The session of a call without a BYE is not deleted.
  const bool follows_open_session =
      !leg.has_sip && !leg.has_outside_controller && state.now > leg.relay_sdp_time + kForkWindow &&
      (leg.first_tag_hash != 0 || std::ranges::any_of(leg.negotiations, &Negotiation::is_complete));
  if (!follows_answered_session && (!follows_open_session || may_be_shed)) return leg;
  // Until the controller reports, a new call looks like a failover after early media. The session gets its
  // own fragments and records, which the index assigns by time.
  flush_leg(state, leg);
  add_previous_call(state, leg);
  leg.start = state.now;
  leg.replaces_open_session = !follows_answered_session;
  leg.is_start_missed = false;
  leg.first_tag_hash = 0;
  leg.dialogs.clear();
  leg.expectations.clear();
  return leg;
}

Leg& select_call_of_peer_item(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start) {
  if (is_superseded(leg, call_start)) return restart_leg(state, leg);
  separate_control_session(state, leg, sender, call_start);
  return leg;
}

}  // namespace callcap::signaling

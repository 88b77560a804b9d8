#include "signaling/session_instances.h"

#include "call_model/session.h"
#include "signaling/call_identity.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

using Command = CommandEvidence::Command;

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

// True if `command` has SDP and a callee tag that is new to `leg`, and answers no known offer.
bool names_unknown_callee(const TrackerState& state, const Leg& leg, const RelayMessage& command) {
  const auto is_known = [&](const std::string& tag) {
    const uint64_t hash = state.make_token_key(tag);
    return leg.relay_tag_hash == static_cast<uint32_t>(hash) ||
           std::ranges::count(leg.callee_tag_hashes, static_cast<uint32_t>(hash)) != 0 ||
           std::ranges::count(leg.get_negotiations(), hash, &Negotiation::tag_hash) != 0 ||
           std::ranges::count(leg.get_dialogs(), hash, &Dialog::tag_hash) != 0;
  };
  const bool awaits_answer = leg.has_relay_session && leg.relay_tag_hash == 0;
  return (command.operation == RelayOperation::kOffer || command.operation == RelayOperation::kAnswer) &&
         !command.to_tag.empty() && leg.start != 0 && !awaits_answer && !is_known(command.to_tag) &&
         !is_known(command.from_tag);
}

// True if `command` is an offer with both tags, like that which began the session of `leg`.
bool repeats_first_offer(const TrackerState& state, const Leg& leg, const RelayMessage& command) {
  const auto is_first_tag = [&](const std::string& tag) {
    return leg.first_tag_hash == static_cast<uint32_t>(state.make_token_key(tag));
  };
  return command.operation == RelayOperation::kOffer && !leg.has_sip && !leg.is_start_missed &&
         (is_first_tag(command.from_tag) || is_first_tag(command.to_tag));
}

// True if this node has opened the session of `leg` for a call whose INVITE it received under another
// Call-ID, and has deleted it or ended that call.
bool is_finished_private_session(const TrackerState& state, const Leg& leg) {
  if (leg.has_sip || leg.parents.empty()) return false;
  const Leg* call = state.legs.find_leg(leg.parents[0]);
  if (call && !call->parents.empty()) call = state.legs.find_leg(call->parents[0]);
  // A failed attempt is removed before the session that it began.
  if (!call) call = state.legs.find_leg(leg.ancestry.root);
  if (!call) return !leg.has_relay_session;
  return call->has_sip && !call->is_originated && !call->is_start_missed &&
         call->id.call_id_hash != leg.id.call_id_hash && (!leg.has_relay_session || !call->is_active());
}

// Puts the later packets and streams of `leg` into other fragments than those before `time`.
void start_fragment(TrackerState& state, Leg& leg, Timestamp time) {
  leg.session_start = time;
  for (Binding& binding : leg.local_bindings) {
    if (binding.is_inherited) continue;
    binding.identity.call_start = std::max(binding.identity.call_start, time);
    state.output.bindings.push_back(binding);
  }
}

CommandEvidence::Dialog find_dialog_phase(const TrackerState& state, const Leg& leg) {
  using enum CommandEvidence::Dialog;
  if (!leg.has_sip) return is_superseded(leg, state.now) ? kEndedElsewhere : kUnknown;
  const auto has_other_side = [](const Attempt& attempt) { return attempt.side != 0; };
  if (leg.get_end() != 0 && !leg.has_open_side() &&
      (leg.get_end_reason() == EndReason::kBye ||
       (leg.is_transit && state.now > leg.get_end() + kOrderingMargin &&
        std::ranges::none_of(leg.get_attempts(), has_other_side))))
    return kEnded;
  // Routing can delay the first offer, and the HEP copy of a command's cause can follow it.
  const bool is_routing = leg.relay_sdp_time == 0 && leg.callee_tag_hashes.empty() &&
                          state.now <= leg.last_send_time + kForkWindow;
  return is_routing || leg.is_started_by_copy || leg.copy_evidence.has_copy ? kAwaitsOffer : kOpen;
}

CommandEvidence collect_evidence(const TrackerState& state, const Leg& leg, const RelayMessage& command) {
  using enum CommandEvidence::Session;
  CommandEvidence evidence;
  if (command.operation == RelayOperation::kOffer && command.to_tag.empty()) {
    evidence.command = Command::kFirstOffer;
  } else if (names_unknown_callee(state, leg, command)) {
    evidence.command = Command::kUnknownCallee;
  } else if (!leg.has_relay_session && repeats_first_offer(state, leg, command)) {
    evidence.command = Command::kRepeatedOffer;
  }
  evidence.follows_private_session =
      command.operation == RelayOperation::kOffer && is_finished_private_session(state, leg);
  evidence.dialog = find_dialog_phase(state, leg);
  if (!leg.has_sip && !leg.get_negotiations().empty()) {
    evidence.session = kOpen;
  } else if (!leg.has_sip && !leg.has_outside_controller && leg.start != 0) {
    evidence.session = leg.get_dialogs().empty() ? kDeleted : kDeletedAfterAnswer;
  }
  evidence.follows_pause =
      state.now > (leg.has_sip ? leg.last_send_time : leg.last_signaling_time) + kMaxFailoverDelay;
  evidence.lacks_session_records = (leg.has_outside_controller && !leg.has_sip) ||
                                   leg.admission == Admission::kShed ||
                                   leg.previous_calls.size() + 1 >= kMaxRecentCallCount;
  return evidence;
}

// Gives the next session of `leg`, which has no SIP, its own records. Until the controller reports, a new
// call looks like a failover after early media.
void restart_session(TrackerState& state, Leg& leg, const CommandEvidence& evidence) {
  flush_leg(state, leg);
  add_previous_call(state, leg);
  if (is_earlier_alias(state, leg, leg.ancestry, state.now - kForkWindow))
    reset_identity(state, leg, state.now);
  // An item of the controller restores the start of a call that continues.
  if (evidence.follows_pause && evidence.session != CommandEvidence::Session::kOpen)
    leg.call_start = state.now;
  leg.start = state.now;
  leg.is_start_missed = leg.is_started_by_offer = false;
  if (evidence.command != Command::kRepeatedOffer) leg.first_tag_hash = 0;
  leg.set_dialogs({});
  leg.expectations.clear();
}

// Reports that `command` from `controller` starts a session, of which the index decides the call.
void publish_session_start(TrackerState& state, const Leg& leg, const RelayMessage& command,
                           NodeId controller) {
  if (leg.admission == Admission::kShed) return;
  pb::ExpectationRecord& fact = *state.add_record(leg.id, state.now).mutable_expectation();
  fact.set_expected_node(state.node_names[controller]);
  fact.mutable_range()->set_start(state.now);
  fact.set_sees_sip(true);
  fact.set_call_id(escape_invalid_utf8(command.call_id.substr(0, kMaxCallIdSize)));
  fact.set_is_instance(true);
  const bool is_caller_first = state.make_id(command.call_id, command.from_tag) == leg.id;
  if (!command.to_tag.empty())
    fact.set_first_tag_hash(state.make_token_key(is_caller_first ? command.to_tag : command.from_tag));
}

bool is_controller_of(const Leg& leg, NodeId node) {
  return std::ranges::any_of(leg.expectations, [&](const Expectation& expectation) {
    return expectation.node == node && expectation.sees_sip;
  });
}

// Makes the latest session of `leg` a new call, if `sender` is its controller and reports a `call_start`
// after the previous session's.
void separate_control_session(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start) {
  if (leg.has_sip || leg.previous_calls.empty() || leg.ended_binding_ids.empty()) return;
  const Timestamp previous_start = leg.previous_calls.back().range.start;
  if (!is_controller_of(leg, sender) || leg.call_start > previous_start ||
      call_start < previous_start + kOrderingMargin)
    return;
  leg.ended_binding_ids.clear();
  reset_identity(state, leg, std::min(call_start, leg.start));
}

// True if the latest session of `leg` is of a call that began at `call_start`, after the leg was linked.
bool has_link_of_earlier_call(const Leg& leg, NodeId sender, Timestamp call_start) {
  // The time of the link is from the controller's clock too.
  return !leg.has_sip && leg.session_start != 0 && leg.ancestry.depth > 0 &&
         leg.ancestry.link_time + (is_controller_of(leg, sender) ? 0 : kOrderingMargin) < call_start &&
         call_start < leg.session_start + kOrderingMargin;
}

}  // namespace

Leg& select_call_of_command(TrackerState& state, Leg& leg, const RelayMessage& command, const Hop& hop) {
  const CommandEvidence evidence = collect_evidence(state, leg, command);
  const bool is_first_offer = evidence.command == Command::kFirstOffer;
  if (is_first_offer && is_alias_of_session(state, leg)) reset_identity(state, leg, state.now);
  if (is_first_offer && precedes_copy_of_next_invite(state, leg)) {
    if (leg.get_end() == 0) {
      leg.set_end(leg.last_signaling_time, EndReason::kRelayDelete);
      state.mark_changed(leg);
    }
    return restart_leg(state, leg);
  }
  const Reuse reuse = decide_reuse(evidence);
  // The capture can lack the start of a session, and the index can yet find a boundary in the pause.
  const bool follows_unknown_start = !leg.has_relay_session &&
                                     leg.call_start < state.now - kMaxFailoverDelay &&
                                     leg.last_signaling_time < state.now - kMaxFailoverDelay;
  // Only the controller knows whether such an offer is for another call.
  const bool may_begin_call =
      repeats_first_offer(state, leg, command) || (is_first_offer && !leg.has_sip && leg.start != 0);
  if (reuse == Reuse::kUndecided && !leg.has_sip) restart_session(state, leg, evidence);
  if (reuse == Reuse::kUndecided || (reuse == Reuse::kSameCall && (follows_unknown_start || may_begin_call)))
    start_fragment(state, leg, state.now);
  Leg& owner = reuse == Reuse::kOtherCall ? restart_leg(state, leg) : leg;
  // A relay reports a first offer with its expectation of the controller.
  const bool is_controller = hop.source.node == kThisNode;
  const bool lacks_offer = is_controller && owner.start == 0 && !is_first_offer && !command.media.empty();
  if (lacks_offer ||
      (reuse != Reuse::kSameCall && hop.source.node != kNoNode && (is_controller || !is_first_offer)))
    publish_session_start(state, owner, command, hop.source.node);
  return owner;
}

Leg& select_call_of_peer_item(TrackerState& state, Leg& leg, NodeId sender, Timestamp call_start) {
  if (is_superseded(leg, call_start)) return restart_leg(state, leg);
  separate_control_session(state, leg, sender, call_start);
  if (has_link_of_earlier_call(leg, sender, call_start))
    reset_identity(state, leg, std::min(call_start, leg.session_start));
  if (!leg.has_sip && call_start > std::max(leg.call_start, leg.session_start) + kMaxFailoverDelay)
    start_fragment(state, leg, call_start);
  return leg;
}

}  // namespace callcap::signaling

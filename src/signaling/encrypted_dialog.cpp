#include "signaling/encrypted_dialog.h"

#include "records/unread_tls.h"
#include "signaling/dialogs.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {
namespace {

bool has_unanswered_encrypted_caller(const TrackerState& state, const Leg& leg) {
  return leg.has_sip && leg.get_answer_time() == 0 &&
         has_open_gap(state, leg, OpenGap::Kind::kEncryptedIncomingHop);
}

// `leg` has attempts, and none is pending.
Timestamp find_failure_time(const Leg& leg) {
  return std::ranges::max(leg.get_attempts(), {}, &Attempt::end).end;
}

// True if this node may have made an attempt over TLS beside those of `leg`, which have failed.
bool may_have_encrypted_attempt(const TrackerState& state, const Leg& leg) {
  const EncryptedDialog& dialog = leg.encrypted_dialog;
  if (leg.get_attempts().empty() || leg.has_pending_attempt()) return false;
  if (dialog.answer_time != 0 || leg.get_end() == 0) return true;
  if (dialog.delete_time == 0)
    return state.unreadable.has_sent_to_several_hosts_since(leg.start - UnreadableTraffic::kReactionTime);
  return dialog.has_record_before_delete || dialog.delete_time > find_failure_time(leg) + kForwardingWindow;
}

void check_setup(TrackerState& state, Leg& leg) {
  if (leg.get_setup_end() == kMaxTimestamp || std::exchange(leg.encrypted_dialog.is_setup_checked, true))
    return;
  if (state.unreadable.has_sent_sip_since(leg.start))
    report_possible_attempt(state, leg, {leg.start, state.now + 1});
  const auto is_verified = [](const auto& entry) { return entry.second.is_verified; };
  if (leg.copy_evidence.has_copy && !std::ranges::all_of(state.hep_coverage, is_verified)) {
    publish_gap(state, leg, {leg.call_start, state.now + 1}, kUnreadTlsReason,
                "HEP may have omitted messages of a hop whose TLS records are not captured: name its port in "
                "sip-tls-port");
  }
}

}  // namespace

void report_possible_attempt(TrackerState& state, const Leg& leg, const TimeRange& range) {
  const bool is_forwarder = leg.is_transit || leg.is_originated;
  if (is_forwarder && range.overlaps({leg.start, leg.get_setup_end()})) {
    publish_gap(state, leg, {leg.start, state.now + 1}, kUnreadTlsReason,
                "TLS records that were neither decrypted nor copied may be a parallel attempt");
  }
}

void add_sent_relay_command(TrackerState& state, Leg& session, RelayOperation operation) {
  // A node that masks the Call-ID has its SIP in the parent.
  Leg* parent =
      session.has_sip || session.parents.empty() ? nullptr : state.legs.find_leg(session.parents[0]);
  Leg& leg = parent && !session.encrypted_dialog.is_outcome_unknown ? *parent : session;
  EncryptedDialog& dialog = leg.encrypted_dialog;
  if (leg.start == state.now && leg.is_started_by_offer) dialog = {.has_first_offer = true};
  if (session.encrypted_dialog.first_offer_time == 0 && operation == RelayOperation::kOffer)
    session.encrypted_dialog.first_offer_time = state.now;
  if (leg.has_sip ? !has_unanswered_encrypted_caller(state, leg) : !dialog.has_first_offer) return;

  const bool follows_plain_response =
      leg.has_pending_attempt() && state.now < leg.last_sdp_time + kForwardingWindow;
  if (operation == RelayOperation::kAnswer && dialog.answer_time == 0 && !follows_plain_response)
    dialog.answer_time = state.now;
  if (session.has_relay_session) {
    dialog.delete_time = 0;
  } else if (dialog.delete_time == 0) {
    dialog.delete_time = state.now;
    dialog.has_record_before_delete =
        !leg.get_attempts().empty() && state.unreadable.has_sent_sip_since(find_failure_time(leg));
  }
  leg.last_signaling_time = state.now;
  state.mark_changed(leg);
  if (leg.has_sip) update_end(state, leg);
  if (&leg != &session) commit_leg(state, leg);
}

bool awaits_relay_delete(const TrackerState& state, const Leg& leg) {
  const auto is_open_session = [&](const LegId& id) {
    const Leg* child = state.legs.find_leg(id);
    return child && !child->has_sip && child->has_relay_session;
  };
  return has_unanswered_encrypted_caller(state, leg) &&
         (leg.has_relay_session || std::ranges::any_of(leg.children, is_open_session));
}

void update_encrypted_dialog(TrackerState& state, Leg& leg) {
  bool& is_outcome_unknown = leg.encrypted_dialog.is_outcome_unknown;
  if (leg.has_sip) {
    // A copy of the caller's INVITE ends the wait for the relay session.
    if (leg.get_end() == 0 && leg.get_answer_time() == 0) update_end(state, leg);
    is_outcome_unknown =
        has_unanswered_encrypted_caller(state, leg) && may_have_encrypted_attempt(state, leg);
    check_setup(state, leg);
  } else if (leg.encrypted_dialog.has_first_offer && leg.parents.empty() && leg.children.empty() &&
             std::max(state.signaling_loss_end, state.options.state_start) < leg.start) {
    // The INVITE that follows the offer would have been captured in plain text.
    is_outcome_unknown = true;
    state.open_gap(leg, OpenGap::Kind::kEncryptedSession, leg.start - UnreadableTraffic::kReactionTime);
  }
}

void set_encrypted_outcome(const Leg& leg, pb::LegRecord& record) {
  const EncryptedDialog& dialog = leg.encrypted_dialog;
  if (!dialog.is_outcome_unknown) return;
  record.clear_final_status();
  record.set_answered_at(dialog.answer_time);
  if (!leg.has_sip) record.set_end(dialog.delete_time);
  if (record.end() != 0) record.set_end_reason(dialog.delete_time == 0 ? "unknown" : "relay_delete");
}

bool may_follow_encrypted_attempt(const TrackerState& state, const Leg& leg, const SipMessage& message) {
  Timestamp pause_start = 0;
  bool has_caller = false;
  bool has_sent_attempt = false;
  for (const Attempt& attempt : leg.get_attempts()) {
    const bool is_sent = attempt.source_host == kThisNode;
    if (is_sent && attempt.is_pending()) return false;
    has_sent_attempt |= is_sent;
    has_caller |= !is_sent && attempt.is_pending();
    pause_start = std::max(pause_start, is_sent ? attempt.end : attempt.start);
  }
  // An attempt fails with a response or a timeout.
  return has_caller && (message.is_initial_invite() || (message.status >= 300 && has_sent_attempt)) &&
         state.unreadable.has_sent_sip_since(pause_start) &&
         (state.unreadable.has_received_sip_since(pause_start) ||
          pause_start + kForwardingWindow < state.now);
}

bool has_unknown_end(const Leg& leg) {
  return leg.encrypted_dialog.is_outcome_unknown && leg.encrypted_dialog.delete_time == 0;
}

}  // namespace callcap::signaling

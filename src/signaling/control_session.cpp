#include "signaling/control_session.h"

#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/leg_lifetime.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {

Leg& start_control_session(TrackerState& state, Leg& leg) {
  const bool follows_answered_session =
      !leg.has_sip && !leg.has_outside_controller && leg.negotiations.empty() && !leg.dialogs.empty();
  if (is_superseded(leg, state.now) || (follows_answered_session && leg.admission == Admission::kShed))
    return restart_leg(state, leg);
  if (!follows_answered_session) return leg;
  // Until the controller reports, a new call looks like a failover after early media. The session gets its
  // own fragments and records, which the index assigns by time.
  flush_leg(state, leg);
  add_previous_call(state, leg);
  leg.start = state.now;
  leg.dialogs.clear();
  leg.expectations.clear();
  return leg;
}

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

void add_control_command(TrackerState& state, Leg& leg, const Hop& hop, std::string_view call_id) {
  if (leg.start == 0) {
    leg.start = state.now;
    leg.call_start = std::min(leg.call_start, leg.start);
    leg.call_id = call_id.substr(0, kMaxCallIdSize);
    leg.has_outside_controller = hop.source.node == kNoNode;
    state.mark_changed(leg);
  }
  for (const HopEnd* end : {&hop.source, &hop.destination}) {
    if (!end->is_other_node()) continue;
    add_leg_peer(state, leg, end->node);
    state.add_expectation(leg, end->node, 0, end == &hop.source);
  }
}

Negotiation* open_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, uint64_t origin,
                                      uint64_t tag_hash) {
  for (Negotiation& negotiation : leg.negotiations) {
    if (negotiation.origin == origin && negotiation.tag_hash == tag_hash) return &negotiation;
  }
  if (leg.negotiations.size() >= kMaxDialogCount) {
    state.open_gap(leg, OpenGap::Kind::kLimitExceeded, state.now);
    return nullptr;
  }
  return &leg.negotiations.emplace_back(
      Negotiation{.origin = origin, .tag_hash = tag_hash, .is_control = true, .is_tapped = hop.is_tapped});
}

void commit_control_leg(TrackerState& state, Leg& leg, bool has_new_media) {
  leg.last_signaling_time = state.now;
  const bool is_newly_answered =
      leg.answered_at == 0 && std::ranges::any_of(leg.negotiations, &Negotiation::is_complete);
  if (leg.has_outside_controller && !leg.has_sip &&
      (is_newly_answered || leg.negotiations.empty() != (leg.end != 0))) {
    if (is_newly_answered) leg.answered_at = state.now;
    leg.end = leg.negotiations.empty() ? state.now : 0;
    leg.end_reason = EndReason::kRelayDelete;
    state.mark_changed(leg);
  }
  if (has_new_media) update_bindings(state, leg);
  commit_leg(state, leg);
}

}  // namespace callcap::signaling

#include "signaling/control_session.h"

#include "signaling/call_identity.h"
#include "signaling/leg_lifetime.h"

namespace callcap::signaling {

void add_control_command(TrackerState& state, Leg& leg, const Hop& hop, std::string_view call_id) {
  if (leg.start == 0) {
    leg.start = state.now;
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

void commit_control_leg(TrackerState& state, Leg& leg) {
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
  commit_leg(state, leg);
}

}  // namespace callcap::signaling

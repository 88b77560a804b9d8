#include "signaling/control_session.h"

#include "signaling/address_moves.h"
#include "signaling/binding_delivery.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/leg_lifetime.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

// True if the first command of `leg` on this node is not the first of its session.
bool has_missed_command(const TrackerState& state, const Leg& leg) {
  return leg.is_start_missed || !leg.ended_binding_ids.empty() ||
         std::ranges::any_of(leg.local_bindings, [&](const Binding& binding) {
           return binding.local.port != 0 && binding.range.start + kOrderingMargin < state.now;
         });
}

// An expectation without alternatives makes the outages of an owner gaps, even if it has no packet of the
// call.
void expect_other_owners(TrackerState& state, Leg& leg, const IpAddress& address) {
  for (const AddressOwner* owner : list_possible_owners(state, address, {leg.call_start, state.now + 1})) {
    if (owner->node != state.options.node)
      state.add_expectation(leg,
                            {.node = state.get_node_id(owner->node), .unpublished_time = leg.call_start});
  }
}

}  // namespace

void check_unreadable_control(TrackerState& state, Leg& leg) {
  const Timestamp start = state.now - UnreadableTraffic::kReactionTime;
  if (state.unreadable.has_gateway_control_since(start))
    state.open_gap(leg, OpenGap::Kind::kGatewayControl, std::min(start, leg.call_start));
}

void add_control_command(TrackerState& state, Leg& leg, const Hop& hop, std::string_view call_id) {
  // The relay would otherwise learn of the next call only with the HEP copy of its INVITE.
  const bool starts_next_call =
      leg.start == 0 && !leg.previous_calls.empty() && !leg.previous_calls.back().lacks_sip;
  if (leg.start == 0) {
    leg.start = state.now;
    leg.call_start = std::min(leg.call_start, leg.start);
    leg.call_id = call_id.substr(0, kMaxCallIdSize);
    leg.has_outside_controller = hop.source.node == kNoNode;
    state.mark_changed(leg);
    if (hop.destination.node == kThisNode && hop.destination.is_floating && has_missed_command(state, leg))
      expect_other_owners(state, leg, hop.destination.endpoint.address);
  }
  add_sip_address(state, leg, hop.source);
  expect_owners(state, leg, hop.destination.endpoint.address, state.now);
  for (const HopEnd* end : {&hop.source, &hop.destination}) {
    for (const AddressOwner* owner : end->remote_owners) {
      const NodeId node = state.get_node_id(owner->node);
      add_leg_peer(state, leg, node);
      if (starts_next_call) send_peer_item(state, node, make_peer_item(state, leg));
      state.add_expectation(leg, {.node = node, .sees_sip = end == &hop.source}, end->remote_owners);
    }
  }
}

Negotiation* open_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, uint64_t origin,
                                      uint64_t tag_hash) {
  for (Negotiation& negotiation : leg.edit_negotiations()) {
    if (negotiation.origin == origin && negotiation.tag_hash == tag_hash) return &negotiation;
  }
  return add_control_negotiation(state, leg, hop, {.origin = origin, .tag_hash = tag_hash});
}

Negotiation* add_control_negotiation(TrackerState& state, Leg& leg, const Hop& hop, Negotiation negotiation) {
  if (leg.get_negotiations().size() >= kMaxDialogCount) {
    state.open_gap(leg, OpenGap::Kind::kLimitExceeded, state.now);
    return nullptr;
  }
  negotiation.is_control = true;
  // A node that has just taken over a relay's address must not stand in for the relay's peers.
  negotiation.is_tapped = hop.is_tapped && !hop.has_floating_local_end();
  return &leg.add_negotiation(std::move(negotiation));
}

void commit_control_leg(TrackerState& state, Leg& leg, bool has_new_media) {
  leg.last_signaling_time = state.now;
  const bool is_newly_answered =
      leg.get_answer_time() == 0 && std::ranges::any_of(leg.get_negotiations(), &Negotiation::is_complete);
  if (leg.has_outside_controller && !leg.has_sip &&
      (is_newly_answered || leg.get_negotiations().empty() != (leg.get_end() != 0))) {
    if (is_newly_answered) leg.set_answer_time(state.now);
    leg.set_end(leg.get_negotiations().empty() ? state.now : 0, EndReason::kRelayDelete);
    state.mark_changed(leg);
  }
  if (has_new_media) update_bindings(state, leg);
  commit_leg(state, leg);
}

}  // namespace callcap::signaling

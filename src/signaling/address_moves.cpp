#include "signaling/address_moves.h"

#include "records/conversions.h"
#include "records/gap_reason.h"
#include "signaling/binding_delivery.h"
#include "signaling/bindings.h"
#include "signaling/leg_lifetime.h"

namespace callcap::signaling {

void expect_owners(TrackerState& state, Leg& leg, const IpAddress& address, Timestamp end) {
  const std::vector<AddressOwner>& history = state.topology->get_history(address);
  if (history.empty() || (history.size() == 1 && history[0].range.end == kMaxTimestamp)) return;
  const Topology::Owners owners =
      state.topology->list_owners(address, {0, kMaxTimestamp}, AddressOwner::Basis::kRegistered);
  const TimeRange use = {leg.call_start - kAddressMoveMargin,
                         std::min(end + kAddressMoveMargin, kMaxTimestamp)};
  Topology::Owners initial_owners;
  std::map<std::string_view, Timestamp> first_registration_times;
  Timestamp move_time = kMaxTimestamp;
  for (const AddressOwner& owner : history) {
    if (owner.basis != AddressOwner::Basis::kRegistered ||
        std::ranges::count(owners, owner.node, &AddressOwner::node) == 0)
      continue;
    Timestamp& first_time = first_registration_times.try_emplace(owner.node, kMaxTimestamp).first->second;
    first_time = std::min(first_time, owner.range.start);
    if (owner.range.contains(use.start)) initial_owners.push_back(&owner);
    for (const Timestamp time : {owner.range.start, owner.range.end}) {
      if (use.contains(time)) move_time = std::min(move_time, time);
    }
  }
  if (initial_owners.size() > Topology::kMaxSharingNodeCount) return;
  for (const AddressOwner* owner : owners) {
    Expectation expectation{.node = state.get_node_id(owner->node), .unpublished_time = leg.call_start};
    if (expectation.node == kThisNode || !state.topology->get_sites().contains(owner->node)) continue;
    const Timestamp first_time = first_registration_times.at(owner->node);
    if (first_time < use.start) state.add_expectation(leg, expectation, initial_owners);
    if (std::max(move_time, first_time) >= use.end) continue;
    expectation.unpublished_time =
        std::max(leg.call_start, std::max(move_time, first_time) - kAddressMoveMargin);
    state.add_expectation(leg, expectation);
  }
}

void expect_media_owners(TrackerState& state, Leg& leg) {
  for (const auto& bindings : {std::span(leg.derived_bindings), std::span(leg.ended_bindings)}) {
    for (const DerivedBinding& derived : bindings)
      expect_owners(state, leg, derived.binding.local.address, derived.binding.range.end);
  }
}

void report_unmatched_reply(TrackerState& state, const IpAddress& address) {
  for (const AddressOwner* owner : list_possible_owners(state, address, {state.now, state.now + 1})) {
    if (owner->node == state.options.node) continue;
    pb::Loss& loss = state.output.losses.emplace_back();
    *loss.mutable_range() = to_proto(TimeRange{state.now, state.now + 1});
    loss.set_reason(get_gap_reason_name(GapReason::kAddressMoved));
    loss.set_affects_signaling(true);
    loss.set_address_owner(owner->node);
  }
}

void report_missing_reply(TrackerState& state, const LegId& leg, const IpAddress& address, Timestamp time) {
  constexpr Duration kMargin = 200 * kMillisecond;  // For the reply's delay and the difference of two clocks.
  for (const AddressOwner* owner : list_possible_owners(state, address, {time, time + 1})) {
    if (owner->node == state.options.node) continue;
    pb::Record& record = state.add_record(leg, time);
    record.set_node(owner->node);
    pb::GapRecord& gap = *record.mutable_gap();
    *gap.mutable_range() = to_proto(TimeRange{time - kMargin, time + kMargin});
    gap.set_reason(get_gap_reason_name(GapReason::kAddressMoved));
    gap.set_message(owner->node + " may have answered a relay command that reached " + state.options.node);
  }
}

void apply_address_changes(TrackerState& state, const TopologyChange& change) {
  if (change.owners.empty()) return;
  const auto is_affected = [&](const DerivedBinding& derived) {
    return change.owners.contains(derived.binding.local.address);
  };
  EndpointFilter filter;
  for (const auto& [address, history] : change.owners) filter.add_address(address);
  state.legs.visit_legs(filter, [&](Leg& leg) {
    for (const Binding& binding : leg.local_bindings) {
      if (change.owners.contains(binding.local.address)) expect_successors(state, leg, binding);
    }
    if (std::ranges::none_of(leg.derived_bindings, is_affected) &&
        std::ranges::none_of(leg.ended_bindings, is_affected))
      return;
    update_bindings(state, leg);
    commit_leg(state, leg);
  });
}

}  // namespace callcap::signaling

#include "correlate/trailing_streams.h"

#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

// From the last packet on this node until it learns of the new owner.
constexpr Duration kMaxTakeoverDelay = 10 * kSecond;

std::vector<std::string> list_new_owners(const EngineState& state, const Topology& next,
                                         const IpAddress& address) {
  const TimeRange now = {state.now, state.now + 1};
  const Topology::Owners known = state.topology->list_owners(address, now);
  std::vector<std::string> nodes;
  for (const AddressOwner* owner : next.list_owners(address, now)) {
    if (owner->node != state.options.node && std::ranges::count(known, owner->node, &AddressOwner::node) == 0)
      nodes.push_back(owner->node);
  }
  return nodes;
}

// A stream without a verdict can belong to each call that held its port while it ran.
std::vector<LegId> list_possible_legs(const EngineState& state, const Stream& stream) {
  std::vector<LegId> legs = stream.ranges.back().verdict.get_affected_legs();
  if (!legs.empty() || stream.ranges.back().state == StreamRange::State::kFinal) return legs;
  for (const MediaBinding* binding : state.bindings.find_bindings(stream.get_local_endpoint())) {
    if (binding->range.overlaps({stream.first_time, stream.last_time}) &&
        std::ranges::count(legs, binding->call.leg) == 0)
      legs.push_back(binding->call.leg);
  }
  return legs;
}

using OwnersByAddress = std::map<IpAddress, std::vector<std::string>>;

// Reports the streams whose last packet is in `last_times`.
void report_streams(EngineState& state, const OwnersByAddress& new_owners, TimeRange last_times) {
  for (uint32_t index = 0; index < state.streams.get_slot_count(); ++index) {
    const Stream& stream = state.streams.get_slot(index);
    if (stream.ranges.empty() || stream.key.kind != StreamKind::kRtp ||
        !last_times.contains(stream.last_time))
      continue;
    const auto owners = new_owners.find(stream.get_local_endpoint().address);
    if (owners == new_owners.end()) continue;
    for (const LegId& leg : list_possible_legs(state, stream)) {
      const auto holds_port = [&](const MediaBinding* binding) {
        const bool is_own =
            binding->call.has_leg(leg) || stream.ranges.back().verdict.is_attributed_to(binding->call);
        return is_own && binding->range.end + kTimeTolerance > stream.last_time;
      };
      if (std::ranges::any_of(state.bindings.find_bindings(stream.get_local_endpoint()), holds_port))
        continue;
      // The address may have returned before this node learned of the move.
      const Timestamp start = std::max(stream.first_time, last_times.start);
      for (const std::string& node : owners->second) {
        state.add_gap(
            leg, {start, stream.last_time + kMaxTrailDuration}, get_gap_reason_name(GapReason::kAddressMoved),
            "The address moved while packets from " + format_addresses(stream.key) + " outlasted the call");
        state.output.records.back().set_node(node);
        state.output.records.back().mutable_gap()->set_excludes_audio(true);
      }
    }
  }
}

}  // namespace

void report_trailing_streams(EngineState& state, const Topology& next) {
  OwnersByAddress new_owners;
  for (const auto& [address, history] : next.compute_change_from(*state.topology).owners)
    new_owners[address] = list_new_owners(state, next, address);
  report_streams(state, new_owners, {state.now - kMaxTakeoverDelay, kMaxTimestamp});
}

void report_trailing_streams(EngineState& state, const pb::PeerUpdate& update) {
  for (const pb::ResumedAddress& resumed : update.resumed_addresses()) {
    const Timestamp time = std::clamp<Timestamp>(resumed.time(), 0, state.now);
    const IpAddress address = decode_endpoint(resumed.address()).address;
    // A new owner is reported with the change of the topology.
    const Topology::Owners owners = state.topology->list_owners(address, {state.now, state.now + 1});
    if (std::ranges::count(owners, update.sender(), &AddressOwner::node) == 0) continue;
    report_streams(state, {{address, {update.sender()}}}, {time - kMaxTakeoverDelay, time + kTimeTolerance});
  }
}

}  // namespace callcap

#include "correlate/shared_address_monitor.h"

#include "base/range_algebra.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "signaling/tracker_output.h"

namespace callcap {
namespace {

// An address without RTP for this long may be on another node.
constexpr Duration kIdleTimeout = kSecond;
// After this time with media, the former owners know of this node and expect it to confirm their bindings.
constexpr Duration kNewOwnerDuration = 10 * kMinute;
// A node notices within this time that it has lost an address.
constexpr Duration kMaxReleaseError = 2 * kSecond;
// Of one address in one report.
constexpr size_t kMaxListedStreamCount = 64;

// Returns the ends of `stream` that can be on this node.
absl::InlinedVector<Endpoint, 2> list_local_endpoints(const EngineState& state, const Stream& stream) {
  if (stream.is_sent != stream.is_received) return {stream.get_local_endpoint()};
  for (const Endpoint& endpoint : {stream.key.destination, stream.key.source}) {
    if (std::ranges::count(state.topology->get_history(endpoint.address), state.options.node,
                           &AddressOwner::node) != 0)
      return {endpoint};
  }
  return {stream.key.destination, stream.key.source};
}

// Returns a range that contains the packets of `stream` in `window` that have no owner.
TimeRange find_unattributed_range(const Stream& stream, TimeRange window) {
  TimeRange result;
  for (size_t index = 0; index < stream.ranges.size(); ++index) {
    const StreamRange& range = stream.ranges[index];
    if (range.state != StreamRange::State::kPending && range.verdict.is_attributed()) continue;
    result = enclose_ranges(result,
                            intersect_ranges(window, {range.start, stream.get_last_packet_time(index) + 1}));
  }
  return result;
}

// Returns the time for which an address has none of `owners` after `released` has ended.
TimeRange find_unowned_range(const std::vector<AddressOwner>& owners, const AddressOwner& released) {
  const Timestamp time = released.range.end;
  TimeRange range = {time - kMaxReleaseError, time + Topology::kReleasedAddressTimeout};
  for (const AddressOwner& next : owners) {
    if (next.basis != AddressOwner::Basis::kRegistered || next.range.end <= time) continue;
    if (next.node != released.node && next.range.start <= time + kMaxReleaseError) return {};
    range.end = std::min(range.end, next.range.start + kMaxReleaseError);
  }
  return range;
}

RangeSet find_unowned_times(const Topology& topology, const std::string& node) {
  RangeSet times;
  for (const auto& [address, owners] : topology.compute_change_from({}).owners) {
    for (const AddressOwner& owner : owners) {
      if (owner.node == node && owner.range.end != kMaxTimestamp)
        times.add_range(find_unowned_range(owners, owner));
    }
  }
  return times;
}

pb::Loss make_loss(const EngineState& state, const StreamKey& key, Endpoint local, TimeRange range) {
  pb::Loss loss;
  *loss.mutable_range() = to_proto(range);
  loss.set_endpoint(encode_endpoint(local));
  if (key.kind == StreamKind::kRtp) loss.set_ssrc(key.ssrc);
  if (key.kind == StreamKind::kRtcp) local.port &= ~1;
  loss.set_binding_key(make_binding_key(local, state.options.hash_key));
  return loss;
}

}  // namespace

bool SharedAddressMonitor::is_shared(const IpAddress& address) const {
  const std::vector<AddressOwner>& owners = state_.topology->get_history(address);
  const size_t local_count = std::ranges::count(owners, state_.options.node, &AddressOwner::node);
  return local_count != 0 && local_count < owners.size();
}

void SharedAddressMonitor::announce_resumption(const IpAddress& address, Timestamp time) {
  for (const AddressOwner* owner : state_.topology->list_owners(address, {time - kMinute, kMaxTimestamp})) {
    if (owner->node == state_.options.node) continue;
    pb::ResumedAddress& resumed = *state_.open_peer_update(owner->node).add_resumed_addresses();
    resumed.set_address(encode_endpoint({address}));
    resumed.set_time(time);
  }
}

void SharedAddressMonitor::invalidate_earlier_signaling(const IpAddress& address, Timestamp resumption_time) {
  const Timestamp time = resumption_time - 2 * kMaxReleaseError;
  const AddressOwner* owner = state_.topology->find_owner(address, time);
  if (owner && owner->node != state_.options.node) state_.coverage.add_local_signaling_loss({time, time + 1});
}

void SharedAddressMonitor::scan_topology() {
  if (std::exchange(scanned_topology_, state_.topology) == state_.topology) return;
  unowned_times_ = find_unowned_times(*state_.topology, state_.options.node);
  has_shared_address_ = std::ranges::any_of(state_.topology->compute_change_from({}).owners,
                                            [this](const auto& entry) { return is_shared(entry.first); });
}

void SharedAddressMonitor::examine_streams() {
  scan_topology();
  if (!has_shared_address_) return resumption_times_.clear();
  const Timestamp idle_time = state_.now - kIdleTimeout;
  std::map<IpAddress, bool> is_shared_by_address;
  std::map<IpAddress, Timestamp> start_times;
  for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
    const Stream& stream = state_.streams.get_slot(index);
    if (stream.last_time < idle_time || stream.ranges.empty() || stream.key.kind != StreamKind::kRtp)
      continue;
    const Endpoint& local = stream.get_local_endpoint();
    const auto [entry, is_new] = is_shared_by_address.try_emplace(local.address);
    if (is_new) entry->second = is_shared(local.address);
    if (!entry->second) continue;
    Timestamp& start_time = start_times.try_emplace(local.address, kMaxTimestamp).first->second;
    start_time = std::min(start_time, stream.first_time < idle_time ? state_.now : stream.first_time);
  }
  std::erase_if(resumption_times_, [&](const auto& entry) { return !start_times.contains(entry.first); });
  for (const auto& [address, start_time] : start_times) {
    if (!resumption_times_.try_emplace(address, start_time).second) continue;
    announce_resumption(address, start_time);
    invalidate_earlier_signaling(address, start_time);
  }
}

bool SharedAddressMonitor::may_be_unknown_owner(const Stream& stream, const IpAddress& address) const {
  const auto is_local = [this](const AddressOwner& owner) { return owner.node == state_.options.node; };
  if (std::ranges::all_of(state_.topology->get_history(address), is_local)) return false;
  // Most other UDP belongs to no call.
  if (!stream.key.has_ssrc()) {
    const AddressOwner* owner =
        state_.topology->find_owner(address, stream.first_time, AddressOwner::Basis::kReceivesMedia);
    return !owner || !is_local(*owner);
  }
  const auto resumption = resumption_times_.find(address);
  return resumption == resumption_times_.end() || stream.first_time < resumption->second + kNewOwnerDuration;
}

void SharedAddressMonitor::add_losses(const IpAddress& address, std::vector<pb::Loss> losses) {
  if (losses.size() > kMaxListedStreamCount) {
    TimeRange range;
    for (const pb::Loss& loss : std::exchange(losses, {}))
      range = enclose_ranges(range, from_proto(loss.range()));
    *losses.emplace_back().mutable_range() = to_proto(range);
  }
  const Topology& topology = *state_.topology;
  if (topology.list_owners(address, {state_.now, kMaxTimestamp}).size() > Topology::kMaxSharingNodeCount)
    return;
  for (const AddressOwner* owner : topology.list_owners(address, {0, kMaxTimestamp})) {
    if (owner->node == state_.options.node) continue;
    for (pb::Loss loss : losses) {
      loss.set_reason(get_gap_reason_name(GapReason::kAddressMoved));
      loss.set_address_owner(owner->node);
      state_.output.losses.push_back(std::move(loss));
    }
  }
}

void SharedAddressMonitor::report_unattributed_media(TimeRange range) {
  std::map<IpAddress, std::vector<pb::Loss>> losses;
  for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
    if (!state_.streams.is_undecided(index)) continue;
    const Stream& stream = state_.streams.get_slot(index);
    if (stream.last_time < range.start || stream.key.kind == StreamKind::kIcmp) continue;
    const TimeRange unattributed = find_unattributed_range(stream, range);
    if (unattributed.is_empty()) continue;
    for (const Endpoint& local : list_local_endpoints(state_, stream)) {
      if (may_be_unknown_owner(stream, local.address))
        losses[local.address].push_back(make_loss(state_, stream.key, local, unattributed));
    }
  }
  for (auto& [address, address_losses] : losses) add_losses(address, std::move(address_losses));
}

void SharedAddressMonitor::report_released_addresses(TimeRange range) {
  scan_topology();
  const TimeRange unowned = get_enclosing_range(unowned_times_.get_intersection(range));
  if (unowned.is_empty()) return;
  pb::Loss& loss = state_.output.losses.emplace_back();
  *loss.mutable_range() = to_proto(unowned);
  loss.set_reason(get_gap_reason_name(GapReason::kAddressMoved));
  loss.set_address_owner(state_.options.node);
}

void SharedAddressMonitor::report_losses(TimeRange range) {
  report_unattributed_media(range);
  report_released_addresses(range);
}

}  // namespace callcap

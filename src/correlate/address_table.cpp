#include "correlate/address_table.h"

#include "records/conversions.h"
#include "slicing/prefetch.h"

namespace callcap {
namespace {

using Basis = AddressOwner::Basis;

// A stream is examined each second while it is younger than kNewStreamAge, and then at kRenewalInterval.
constexpr Duration kNewStreamAge = 3 * kSecond;
constexpr Duration kRenewalInterval = 30 * kSecond;
constexpr Duration kObservedClaimLifetime = 4 * kRenewalInterval;
// Of a claim that is not renewed: a discovered public address, or a registration that etcd may not
// distribute.
constexpr Duration kLastingClaimLifetime = kDay;
// Exceeds the time for which withheld packets can still be attributed.
constexpr Duration kExpiredSenderRetention = 5 * kHour;
constexpr Duration kRegistrationAnnouncementTime = 10 * kMinute;
// A switch floods a few frames to all its ports.
constexpr uint32_t kMinReceivedPacketCount = 10;
constexpr size_t kMaxClaimedAddressCount = 16384;
constexpr size_t kMaxProbeStreamCount = 1024;
constexpr size_t kMaxPeerStreamCount = 16384;
// Below the time for which a node retains the binding of a short call.
constexpr Duration kProbeInterval = 4 * kSecond;

// True if the node only routes the packets of `sent`.
bool is_routed(const StreamTable& streams, const Stream& sent) {
  return std::ranges::any_of(streams.find_slots(sent.key.source), [&](uint32_t index) {
    const StreamKey& other = streams.get_slot(index).key;
    return other.direction == Direction::kIngress && other.source == sent.key.source &&
           other.kind != StreamKind::kIcmp;
  });
}

// Returns the leg that has both addresses of `received`, if they carry concurrent RTP of another sender.
LegId find_holder_with_other_stream(const StreamTable& streams, const BindingTable& bindings,
                                    const Stream& received) {
  const StreamKey& key = received.key;
  const BindingList holders = bindings.list_pair_bindings(key.destination, key.source);
  const auto is_concurrent = [&](uint32_t index) {
    const Stream& other = streams.get_slot(index);
    return &other != &received && other.key.kind == StreamKind::kRtp && other.key.has_same_addresses(key) &&
           other.key.has_same_capture_point(key) && other.last_time + kTimeTolerance > received.first_time &&
           other.first_time < received.last_time + kTimeTolerance;
  };
  return !holders.empty() && std::ranges::any_of(streams.find_slots(key.source), is_concurrent)
             ? holders.back()->call.leg
             : LegId{};
}

bool is_valid_range(const TimeRange& range) { return range.start >= 0 && range.end <= kMaxTimestamp; }

}  // namespace

std::optional<Timestamp> AddressTable::find_release_time(const TopologyChange& change) const {
  std::optional<Timestamp> time;
  for (const auto& [address, owners] : change.owners) {
    for (const AddressOwner& owner : owners) {
      const AddressOwner* own = find_registration(address, node_, owner.range.start);
      if (!own) continue;
      if (owner.node == node_ && owner.range.end < own->range.end)
        time = std::min(owner.range.end, time.value_or(kMaxTimestamp));
      if (owner.node != node_ && !find_registration(address, owner.node, owner.range.start))
        time = std::min(owner.range.start, time.value_or(kMaxTimestamp));
    }
  }
  return time;
}

void AddressTable::apply_change(const TopologyChange& change) {
  registered_.apply_change(change);
  has_changed_ = true;
}

void AddressTable::add_peer_update(const pb::PeerUpdate& update) {
  for (const pb::AddressClaim& claim : update.address_claims()) {
    if (!is_valid_range(from_proto(claim.range()))) continue;
    store_claim(decode_endpoint(claim.address()).address,
                {claim.node(), decode_endpoint(claim.local_address()).address, from_proto(claim.range()),
                 claim.is_sender() ? Basis::kSendsMedia : Basis::kReceivesMedia});
  }
  for (const pb::UnboundStream& stream : update.unbound_streams()) {
    if (peer_streams_.size() == kMaxPeerStreamCount) break;
    peer_streams_.push_back({update.sender(), decode_endpoint(stream.local()),
                             decode_endpoint(stream.remote()), stream.start(),
                             from_proto(stream.port_holder())});
  }
}

AddressTable::Claim* AddressTable::store_claim(const IpAddress& address, AddressOwner owner) {
  if (claims_.size() == kMaxClaimedAddressCount && !claims_.contains(address)) return nullptr;
  std::vector<Claim>& claims = claims_[address];
  const Timestamp expiry_time = std::exchange(owner.range.end, kMaxTimestamp);
  auto claim =
      std::ranges::find_if(claims, [&](const Claim& other) { return other.owner.node == owner.node; });
  if (claim == claims.end()) {
    claim = claims.emplace(claim);
  } else if (!is_superseded(address, claim->owner)) {
    owner.basis = std::min(owner.basis, claim->owner.basis);
    owner.range.start = std::min(owner.range.start, claim->owner.range.start);
  }
  has_changed_ |= claim->owner != owner;
  if (claim->owner != owner) *claim = {std::move(owner)};
  claim->expiry_time = std::max(claim->expiry_time, expiry_time);
  return &*claim;
}

void AddressTable::expire_claims(Timestamp now) {
  has_changed_ |= std::erase_if(expired_senders_, [&](const ExpiredSender& sender) {
                    return sender.owner.range.end + kExpiredSenderRetention <= now;
                  }) > 0;
  const auto is_expired = [&](const Claim& claim) { return claim.expiry_time <= now; };
  for (auto& [address, claims] : claims_) {
    for (const Claim& claim : claims) {
      if (is_expired(claim) && claim.owner.basis == Basis::kSendsMedia &&
          !is_superseded(address, claim.owner) && expired_senders_.size() < kMaxClaimedAddressCount)
        expired_senders_.emplace_back(ExpiredSender{address, claim.owner}).owner.range.end =
            claim.expiry_time;
    }
    has_changed_ |= std::erase_if(claims, is_expired) > 0;
  }
  std::erase_if(claims_, [](const auto& entry) { return entry.second.empty(); });
}

const AddressOwner* AddressTable::find_registration(const IpAddress& address, const std::string& node,
                                                    Timestamp time) const {
  for (const AddressOwner& owner : registered_.get_history(address)) {
    if (owner.node == node && owner.range.contains(time)) return &owner;
  }
  return nullptr;
}

bool AddressTable::is_superseded(const IpAddress& address, const AddressOwner& claim) const {
  const bool is_discovered = claim.range.start == 0;
  return is_discovered ? !registered_.get_history(address).empty()
                       : find_registration(address, claim.node, claim.range.start) != nullptr;
}

std::optional<AddressOwner> AddressTable::derive_claim(const IpAddress& address, const TimeRange& use,
                                                       Basis basis, Timestamp now) const {
  if (const AddressOwner* registration = find_registration(address, node_, use.end)) {
    const Timestamp start = registration->range.start;
    if (start <= first_time_ || now > start + kRegistrationAnnouncementTime) return std::nullopt;
    return AddressOwner{node_, address, {start, start + kLastingClaimLifetime}, Basis::kSendsMedia};
  }
  // The end of a registration is dated back to the last time at which the node had the address.
  if (find_registration(address, node_, use.end - kNewStreamAge)) return std::nullopt;
  return AddressOwner{node_, address, {use.start, now + kObservedClaimLifetime}, basis};
}

std::optional<AddressOwner> AddressTable::derive_media_claim(const StreamTable& streams, const Stream& stream,
                                                             const IpAddress& address, Timestamp now) const {
  const TimeRange use = {stream.first_time, stream.last_time};
  if (find_registration(address, node_, use.end)) return derive_claim(address, use, Basis::kSendsMedia, now);
  if (registered_.get_history(address).empty()) return std::nullopt;
  const bool is_source = address == stream.key.source.address;
  const IpAddress& remote = (is_source ? stream.key.destination : stream.key.source).address;
  // Without a direction, either end of a stream between two cluster addresses can be this node.
  const bool is_sender = is_source && (!stream.is_received || registered_.get_history(remote).empty()) &&
                         !is_routed(streams, stream);
  if (!is_sender && stream.counters.packet_count < kMinReceivedPacketCount) return std::nullopt;
  return derive_claim(address, use, is_sender ? Basis::kSendsMedia : Basis::kReceivesMedia, now);
}

void AddressTable::announce_claim(const IpAddress& address, AddressOwner owner, Timestamp now,
                                  pb::PeerUpdate& update) {
  Claim* claim = store_claim(address, std::move(owner));
  if (!claim || now < claim->announcement_time + kRenewalInterval) return;
  claim->announcement_time = now;
  pb::AddressClaim& message = *update.add_address_claims();
  message.set_node(claim->owner.node);
  message.set_address(encode_endpoint({address}));
  message.set_local_address(encode_endpoint({claim->owner.local_address}));
  *message.mutable_range() = to_proto(TimeRange{claim->owner.range.start, claim->expiry_time});
  message.set_is_sender(claim->owner.basis == Basis::kSendsMedia);
}

std::optional<pb::PeerUpdate> AddressTable::examine_streams(const StreamTable& streams,
                                                            const BindingTable& bindings, Tracker& tracker,
                                                            Timestamp now, bool has_silent_proxy) {
  if (first_time_ == 0) first_time_ = now;
  // Without a topology, the node stands in for every host.
  if (registered_.get_sites().empty()) return std::nullopt;
  expire_claims(now);
  pb::PeerUpdate update;
  std::vector<UnboundStream> unbound;
  std::vector<UnboundStream> streams_on_released_ports;
  const bool is_renewal_due = now % kRenewalInterval == 0;
  if (is_renewal_due) unbound_stream_count_ = 0;
  for (uint32_t index = 0; index < streams.get_slot_count(); ++index) {
    const Stream& stream = streams.get_slot(index);
    const Duration age = now - streams.get_first_time(index);
    if ((age > kNewStreamAge && !is_renewal_due) || stream.ranges.empty()) continue;
    const StreamKey& key = stream.key;
    if (key.kind == StreamKind::kIcmp) continue;
    for (const auto& [endpoint, is_local] :
         {std::pair(key.source, stream.is_sent), {key.destination, stream.is_received}}) {
      if (!is_local) continue;
      if (std::optional<AddressOwner> owner = derive_media_claim(streams, stream, endpoint.address, now))
        announce_claim(endpoint.address, *std::move(owner), now, update);
    }
    if (key.kind != StreamKind::kRtp || age <= kNewStreamAge - kSecond ||
        stream.is_sent == stream.is_received || stream.ranges.back().verdict.is_attributed())
      continue;
    const LegId port_holder = stream.is_received && registered_.get_history(key.source.address).empty()
                                  ? find_holder_with_other_stream(streams, bindings, stream)
                                  : LegId{};
    const auto lacks_stream = [&](const MediaBinding* binding) {
      return binding->is_offer() || !binding->range.overlaps({stream.first_time, stream.last_time + 1});
    };
    if (port_holder != LegId{} || bindings.find_bindings(stream.get_local_endpoint()).empty())
      unbound.push_back(
          {node_, stream.get_local_endpoint(), stream.get_remote_endpoint(), stream.first_time, port_holder});
    else if (std::ranges::all_of(bindings.find_bindings(stream.get_local_endpoint()), lacks_stream))
      streams_on_released_ports.push_back(
          {node_, stream.get_local_endpoint(), stream.get_remote_endpoint(), stream.first_time, {}, true});
    // A stream that is older than the engine can be of a call whose signaling is older too.
    unbound_stream_count_ += stream.is_sent && age > kMaxStaleTime && stream.last_time + kSecond > now &&
                             stream.first_time > first_time_ + kRenewalInterval &&
                             find_registration(key.source.address, node_, now) &&
                             stream.ranges.back().verdict.get_kind() == Verdict::Kind::kUnknown &&
                             bindings.find_bindings(key.source).empty();
  }
  for (const auto& [address, use] : tracker.take_sending_addresses()) {
    if (std::optional<AddressOwner> owner = derive_claim(address, use, Basis::kSendsMedia, now))
      announce_claim(address, *std::move(owner), now, update);
  }
  add_probes(unbound, now, update);
  std::ranges::move(streams_on_released_ports, std::back_inserter(unbound));
  for (UnboundStream& stream : unbound) stream.has_silent_proxy = has_silent_proxy;
  discover_addresses(std::move(unbound), tracker, now, update);
  return update.ByteSizeLong() > 0 ? std::optional(std::move(update)) : std::nullopt;
}

void AddressTable::discover_addresses(std::vector<UnboundStream> unbound, Tracker& tracker, Timestamp now,
                                      pb::PeerUpdate& update) {
  std::ranges::move(std::exchange(peer_streams_, {}), std::back_inserter(unbound));
  if (unbound.empty()) return;
  for (auto& [address, owner] : tracker.match_unbound_streams(unbound)) {
    const bool is_translated = address != owner.local_address;
    if (!registered_.get_history(address).empty() ||
        (is_translated && !find_registration(owner.local_address, owner.node, now)))
      continue;
    // Earlier calls used the address too.
    owner.range = {0, now + kLastingClaimLifetime};
    owner.basis = is_translated ? Basis::kSendsMedia : Basis::kReceivesMedia;
    announce_claim(address, std::move(owner), now, update);
  }
}

// Reports each stream once, when it is new.
void AddressTable::add_probes(std::span<const UnboundStream> unbound, Timestamp now, pb::PeerUpdate& update) {
  std::ranges::copy_if(unbound, std::back_inserter(unreported_streams_),
                       [&](const UnboundStream& stream) { return now - stream.start <= kNewStreamAge; });
  if (unreported_streams_.empty() || now < probe_time_ + kProbeInterval) return;
  probe_time_ = now;
  const std::vector<UnboundStream> streams = std::exchange(unreported_streams_, {});
  const size_t step = (streams.size() + kMaxProbeStreamCount - 1) / kMaxProbeStreamCount;
  for (size_t index = 0; index < streams.size(); index += step) {
    pb::UnboundStream& probe = *update.add_unbound_streams();
    probe.set_local(encode_endpoint(streams[index].local));
    probe.set_remote(encode_endpoint(streams[index].remote));
    probe.set_start(streams[index].start);
    if (streams[index].port_holder != LegId{})
      *probe.mutable_port_holder() = to_proto(streams[index].port_holder);
  }
}

std::shared_ptr<const Topology> AddressTable::take_changed_topology() {
  if (!std::exchange(has_changed_, false)) return nullptr;
  const auto topology = std::make_shared<Topology>(registered_);
  topology->set_local_node(node_);
  for (const auto& [address, claims] : claims_) {
    for (const Claim& claim : claims) {
      if (!is_superseded(address, claim.owner)) topology->add_address(address, claim.owner);
    }
  }
  for (const auto& [address, sender] : expired_senders_) topology->add_expired_sender(address, sender);
  return topology;
}

}  // namespace callcap

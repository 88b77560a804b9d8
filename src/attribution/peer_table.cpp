#include "attribution/peer_table.h"

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kAttributionRetention = 20 * kSecond;
constexpr Duration kMaxEngineLag = kHour;
// Of one stream. Beyond it, the oldest ranges become one ambiguous range.
constexpr size_t kMaxRangeCount = 4096;

Endpoint get_local_endpoint(const Endpoint& endpoint, const Topology& topology, Timestamp time) {
  const AddressOwner* owner = topology.find_owner(endpoint.address, time);
  return owner && !owner->local_address.is_unspecified() ? Endpoint{owner->local_address, endpoint.port}
                                                         : endpoint;
}

Ownership parse_ownership(const pb::AttributedRange& range) {
  const bool is_valid_kind = pb::AttributedRange::Kind_IsValid(range.kind());
  Ownership ownership{.kind = is_valid_kind ? static_cast<Ownership::Kind>(range.kind())
                                            : Ownership::Kind::kAmbiguous};
  if (ownership.is_attributed()) {
    ownership.sender = range.sender() <= 2 ? static_cast<Party>(range.sender()) : Party::kUnknown;
    ownership.is_shed = range.is_shed();
    ownership.call = {from_proto(range.leg()), from_proto(range.has_root() ? range.root() : range.leg())};
    ownership.call.time = std::clamp<Timestamp>(range.start(), 0, kMaxTimestamp) -
                          std::clamp(range.call_age(), -kMaxTimestamp / 2, kMaxTimestamp / 2);
  }
  // The addresses that the receiver sees say nothing about the origin of a forwarded copy.
  if (ownership.kind == Ownership::Kind::kUnknown && range.is_forwarded()) ownership.set_ambiguous();
  if (ownership.is_attributed()) return ownership;
  for (const pb::LegId& leg : range.candidates()) ownership.insert_candidate(from_proto(leg));
  return ownership;
}

}  // namespace

StreamKey make_peer_key(const StreamHistory& stream, const Topology& topology, Timestamp time) {
  const StreamKey& key = stream.key;
  return {.source = get_local_endpoint(key.source, topology, time),
          .destination = get_local_endpoint(key.destination, topology, time),
          .ssrc = key.ssrc,
          .sequence_space = stream.first_sequence_number,
          .kind = key.kind};
}

StreamKey get_peer_key(const pb::MediaItem& item) {
  return {.source = decode_endpoint(item.source()),
          .destination = decode_endpoint(item.destination()),
          .ssrc = item.ssrc(),
          .sequence_space = item.first_sequence_number(),
          .kind = static_cast<StreamKind>(item.stream_kind())};
}

pb::MediaItem make_media_item(const StreamKey& peer_key) {
  pb::MediaItem item;
  item.set_source(encode_endpoint(peer_key.source));
  item.set_destination(encode_endpoint(peer_key.destination));
  item.set_ssrc(peer_key.ssrc);
  item.set_first_sequence_number(peer_key.sequence_space);
  item.set_stream_kind(static_cast<uint32_t>(peer_key.kind));
  return item;
}

uint32_t get_receipt_key(const StreamKey& key) {
  return static_cast<uint32_t>(hash_integer(key.ssrc, key.destination.port)) | 1;
}

pb::AttributedRange to_proto(const StreamRange& range) {
  const Verdict& verdict = range.verdict;
  pb::AttributedRange result;
  result.set_start(range.start);
  result.set_kind(static_cast<pb::AttributedRange::Kind>(verdict.get_kind()));
  result.set_is_forwarded(range.is_relayed);
  result.set_sender(static_cast<uint32_t>(verdict.sender));
  result.set_needs_receipt(verdict.is_captured() && !range.descriptor.is_signaled);
  result.set_is_shed(verdict.is_shed);
  if (verdict.is_attributed()) {
    *result.mutable_leg() = to_proto(verdict.get_call().leg);
    result.set_call_age(range.start - verdict.get_call().time);
  }
  if (verdict.get_call().root != verdict.get_call().leg)
    *result.mutable_root() = to_proto(verdict.get_call().root);
  for (const LegId& leg : verdict.candidates) *result.add_candidates() = to_proto(leg);
  return result;
}

const UpstreamAttribution& PeerTable::add_attribution(const std::string& sender, const pb::MediaItem& item,
                                                      bool sender_sees_sip, Timestamp now) {
  Peer& peer = peers_[sender];
  UpstreamAttribution& attribution = attributions_[get_peer_key(item)];
  attribution.known_until = std::max(attribution.known_until, item.attribution().known_until());
  // A node that is catching up receives attributions long before it reads their packets.
  attribution.update_time = std::clamp(attribution.known_until, now, now + kMaxEngineLag);
  for (const pb::AttributedRange& range : item.attribution().ranges()) {
    attribution.owners[std::clamp<Timestamp>(range.start(), 0, kMaxTimestamp)] = parse_ownership(range);
    peer.has_forwarded_media |= range.is_forwarded();
    // A relay's transcoded stream is no copy either.
    peer.has_originated_media |= !range.is_forwarded() && sender_sees_sip;
  }
  auto& owners = attribution.owners;
  while (owners.size() > kMaxRangeCount) {
    const auto second = std::next(owners.begin());
    owners.begin()->second = {.kind = Verdict::Kind::kAmbiguous,
                              .candidates = second->second.get_affected_legs()};
    owners.erase(second);
  }
  return attribution;
}

void PeerTable::expire_entries(Timestamp now, const std::function<bool(const StreamKey&)>& is_needed) {
  attributions_.erase_if([&](const auto& entry) {
    return entry.second.update_time + kAttributionRetention < now && !is_needed(entry.first);
  });
}

const UpstreamAttribution* PeerTable::find_attribution(const StreamKey& peer_key) const {
  const auto entry = attributions_.find(peer_key);
  return entry == attributions_.end() ? nullptr : &entry->second;
}

bool PeerTable::is_media_endpoint(const std::string& node) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.has_originated_media && !peer->second.has_forwarded_media;
}

}  // namespace callcap

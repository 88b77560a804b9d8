#include "correlate/peer_table.h"

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kAttributionRetention = 20 * kSecond;
// An endpoint sends no periodic watermark. While other bindings are missing, its own may be too, except in
// this time after the start of a binding.
constexpr Duration kEndpointBindingValidity = kSecond;
constexpr Duration kPeerRetention = kHour;
// Of one stream. Beyond it, the oldest ranges become one ambiguous range.
constexpr size_t kMaxVerdictCount = 4096;

Endpoint get_local_endpoint(const Endpoint& endpoint, const Topology& topology, Timestamp time) {
  const AddressOwner* owner = topology.find_owner(endpoint.address, time);
  return owner && !owner->local_address.is_unspecified() ? Endpoint{owner->local_address, endpoint.port}
                                                         : endpoint;
}

Verdict parse_verdict(const pb::AttributedRange& range) {
  const bool is_valid_kind = pb::AttributedRange::Kind_IsValid(range.kind());
  Verdict verdict{.kind =
                      is_valid_kind ? static_cast<Verdict::Kind>(range.kind()) : Verdict::Kind::kAmbiguous};
  if (verdict.is_attributed()) {
    verdict.evidence = Evidence::kUpstream;
    verdict.sender = range.sender() <= 2 ? static_cast<Party>(range.sender()) : Party::kUnknown;
    verdict.is_shed = range.is_shed();
    verdict.call = {from_proto(range.leg()), from_proto(range.has_root() ? range.root() : range.leg())};
    verdict.call.time = std::clamp<Timestamp>(range.start(), 0, kMaxTimestamp) -
                        std::clamp(range.call_age(), -kMaxTimestamp / 2, kMaxTimestamp / 2);
  }
  // The addresses that the receiver sees say nothing about the origin of a forwarded copy.
  if (verdict.kind == Verdict::Kind::kUnknown && range.is_forwarded()) verdict.set_ambiguous();
  if (verdict.is_attributed()) return verdict;
  for (const pb::LegId& leg : range.candidates()) verdict.insert_candidate(from_proto(leg));
  return verdict;
}

}  // namespace

StreamKey make_peer_key(const Stream& stream, const Topology& topology, Timestamp time) {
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
  result.set_kind(static_cast<pb::AttributedRange::Kind>(verdict.kind));
  result.set_is_forwarded(!range.origins.empty());
  result.set_sender(static_cast<uint32_t>(verdict.sender));
  result.set_needs_receipt(verdict.is_captured() && !range.descriptor.is_signaled);
  result.set_is_shed(verdict.is_shed);
  if (verdict.is_attributed()) {
    *result.mutable_leg() = to_proto(verdict.call.leg);
    result.set_call_age(range.start - verdict.call.time);
  }
  if (verdict.call.root != verdict.call.leg) *result.mutable_root() = to_proto(verdict.call.root);
  for (const LegId& leg : verdict.candidates) *result.add_candidates() = to_proto(leg);
  return result;
}

void PeerTable::add_watermark(const pb::PeerUpdate& update) {
  Peer& peer = peers_[update.sender()];
  const bool sends_bindings = peer.is_periodic || update.is_periodic();
  for (const pb::TimeRange& loss : update.signaling_losses()) {
    if (sends_bindings && peer.losses.find_overlap(from_proto(loss)) != from_proto(loss))
      peer.losses.add_range(from_proto(loss));
  }
  if (update.watermark() < peer.watermark) return;
  const bool can_change_earliest =
      peer.is_periodic != update.is_periodic() || (peer.is_periodic && peer.watermark == earliest_watermark_);
  peer.watermark = update.watermark();
  peer.is_periodic = update.is_periodic();
  if (can_change_earliest) update_earliest_watermark();
}

void PeerTable::update_earliest_watermark() {
  earliest_watermark_ = kMaxTimestamp;
  for (const auto& [name, peer] : peers_) {
    if (peer.is_periodic) earliest_watermark_ = std::min(earliest_watermark_, peer.watermark);
  }
}

const UpstreamAttribution& PeerTable::add_attribution(const std::string& sender, const pb::MediaItem& item,
                                                      bool sender_sees_sip, Timestamp now) {
  Peer& peer = peers_[sender];
  UpstreamAttribution& attribution = attributions_[get_peer_key(item)];
  attribution.known_until = std::max(attribution.known_until, item.attribution().known_until());
  // A node that is catching up receives attributions long before it reads their packets.
  attribution.update_time = std::clamp(attribution.known_until, now, now + kPeerRetention);
  for (const pb::AttributedRange& range : item.attribution().ranges()) {
    attribution.verdicts[std::clamp<Timestamp>(range.start(), 0, kMaxTimestamp)] = parse_verdict(range);
    peer.has_forwarded_media |= range.is_forwarded();
    // A relay's transcoded stream is no copy either.
    peer.has_originated_media |= !range.is_forwarded() && sender_sees_sip;
  }
  auto& verdicts = attribution.verdicts;
  while (verdicts.size() > kMaxVerdictCount) {
    const auto second = std::next(verdicts.begin());
    verdicts.begin()->second = {.kind = Verdict::Kind::kAmbiguous,
                                .candidates = second->second.get_affected_legs()};
    verdicts.erase(second);
  }
  return attribution;
}

void PeerTable::expire_entries(Timestamp now, const std::function<bool(const StreamKey&)>& is_needed) {
  absl::erase_if(attributions_, [&](const auto& entry) {
    return entry.second.update_time + kAttributionRetention < now && !is_needed(entry.first);
  });
  std::erase_if(peers_, [&](const auto& entry) { return entry.second.watermark < now - kPeerRetention; });
  update_earliest_watermark();
}

const LossHistory& PeerTable::get_losses(const std::string& sender) const {
  const auto peer = peers_.find(sender);
  return peer == peers_.end() ? local_losses_ : peer->second.losses;
}

bool PeerTable::is_confirmed(const MediaBinding& binding, Timestamp time) const {
  const auto peer = peers_.find(binding.sender);
  if (peer != peers_.end() && peer->second.is_periodic &&
      peer->second.watermark < std::min(time + kTimeTolerance, binding.range.end)) {
    return false;
  }
  const bool is_endpoint = peer != peers_.end() && !peer->second.is_periodic;
  if (is_endpoint &&
      time >
          std::max(peer->second.watermark - kTimeTolerance, binding.range.start + kEndpointBindingValidity) &&
      !has_all_bindings({binding.range.start, time})) {
    return false;
  }
  // A stream that appears directly after a loss can have started during it.
  return !get_losses(binding.sender).overlaps({std::max(binding.range.start, time - kSecond), time + 1});
}

bool PeerTable::is_fully_observed(const MediaBinding& binding, Timestamp time) const {
  return is_confirmed(binding, time) && !get_losses(binding.sender).overlaps({binding.range.start, time});
}

bool PeerTable::has_all_bindings(const TimeRange& range) const {
  return !has_silent_sender(range.end) && !local_losses_.overlaps(range) &&
         std::ranges::none_of(peers_, [&](const auto& entry) { return entry.second.losses.overlaps(range); });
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

// The part of Attributor that exchanges MediaItem messages with other nodes.
#include <algorithm>

#include "base/send_time.h"
#include "correlate/attributor.h"
#include "records/conversions.h"
#include "records/receipts.h"

namespace callcap {
namespace {

using State = StreamRange::State;

// An older RTP packet fits too large a share of all sequence numbers to identify a stream.
constexpr Duration kMaxRequestAge = 10 * kSecond;

bool has_same_packet_headers(StreamKey left, const StreamKey& right) {
  left.sequence_space = right.sequence_space;
  return left == right;
}

// True if an RTP packet that another node saw at `time` fits the sequence numbers of `stream`.
bool can_contain_packet(const Stream& stream, uint64_t prefix, Timestamp time) {
  if (time < stream.last_time - kMaxRequestAge || time > stream.last_time + kTimeTolerance) return false;
  return prefix == stream.last_prefix ||
         is_rtp_continuation(prefix, stream.last_prefix, stream.last_time + kTimeTolerance - time);
}

// Returns the streams of this node that the receiver can see with the addresses of `peer_key`, the equal ones
// first. If `is_translated`, a NAT in front of this node can have changed one of the ports. So can one in
// front of the receiver.
std::vector<Stream*> list_sent_streams(EngineState& state, const StreamKey& peer_key, bool is_translated) {
  std::vector<Stream*> streams;
  std::vector<Stream*> translated_streams;
  for (const Endpoint& endpoint : {peer_key.source, peer_key.destination}) {
    for (const uint32_t index : state.streams.find_slots(endpoint, peer_key.ssrc)) {
      Stream& stream = state.streams.get_slot(index);
      StreamKey key = make_peer_key(stream, *state.topology, state.now);
      const bool has_equal_ports = key.has_same_addresses(peer_key);
      key.source.port = peer_key.source.port;
      key.destination.port = peer_key.destination.port;
      if (!stream.is_sent || !has_same_packet_headers(key, peer_key)) continue;
      (has_equal_ports ? streams : translated_streams).push_back(&stream);
      is_translated |= key.destination.address != stream.key.destination.address;
    }
    if (!is_translated) return streams;
  }
  std::ranges::copy(translated_streams, std::back_inserter(streams));
  return streams;
}

// Returns the time from which this node may have missed packets directly before a range, or the range's
// start.
Timestamp find_unobserved_start(const EngineState& state, const Stream& stream, size_t range_index) {
  const StreamRange& range = stream.ranges[range_index];
  const TimeRange pause = {range.previous_packet_time + 2 * kTimeTolerance, range.start};
  return range_index > 0 && state.coverage.find_local_loss_start(pause) != kMaxTimestamp ? pause.start
                                                                                         : range.start;
}

// The owner changed at an unknown time between `start` and `later`.
StreamRange make_ambiguous_range(Timestamp start, const StreamRange& earlier, const StreamRange& later) {
  Ownership ownership = earlier.verdict.get_ownership();
  ownership.add_candidates(later.verdict.get_ownership());
  return {.start = start,
          .is_relayed = later.is_relayed,
          .verdict = {ownership.kind, std::move(ownership.candidates)}};
}

// Returns the call of a sender that the withheld `range` copies, if only missing bindings keep its packets
// from that call. Otherwise it returns null.
const LegId* find_probable_owner(const StreamTable& streams, const StreamRange& range) {
  const Stream* origin = range.origins.size() == 1 ? streams.find_stream(range.origins[0].stream) : nullptr;
  if (!origin || range.verdict.is_attributed()) return nullptr;
  const StreamRange& original = origin->find_range(range.start);
  const std::vector<LegId>& candidates = original.verdict.candidates;
  return original.previous_owner != LegId{} && original.verdict.has_unknown_candidate &&
                 candidates.size() == 1
             ? &candidates.front()
             : nullptr;
}

// True if a receiver that takes this node for a media endpoint reaches the verdict of `stream` by itself.
bool is_implied_by_addresses(const Stream& stream) {
  const StreamRange& range = stream.ranges.front();
  const Evidence evidence = range.verdict.evidence;
  return stream.ranges.size() == 1 && range.verdict.is_captured() && range.descriptor.is_signaled &&
         (evidence == Evidence::kBothAddresses || evidence == Evidence::kRelatedStream);
}

}  // namespace

void Attributor::add_media_item(const std::string& sender, const pb::MediaItem& item) {
  if (item.request().is_watermark_only()) {
    state_.open_peer_update(sender);
    return;
  }
  if (item.request().is_handover()) return hand_over_verdict(sender, item);
  if (item.has_request()) return answer_request(sender, item);
  const StreamKey peer_key = get_peer_key(item);
  const auto slots = state_.streams.find_slots(peer_key.destination, peer_key.ssrc);
  const auto has_peer_key = [&](uint32_t index) {
    return make_peer_key(state_.streams.get_slot(index), *state_.topology, state_.now) == peer_key;
  };
  // The node requests the attribution if the stream appears. Until then, the missing receipt gives a gap.
  if (!state_.peers.has_attribution_capacity() && std::ranges::none_of(slots, has_peer_key)) return;
  const auto bindings = state_.bindings.find_bindings(peer_key.destination);
  const bool sender_sees_sip =
      std::ranges::count(bindings.first(std::min(bindings.size(), kMaxUnsharedCount)), sender,
                         &MediaBinding::sender) > 0;
  const UpstreamAttribution& upstream =
      state_.peers.add_attribution(sender, item, sender_sees_sip, state_.now);
  for (const uint32_t index : slots) {
    Stream& stream = state_.streams.get_slot(index);
    const StreamKey key = make_peer_key(stream, *state_.topology, state_.now);
    if (key == peer_key) {
      apply_attribution(stream, item.attribution(), upstream);
    } else if (has_same_packet_headers(key, peer_key)) {
      // The sender may have seen this stream only after the request, and from another first packet.
      for (StreamRange& range : stream.ranges) range.needs_request = true;
    }
  }
  const auto has_same_sender = [&](const Discard& discard) {
    return discard.sender_hash == Discard::kAnySender ||
           discard.sender_hash == Discard::hash_sender(peer_key);
  };
  for (const pb::AttributedRange& range : item.attribution().ranges()) {
    if (!range.has_leg() || range.is_shed()) continue;
    if (range.needs_receipt()) {
      // No binding of this call has installed a filter for the stream.
      filters_.capture_endpoint(peer_key.destination, from_proto(range.leg()),
                                range.start() - kTimeTolerance);
      // An earlier engine of this node may have discarded the stream's packets.
      if (range.start() >= state_.options.state_start)
        set_receipt(state_.add_record(from_proto(range.leg()), range.start()), get_receipt_key(peer_key));
    }
    const TimeRange window = {range.start(), item.attribution().known_until()};
    report_discarded_packets(from_proto(range.leg()), peer_key.destination,
                             discards_.find_overlap(peer_key.destination, window, has_same_sender));
  }
}

void Attributor::apply_attribution(Stream& stream, const pb::StreamAttribution& received,
                                   const UpstreamAttribution& upstream) {
  for (const pb::AttributedRange& range : received.ranges()) {
    const auto entry = upstream.owners.find(range.start());
    if (entry == upstream.owners.end() || entry->second.kind == Verdict::Kind::kUnknown) continue;
    const size_t index = stream.find_range_index(range.start() + kTimeTolerance);
    for (StreamRange& own : std::span(stream.ranges).first(index + 1)) {
      if (own.start >= range.start() - kTimeTolerance && own.verdict.evidence == Evidence::kUpstream &&
          !own.verdict.get_ownership().has_same_owner(entry->second))
        revoke_verdict(stream, own);
    }
    // The owner changed without a discontinuity in the packets, so the time of the change is uncertain here.
    if (stream.get_run_start(index) < range.start() - kTimeTolerance &&
        !stream.ranges[index].verdict.get_ownership().has_same_owner(entry->second)) {
      split_range(stream, range.start() - kTimeTolerance);
      split_range(stream, range.start() + kTimeTolerance);
    }
  }
  // A range reads the verdicts up to the end of its run, and the previous `known_until` can have been too
  // early.
  reopen_ranges(stream, 0);
}

void Attributor::hand_over_verdict(const std::string& sender, const pb::MediaItem& request_item) {
  const StreamKey peer_key = get_peer_key(request_item);
  const pb::AttributionRequest& request = request_item.request();
  for (const uint32_t index : state_.streams.find_slots(peer_key.source, peer_key.ssrc)) {
    const Stream& stream = state_.streams.get_slot(index);
    const Duration elapsed = std::clamp<Timestamp>(request.last_time(), 0, kMaxTimestamp) - stream.last_time;
    if (stream.is_sent || stream.ranges.back().state == State::kPending || elapsed < -kTimeTolerance ||
        !has_same_packet_headers(make_peer_key(stream, *state_.topology, state_.now), peer_key) ||
        !is_rtp_continuation(stream.last_prefix, request.last_rtp_prefix(), elapsed + kTimeTolerance))
      continue;
    pb::MediaItem item = make_media_item(peer_key);
    item.mutable_attribution()->set_known_until(stream.last_time);
    *item.mutable_attribution()->add_ranges() = to_proto(stream.ranges.back());
    return state_.add_media_item(sender, item);
  }
}

void Attributor::answer_request(const std::string& sender, const pb::MediaItem& request_item) {
  const StreamKey peer_key = get_peer_key(request_item);
  const pb::AttributionRequest& request = request_item.request();
  bool has_similar_stream = false;
  for (Stream* stream : list_sent_streams(state_, peer_key, request.is_source_translated())) {
    has_similar_stream = true;
    if (stream->last_time < request.range_start()) continue;
    if (stream->first_sequence_number != peer_key.sequence_space &&
        !can_contain_packet(*stream, request.last_rtp_prefix(), request.last_time()))
      continue;
    stream->first_sequence_number = peer_key.sequence_space;
    // An answer has all later ranges, and a backlog can have several requests for each of them.
    if (std::exchange(answer_time_, state_.now) != state_.now) answered_starts_.clear();
    const size_t index = stream->find_range_index(request.range_start());
    Timestamp& answered_start =
        answered_starts_.try_emplace({sender, peer_key, stream->id}, kMaxTimestamp).first->second;
    if (answered_start <= stream->ranges[index].start) return;
    answered_start = stream->ranges[index].start;
    return send_attribution(*stream, index, sender, peer_key);
  }
  // The stream does not pass a capture point of this node, unless the node lost packets or has removed it, or
  // another node can have the address.
  const TimeRange recent = {state_.now - kStreamIdleTimeout, state_.now};
  if (has_similar_stream || state_.topology->list_owners(peer_key.source.address, recent).size() > 1 ||
      !recent.contains(request.range_start()) || filters_.has_media_loss(recent) ||
      state_.coverage.get_local_signaling_losses().overlaps(recent)) {
    return;
  }
  pb::MediaItem item = make_media_item(peer_key);
  item.mutable_attribution()->set_known_until(state_.now);
  state_.add_media_item(sender, item);
}

void Attributor::send_verdicts(const Stream& stream, size_t first_range_index) {
  const IpAddress& destination = stream.key.destination.address;
  if (!stream.is_sent || stream.key.kind == StreamKind::kIcmp ||
      !state_.find_remote_owner(destination, state_.now))
    return;
  // Mirrors PeerTable::is_media_endpoint of the receivers.
  has_forwarded_media_ |= stream.ranges[first_range_index].is_relayed;
  const bool may_wait = !has_forwarded_media_ && is_implied_by_addresses(stream) &&
                        state_.now - stream.first_time <= kMinEvaluationAge + kTickInterval;
  // Each node that has had a floating address since the range began can have received its packets.
  const TimeRange times = {stream.ranges[first_range_index].start, state_.now + 1};
  for (const AddressOwner* owner :
       state_.topology->list_owners(destination, times, AddressOwner::Basis::kSendsMedia)) {
    if (owner->node != state_.options.node)
      send_attribution(stream, first_range_index, owner->node,
                       make_peer_key(stream, *state_.topology, state_.now),
                       may_wait ? get_send_time(state_.now) : 0);
  }
}

void Attributor::send_attribution(const Stream& stream, size_t first_range_index,
                                  const std::string& destination, const StreamKey& peer_key,
                                  Timestamp send_time) {
  pb::MediaItem item = make_media_item(peer_key);
  pb::StreamAttribution& attribution = *item.mutable_attribution();
  const auto pending = std::ranges::find(stream.ranges, State::kPending, &StreamRange::state);
  Timestamp known_until = state_.now;
  if (pending != stream.ranges.end())
    known_until = find_unobserved_start(state_, stream, pending - stream.ranges.begin());
  // A later call with identical RTP has the same key, so the attribution must not extend into its stream.
  known_until = std::min(known_until, stream.last_time + 2 * kTimeTolerance);
  std::vector<const Stream*> colliding_streams;
  for (const uint32_t index : state_.streams.find_slots(stream.key.source, stream.key.ssrc)) {
    const Stream& other = state_.streams.get_slot(index);
    if (&other == &stream || other.first_sequence_number != stream.first_sequence_number ||
        !has_same_packet_headers(other.key, stream.key))
      continue;
    colliding_streams.push_back(&other);
    if (other.first_time > stream.first_time) known_until = std::min(known_until, other.first_time);
  }
  attribution.set_known_until(known_until);
  for (size_t index = first_range_index; index < stream.ranges.size(); ++index) {
    const StreamRange& range = stream.ranges[index];
    if (range.state == State::kPending) continue;
    const Timestamp start = find_unobserved_start(state_, stream, index);
    if (start < range.start && !range.verdict.has_same_owner(stream.ranges[index - 1].verdict))
      *attribution.add_ranges() = to_proto(make_ambiguous_range(start, stream.ranges[index - 1], range));
    // The receiver cannot tell which of the concurrent streams with one key a range describes.
    std::optional<StreamRange> shared_range;
    for (const Stream* other : colliding_streams) {
      const StreamRange& other_range = other->find_range(range.start);
      if (TimeRange{other->first_time, other->last_time}.contains(range.start) &&
          !other_range.verdict.has_same_owner(range.verdict))
        shared_range = make_ambiguous_range(range.start, other_range, shared_range.value_or(range));
    }
    pb::AttributedRange& sent_range = *attribution.add_ranges() = to_proto(range);
    // A receipt for the later verdict would be published after its expectation, which would briefly give a
    // sealed call a gap. Until that verdict arrives, the call has a gap on the receiver as a candidate.
    if (const LegId* leg = find_probable_owner(state_.streams, range)) {
      *sent_range.mutable_leg() = to_proto(*leg);
      sent_range.set_needs_receipt(true);
    }
    // This replaces the kind, and keeps the leg for the receipt.
    if (shared_range) sent_range.MergeFrom(to_proto(*shared_range));
  }
  // Without a range, the receiver would conclude that this node does not capture the stream.
  if (!attribution.ranges().empty()) state_.add_media_item(destination, item, send_time);
}

void Attributor::send_watermark_requests() {
  const EvidenceCoverage::WatermarkRequests requests = state_.coverage.take_watermark_requests(state_.now);
  for (const std::string& node : requests.other_nodes)
    state_.open_peer_update(node).set_requests_watermark(true);
  for (const std::string& node : requests.sources) {
    pb::MediaItem request;
    request.mutable_request()->set_is_watermark_only(true);
    // Release 0.3.0 takes it for a request for a stream, and answers only if that is recent.
    request.mutable_request()->set_range_start(state_.now - kSecond);
    state_.add_media_item(node, request);
  }
}

void Attributor::send_request(const Stream& stream, const StreamRange& range) {
  pb::MediaItem request = make_media_item(make_peer_key(stream, *state_.topology, state_.now));
  request.mutable_request()->set_range_start(range.start - kTimeTolerance);
  request.mutable_request()->set_is_source_translated(get_peer_key(request).source != stream.key.source);
  request.mutable_request()->set_last_time(stream.last_time);
  request.mutable_request()->set_last_rtp_prefix(stream.last_prefix);
  const bool is_handover = !state_.find_remote_owner(stream.key.source.address, range.start);
  request.mutable_request()->set_is_handover(is_handover);
  const IpAddress& address = (is_handover ? stream.key.destination : stream.key.source).address;
  for (const AddressOwner* owner :
       state_.topology->list_owners(address, {range.start - 2 * kAnswerWindow, stream.last_time + 1})) {
    if (owner->node != state_.options.node) state_.add_media_item(owner->node, request);
  }
}

}  // namespace callcap

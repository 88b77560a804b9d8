// The part of Attributor that exchanges MediaItem messages with other nodes.
#include <algorithm>

#include "correlate/attributor.h"
#include "records/conversions.h"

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

}  // namespace

void Attributor::add_media_item(const std::string& sender, const pb::MediaItem& item) {
  if (item.has_request()) return answer_request(sender, item);
  const StreamKey peer_key = get_peer_key(item);
  const auto slots = state_.streams.find_slots(peer_key.destination);
  const auto has_peer_key = [&](uint32_t index) {
    return make_peer_key(state_.streams.get_slot(index), *state_.topology, state_.now) == peer_key;
  };
  // The node requests the attribution if the stream appears. Until then, the missing receipt gives a gap.
  if (!state_.peers.has_attribution_capacity() && std::ranges::none_of(slots, has_peer_key)) return;
  const bool sender_sees_sip = std::ranges::count(state_.bindings.find_bindings(peer_key.destination), sender,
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
      state_.add_record(from_proto(range.leg()), range.start())
          .mutable_receipt()
          ->set_binding_key(get_receipt_key(peer_key));
    }
    const TimeRange window = {range.start(), item.attribution().known_until()};
    report_discarded_packets(from_proto(range.leg()), peer_key.destination,
                             discards_.find_overlap(peer_key.destination, window, has_same_sender));
  }
}

void Attributor::apply_attribution(Stream& stream, const pb::StreamAttribution& received,
                                   const UpstreamAttribution& upstream) {
  for (const pb::AttributedRange& range : received.ranges()) {
    const auto entry = upstream.verdicts.find(range.start());
    if (entry == upstream.verdicts.end() || entry->second.kind == Verdict::Kind::kUnknown) continue;
    const size_t index = stream.find_range_index(range.start() + kTimeTolerance);
    // The owner changed without a discontinuity in the packets, so the time of the change is uncertain here.
    if (stream.get_run_start(index) < range.start() - kTimeTolerance &&
        !stream.ranges[index].verdict.has_same_owner(entry->second)) {
      split_range(stream, range.start() - kTimeTolerance);
      split_range(stream, range.start() + kTimeTolerance);
    }
  }
  reopen_ranges(stream);
}

void Attributor::answer_request(const std::string& sender, const pb::MediaItem& request_item) {
  const StreamKey peer_key = get_peer_key(request_item);
  const pb::AttributionRequest& request = request_item.request();
  bool has_similar_stream = false;
  for (const uint32_t index : state_.streams.find_slots(peer_key.source)) {
    Stream& stream = state_.streams.get_slot(index);
    const StreamKey key = make_peer_key(stream, *state_.topology, state_.now);
    if (!stream.is_sent || !has_same_packet_headers(key, peer_key)) continue;
    has_similar_stream = true;
    if (stream.last_time < request.range_start()) continue;
    if (key != peer_key && !can_contain_packet(stream, request.last_rtp_prefix(), request.last_time()))
      continue;
    stream.first_sequence_number = peer_key.sequence_space;
    return send_attribution(stream, stream.find_range_index(request.range_start()), sender);
  }
  // The stream does not pass a capture point of this node, unless the node lost packets or has removed it.
  const TimeRange recent = {state_.now - kStreamIdleTimeout, state_.now};
  if (has_similar_stream || !recent.contains(request.range_start()) || filters_.has_media_loss(recent) ||
      state_.peers.get_local_signaling_losses().overlaps(recent)) {
    return;
  }
  pb::MediaItem item = make_media_item(peer_key);
  item.mutable_attribution()->set_known_until(state_.now);
  state_.add_media_item(sender, item);
}

void Attributor::send_attribution(const Stream& stream, size_t first_range_index,
                                  const std::string& destination) {
  pb::MediaItem item = make_media_item(make_peer_key(stream, *state_.topology, state_.now));
  pb::StreamAttribution& attribution = *item.mutable_attribution();
  const auto pending = std::ranges::find(stream.ranges, State::kPending, &StreamRange::state);
  Timestamp known_until = pending == stream.ranges.end() ? state_.now : pending->start;
  // A later call with identical RTP has the same key, so the attribution must not extend into its stream.
  known_until = std::min(known_until, stream.last_time + 2 * kTimeTolerance);
  for (const uint32_t index : state_.streams.find_slots(stream.key.source)) {
    const Stream& other = state_.streams.get_slot(index);
    if (other.first_time > stream.first_time && other.first_sequence_number == stream.first_sequence_number &&
        has_same_packet_headers(other.key, stream.key)) {
      known_until = std::min(known_until, other.first_time);
    }
  }
  attribution.set_known_until(known_until);
  for (const StreamRange& range : std::span(stream.ranges).subspan(first_range_index)) {
    if (range.state != State::kPending) *attribution.add_ranges() = to_proto(range);
  }
  // Without a range, the receiver would conclude that this node does not capture the stream.
  if (!attribution.ranges().empty()) state_.add_media_item(destination, item);
}

void Attributor::send_request(const Stream& stream, const StreamRange& range, const std::string& sender) {
  pb::MediaItem request = make_media_item(make_peer_key(stream, *state_.topology, state_.now));
  request.mutable_request()->set_range_start(range.start - kTimeTolerance);
  request.mutable_request()->set_last_time(stream.last_time);
  request.mutable_request()->set_last_rtp_prefix(stream.last_prefix);
  state_.add_media_item(sender, request);
}

}  // namespace callcap

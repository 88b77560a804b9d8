#include "codec/packet_matcher.h"

#include "base/hash.h"

namespace callcap::codec {
namespace {

bool has_same_bytes(ByteView left, ByteView right) {
  return left.size() == right.size() && (left.data() == right.data() || as_text(left) == as_text(right));
}

}  // namespace

PacketMatcher::PacketMatcher(size_t observation_count) {
  const size_t typical_packet_count = observation_count / 2;
  payloads_.reserve(typical_packet_count);
  packets_.reserve(typical_packet_count);
  first_packets_by_payload_hash_.reserve(typical_packet_count);
}

std::vector<PacketMatch> PacketMatcher::match_track(const Track& track, ByteView payloads) {
  constexpr size_t kPrefetchDistance = 8;
  const size_t earlier_count = packets_.size();
  const size_t earlier_payload_count = payloads_.size();
  std::vector<PacketMatch> matches(track.packets.size());
  size_t expected_index = earlier_count;
  uint16_t sequence_shift = 0;  // A relay may rewrite sequence numbers.
  for (size_t index = 0; index < matches.size(); ++index) {
    const PacketRecord& upcoming = track.packets[std::min(index + kPrefetchDistance, matches.size() - 1)];
    for (const size_t offset : {0u, upcoming.payload_size / 2, upcoming.payload_size}) {
      __builtin_prefetch(payloads.data() + upcoming.payload_offset + offset);
    }
    const PacketRecord& record = track.packets[index];
    DistinctPayload payload{payloads.subspan(record.payload_offset, record.payload_size)};
    const uint16_t sequence_number = load_be16(&record.rtp_prefix[2]);
    if (expected_index < earlier_count &&
        static_cast<uint16_t>(sequence_number - packets_[expected_index].sequence_number) == sequence_shift &&
        has_same_bytes(payload.bytes, payloads_[packets_[expected_index].payload_index].bytes)) {
      matches[index] = {static_cast<uint32_t>(expected_index), packets_[expected_index].payload_index};
    } else {
      if (!track.header.empty()) payload.rtp_payload_type = record.rtp_prefix[1] & 0x7f;
      matches[index] = find_or_add_packet(payload, sequence_number, earlier_count);
      sequence_shift = sequence_number - packets_[matches[index].packet_index].sequence_number;
    }
    expected_index = matches[index].packet_index + 1;
  }
  classify_payloads(std::span(payloads_).subspan(earlier_payload_count));
  return matches;
}

// Only the first `earlier_count` packets, which are those of earlier tracks, can be repeated.
PacketMatch PacketMatcher::find_or_add_packet(const DistinctPayload& payload, uint16_t sequence_number,
                                              size_t earlier_count) {
  PacketMatch match{static_cast<uint32_t>(packets_.size()), static_cast<uint32_t>(payloads_.size())};
  const uint32_t first_index =
      first_packets_by_payload_hash_.try_emplace(hash_bytes(payload.bytes), match.packet_index).first->second;
  if (first_index == match.packet_index ||
      !has_same_bytes(payload.bytes, payloads_[packets_[first_index].payload_index].bytes)) {
    payloads_.push_back(payload);
    is_payload_recurring_.push_back(false);
  } else {
    const DistinctPacket& first = packets_[first_index];
    match.payload_index = first.payload_index;
    if (first_index < earlier_count &&
        (first.sequence_number == sequence_number || !is_payload_recurring_[first.payload_index])) {
      return {first_index, match.payload_index};
    }
    const uint32_t recurring_index =
        recurring_packets_.try_emplace({match.payload_index, sequence_number}, match.packet_index)
            .first->second;
    if (recurring_index < earlier_count) return {recurring_index, match.payload_index};
    is_payload_recurring_[match.payload_index] = true;
  }
  packets_.push_back({match.payload_index, sequence_number});
  return match;
}

}  // namespace callcap::codec

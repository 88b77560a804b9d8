#include "correlate/copy_detector.h"

namespace callcap {
namespace {

constexpr int kMaxBucketDepth = 32;

}  // namespace

void CopyDetector::update_buckets() {
  const auto count = std::min<uint64_t>(std::exchange(unindexed_count_, 0), get_packet_count());
  for (uint16_t position = next_position_ - count, end = next_position_; position != end; ++position) {
    Packet& packet = packets_[position % kCapacity];
    packet.previous_in_bucket =
        std::exchange(packet_buckets_[packet.fingerprint.packet_hash % kBucketCount], position);
    payload_buckets_[packet.fingerprint.payload_hash % kBucketCount] = position;
  }
}

CopyDetector::Matches CopyDetector::find_equal_packets(const Fingerprint& fingerprint) {
  update_buckets();
  Matches matches;
  const uint32_t bucket = fingerprint.packet_hash % kBucketCount;
  uint16_t position = packet_buckets_[bucket];
  for (int depth = 0; depth < kMaxBucketDepth && matches.size() < kMaxMatchCount; ++depth) {
    const Packet* packet = find_packet(position);
    if (!packet || packet->fingerprint.packet_hash % kBucketCount != bucket) break;
    if (packet->fingerprint == fingerprint) matches.push_back(packet);
    if (get_age(packet->previous_in_bucket) <= get_age(position)) break;
    position = packet->previous_in_bucket;
  }
  return matches;
}

const CopyDetector::Packet* CopyDetector::find_equal_payload(const Fingerprint& fingerprint) {
  update_buckets();
  if (fingerprint.payload_hash == 0) return nullptr;
  const Packet* packet = find_packet(payload_buckets_[fingerprint.payload_hash % kBucketCount]);
  return packet && packet->fingerprint.has_same_payload(fingerprint) ? packet : nullptr;
}

void CopyDetector::expire_packets() { older_count_ = std::min(std::exchange(recent_count_, 0), kCapacity); }

void CopyDetector::clear_payload_locations() {
  for (uint32_t age = get_packet_count(); age > 0; --age) {
    packets_[(next_position_ - age) % kCapacity].payload = nullptr;
  }
}

CopyDetector::State CopyDetector::save_state() const {
  State state{.next_position = next_position_, .recent_count = std::min(recent_count_, kCapacity)};
  for (uint32_t age = get_packet_count(); age > 0; --age) {
    state.packets.push_back(packets_[(next_position_ - age) % kCapacity]);
  }
  return state;
}

void CopyDetector::restore_state(const State& state) {
  *this = {};
  next_position_ = state.next_position - state.packets.size();
  for (const Packet& packet : state.packets) {
    add_packet(packet.fingerprint, packet.stream_index, packet.previous_in_stream, {});
  }
  older_count_ = recent_count_ - state.recent_count;
  recent_count_ = state.recent_count;
}

}  // namespace callcap

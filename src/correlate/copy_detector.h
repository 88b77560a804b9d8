#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "slicing/log_encoder.h"

namespace callcap {

// A fast hash of two words that is the same in every process.
inline uint64_t mix_words(uint64_t left, uint64_t right) {
  const auto product = static_cast<__uint128_t>(left ^ 0x9e3779b97f4a7c15) * (right ^ 0xd6e8feb86659fd93);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

struct Fingerprint {
  uint32_t packet_hash = 0;   // Of the RTP header and the payload.
  uint32_t payload_hash = 0;  // Of four words of the payload. 0 if they are equal, as in digital silence.
  uint32_t payload_size = 0;

  static Fingerprint from_packet(uint64_t header, uint32_t ssrc, ByteView payload) {
    uint64_t hash = 0;
    if (payload.size() >= 8) {
      const size_t stride = (payload.size() - 8) / 3;
      const auto load_word = [&](size_t index) { return load_unaligned<uint64_t>(&payload[index * stride]); };
      const uint64_t words[] = {load_word(0), load_word(1), load_word(2), load_word(3)};
      const bool is_constant = ((words[0] ^ words[1]) | (words[0] ^ words[2]) | (words[0] ^ words[3])) == 0;
      hash = is_constant ? 0 : mix_words(words[0], words[1]) + mix_words(words[2], words[3]);
    }
    return {static_cast<uint32_t>(mix_words(header, hash + ssrc)), static_cast<uint32_t>(hash),
            static_cast<uint32_t>(payload.size())};
  }

  bool has_same_payload(const Fingerprint& other) const {
    return payload_hash == other.payload_hash && payload_size == other.payload_size;
  }
  bool operator==(const Fingerprint&) const = default;
};

// Remembers recently received packets, to recognize the copies that the node forwards. Its answers depend on
// fingerprints only, so they are the same after a checkpoint is restored without payloads.
class CopyDetector {
 public:
  static constexpr uint32_t kCapacity = 1 << 15;
  static constexpr size_t kMaxMatchCount = 8;

  struct Packet {
    const uint8_t* payload = nullptr;  // Null unless the payload is in an RTP track of the current slice.
    uint32_t ordinal = 0;
    Fingerprint fingerprint;
    uint32_t stream_index = 0;
    uint16_t previous_in_stream = 0;  // Positions, as returned by add_packet.
    uint16_t previous_in_bucket = 0;

    LogEncoder::PayloadLocation get_location() const { return {payload, ordinal}; }
    void serialize(auto& archive) { archive(fingerprint, stream_index, previous_in_stream); }
  };
  using Matches = absl::InlinedVector<const Packet*, kMaxMatchCount>;

  struct State {
    std::vector<Packet> packets;
    uint16_t next_position = 0;
    uint32_t recent_count = 0;

    void serialize(auto& archive) { archive(packets, next_position, recent_count); }
  };

  // Returns the position of the packet. `previous_position` is that of the stream's previous packet.
  uint16_t add_packet(const Fingerprint& fingerprint, uint32_t stream_index, uint16_t previous_position,
                      LogEncoder::PayloadLocation location) {
    const uint16_t position = next_position_++;
    packets_[position % kCapacity] = {location.data, location.ordinal, fingerprint, stream_index,
                                      previous_position};
    // The buckets leave the cache between two polls.
    __builtin_prefetch(&packet_buckets_[fingerprint.packet_hash % kBucketCount]);
    __builtin_prefetch(&payload_buckets_[fingerprint.payload_hash % kBucketCount]);
    ++unindexed_count_;
    ++recent_count_;
    return position;
  }

  // Searches the last packets of a stream, of which the latest is at `position`, for the same payload.
  const Packet* find_in_stream(const Fingerprint& fingerprint, uint32_t stream_index,
                               uint16_t position) const {
    for (int depth = 0; depth < kMaxStreamDepth; ++depth) {
      const Packet* packet = find_packet(position);
      if (!packet || packet->stream_index != stream_index) break;
      if (packet->fingerprint.has_same_payload(fingerprint)) return packet;
      position = packet->previous_in_stream;
    }
    return nullptr;
  }

  // Returns the packet at `position`, or null if it has expired or is not of that stream.
  const Packet* find_stream_packet(uint32_t stream_index, uint16_t position) const {
    const Packet* packet = find_packet(position);
    return packet && packet->stream_index == stream_index ? packet : nullptr;
  }

  // Returns the packets with the same header and payload, the most recent first.
  Matches find_equal_packets(const Fingerprint& fingerprint);
  // Returns the most recent packet with the same payload, or null if there is none or the payload is
  // constant.
  const Packet* find_equal_payload(const Fingerprint& fingerprint);

  // Calls `visit` with the stream index of each of the last `count` packets.
  void visit_recent_streams(uint32_t count, const auto& visit) const {
    for (uint32_t age = 1; age <= std::min(count, get_packet_count()); ++age)
      visit(packets_[(next_position_ - age) % kCapacity].stream_index);
  }

  uint32_t get_packet_count() const { return std::min(older_count_ + recent_count_, kCapacity); }
  // Removes the packets that were added before the previous call.
  void expire_packets();
  // Call it at the end of a slice.
  void clear_payload_locations();

  State save_state() const;
  void restore_state(const State& state);

 private:
  static constexpr uint32_t kBucketCount = 1 << 14;
  static constexpr int kMaxStreamDepth = 12;

  // A search first adds the new packets to the buckets, which costs less in bulk than in add_packet.
  void update_buckets();
  uint16_t get_age(uint16_t position) const { return next_position_ - 1 - position; }
  const Packet* find_packet(uint16_t position) const {
    return get_age(position) < get_packet_count() ? &packets_[position % kCapacity] : nullptr;
  }

  std::vector<Packet> packets_ = std::vector<Packet>(kCapacity);
  std::vector<uint16_t> packet_buckets_ = std::vector<uint16_t>(kBucketCount);
  std::vector<uint16_t> payload_buckets_ = std::vector<uint16_t>(kBucketCount);
  uint16_t next_position_ = 0;
  uint32_t recent_count_ = 0;  // Added since the last expire_packets.
  uint32_t older_count_ = 0;
  uint64_t unindexed_count_ = 0;
};

}  // namespace callcap

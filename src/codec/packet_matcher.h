#pragma once

#include <absl/container/flat_hash_map.h>

#include "codec/payload_classifier.h"
#include "fragment/fragment.h"

namespace callcap::codec {

// Both indexes number the distinct values of a block in order of first occurrence.
struct PacketMatch {
  uint32_t packet_index = 0;  // Observations of one packet in several tracks have the same index and payload.
  uint32_t payload_index = 0;
};

// Finds the observations and payloads that repeat earlier ones in a block.
class PacketMatcher {
 public:
  explicit PacketMatcher(size_t observation_count);

  // Returns one match per packet of `track`. `payloads` must outlive the matcher.
  std::vector<PacketMatch> match_track(const Track& track, ByteView payloads);
  const std::vector<DistinctPayload>& get_payloads() const { return payloads_; }

 private:
  struct DistinctPacket {
    uint32_t payload_index = 0;
    uint16_t sequence_number = 0;
  };

  PacketMatch find_or_add_packet(const DistinctPayload& payload, uint16_t sequence_number,
                                 size_t earlier_count);

  std::vector<DistinctPayload> payloads_;
  std::vector<DistinctPacket> packets_;
  absl::flat_hash_map<uint64_t, uint32_t> first_packets_by_payload_hash_;
  // The later packets of payloads that recur, such as digital silence, by payload index and sequence number.
  absl::flat_hash_map<std::pair<uint32_t, uint16_t>, uint32_t> recurring_packets_;
  std::vector<bool> is_payload_recurring_;
};

}  // namespace callcap::codec

#pragma once

#include "codec/field_coder.h"
#include "codec/packet_matcher.h"

namespace callcap::codec {

struct PayloadEntry {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint16_t word_sum = 0;  // The one's complement sum.
};

// Codes the PacketRecords of a block's tracks, in order, against the earlier observations of the same
// packets. An object either writes or reads.
class PacketCoder {
 public:
  // `payloads` is indexed by PacketMatch::payload_index.
  explicit PacketCoder(std::vector<PayloadEntry> payloads);

  void write_packets(const Track& track, std::span<const PacketMatch> matches, BitWriter& writer);
  // Fills `track.packets`, which must have its final size. Returns false if the input is malformed.
  bool read_packets(Track& track, BitReader& reader);

 private:
  // The records belong to the tracks, which must not move.
  struct PacketHistory {
    const PacketRecord* latest = nullptr;
    const PacketRecord* first = nullptr;
    uint32_t payload_index = 0;
  };

  // A track's records, divided by whether an earlier track observed their packets.
  template <typename Record>
  struct Partition {
    std::vector<Record*> originals;
    std::vector<Record*> repeats;
    std::array<FieldColumns, 2> references;  // The latest and the first observations of the repeated packets.
  };

  void write_matches(std::span<const PacketMatch> matches, BitWriter& writer);
  std::optional<std::vector<PacketMatch>> read_matches(size_t size, BitReader& reader);
  template <typename Record>
  Partition<Record> add_to_history(std::span<Record> records, std::span<const PacketMatch> matches);

  std::vector<PayloadEntry> payloads_;
  uint32_t used_payload_count_ = 0;
  std::vector<PacketHistory> history_;
};

}  // namespace callcap::codec

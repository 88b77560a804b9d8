#pragma once

#include "codec/field_coder.h"
#include "codec/packet_matcher.h"

namespace callcap::codec {

// The columns of a table with one row per distinct payload of a block.
enum PayloadColumn : uint8_t { kOffsetColumn, kSizeColumn, kSumColumn, kPayloadColumnCount };

// Codes the PacketRecords of a block's tracks, in order, against the earlier observations of the same
// packets. An object either writes or reads.
class PacketCoder {
 public:
  // The columns of `payloads` are indexed by PayloadColumn. Writing uses only kSumColumn.
  PacketCoder(TableView payloads, size_t max_packet_count);

  void write_packets(const Track& track, const TrackMatches& matches, BitWriter& writer);
  // Fills `track.packets`, which must have its final size. Returns false if the input is malformed.
  bool read_packets(Track& track, BitReader& reader);

 private:
  std::optional<TrackMatches> read_matches(size_t record_count, BitReader& reader) const;
  // Fills `values`, which has one element per record of the track, from `column` of the records' payloads.
  void gather_payload_column(const TrackMatches& matches, PayloadColumn column, MutableColumnView values);
  void add_to_history(const TrackMatches& matches, TableView records);

  // These tables have one row per distinct packet.
  Table<kFieldCount> first_observations_;
  Table<kFieldCount> latest_observations_;
  Table<kPayloadColumnCount> packet_payloads_;
  TableView payloads_;
  // The number of packets and payloads in the earlier tracks.
  size_t packet_count_ = 0;
  size_t payload_count_ = 0;
};

}  // namespace callcap::codec

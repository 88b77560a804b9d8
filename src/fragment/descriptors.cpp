#include "fragment/descriptors.h"

#include "fragment/header_layout.h"

namespace callcap {

void write_fragment_descriptor(const Fragment& fragment, ByteWriter& writer) {
  writer.write_fixed(fragment.leg);
  writer.write_sized_bytes(as_bytes(fragment.node));
  writer.write_fixed(fragment.incarnation);
  writer.write_fixed(fragment.slice);
}

Fragment read_fragment_descriptor(ByteReader& reader) {
  Fragment fragment;
  fragment.leg = reader.read_fixed<LegId>();
  fragment.node = as_text(reader.read_sized_bytes());
  fragment.incarnation = reader.read_fixed<uint64_t>();
  fragment.slice = reader.read_fixed<int64_t>();
  return fragment;
}

void write_track_descriptor(const Track& track, ByteView header, ByteWriter& writer) {
  writer.write_varint(track.key);
  writer.write_sized_bytes(as_bytes(track.interface.name));
  writer.write_varint(track.interface.link_type);
  writer.write_varint(static_cast<uint8_t>(track.direction));
  writer.write_sized_bytes(header);
  writer.write_varint(track.ip_offset);
  writer.write_varint(track.truncated_size);
  writer.write_varint(track.is_signaling);
  writer.write_sized_bytes(as_bytes(track.comment));
}

Track read_track_descriptor(ByteReader& reader) {
  Track track;
  track.key = reader.read_varint<uint32_t>();
  track.interface.name = as_text(reader.read_sized_bytes());
  track.interface.link_type = reader.read_varint<uint16_t>();
  track.direction = reader.read_varint<Direction>(static_cast<uint8_t>(Direction::kEgress));
  const ByteView header = reader.read_sized_bytes();
  track.header.assign(header.begin(), header.end());
  track.ip_offset = reader.read_varint<uint16_t>();
  track.truncated_size = reader.read_varint<uint32_t>();
  track.is_signaling = reader.read_varint<bool>();
  track.comment = as_text(reader.read_sized_bytes());
  if (!header_layout::has_valid_header(track)) reader.set_failed();
  return track;
}

}  // namespace callcap

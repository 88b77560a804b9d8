#pragma once

#include <algorithm>

#include "codec/g711_lanes.h"
#include "codec/section_coder.h"
#include "fragment/descriptors.h"
#include "fragment/header_layout.h"

// What the encoder and the decoder of blocks share. See docs/formats/block.md.
namespace callcap::codec {

inline constexpr auto kTextIndex = static_cast<size_t>(Section::kText);

// The G.711 coder stores the first bytes of a section uncompressed, so they are taken from the end of the
// columns.
inline size_t get_carried_size(size_t section_index, uint32_t version) {
  return version >= 3 && section_index < kSectionCount && is_g711(static_cast<Section>(section_index))
             ? kLaneSeedSize
             : 0;
}

// A header template normally holds the fields of the track's first packet, so this XOR clears them. It is its
// own inverse.
inline Bytes xor_header_with_first_packet(const Track& track) {
  Bytes header(track.header.size());
  if (!header.empty() && !track.packets.empty())
    header_layout::write_variable_fields(track, track.packets[0], header.data());
  std::ranges::transform(header, track.header, header.begin(), std::bit_xor());
  return header;
}

inline Bytes encode_metadata(std::span<const Fragment> fragments) {
  Bytes metadata;
  ByteWriter writer(metadata);
  writer.write_varint(fragments.size());
  for (const Fragment& fragment : fragments) {
    write_fragment_descriptor(fragment, writer);
    writer.write_varint(fragment.tracks.size());
    for (const Track& track : fragment.tracks) {
      write_track_descriptor(track, xor_header_with_first_packet(track), writer);
      writer.write_varint(track.packets.size());
    }
  }
  return metadata;
}

}  // namespace callcap::codec

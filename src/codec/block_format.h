#pragma once

#include <algorithm>

#include "codec/section_coder.h"
#include "fragment/header_layout.h"

// What the encoder and the decoder of blocks share. See docs/formats/block.md.
namespace callcap::codec {

inline constexpr auto kTextIndex = static_cast<size_t>(Section::kText);

// A header template normally holds the fields of the track's first packet, so this XOR clears them. It is its
// own inverse.
inline Bytes xor_header_with_first_packet(const Track& track) {
  Bytes header(track.header.size());
  if (!header.empty() && !track.packets.empty())
    header_layout::write_variable_fields(track, track.packets[0], header.data());
  std::ranges::transform(header, track.header, header.begin(), std::bit_xor());
  return header;
}

}  // namespace callcap::codec

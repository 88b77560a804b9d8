#pragma once

#include <span>

#include "fragment/fragment.h"

namespace callcap::codec {

// Precedes the checksum in a block. Padding starts with 0.
inline constexpr uint8_t kContentChecksumMarker = 1;

// The CRC-32C of the headers, records and payloads of all tracks, wherever the payloads are stored. See
// docs/formats/block.md.
uint32_t compute_content_checksum(std::span<const Fragment> fragments);

}  // namespace callcap::codec

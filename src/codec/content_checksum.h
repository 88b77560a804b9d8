#pragma once

#include <span>

#include "base/hash.h"
#include "fragment/fragment.h"

// The checksum of the headers, records and payloads of a block's tracks, wherever the payloads are stored.
// See docs/formats/block.md.
namespace callcap::codec {

// Precedes the checksum in a block. Padding starts with 0.
inline constexpr uint8_t kContentChecksumMarker = 2;

inline uint32_t hash_payload(ByteView payload) { return static_cast<uint32_t>(hash_bytes(payload)); }

// `checksum` is that of the previous tracks, or 0. `payload_hashes` has hash_payload of each packet.
uint32_t extend_content_checksum(uint32_t checksum, const Track& track,
                                 std::span<const uint32_t> payload_hashes);

uint32_t compute_content_checksum(std::span<const Fragment> fragments);

}  // namespace callcap::codec

#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace callcap {

// XXH3-64. The value is stable across releases, so it may be stored and sent.
uint64_t hash_bytes(ByteView bytes, uint64_t seed = 0);

inline uint64_t hash_text(std::string_view text, uint64_t seed = 0) {
  return hash_bytes(as_bytes(text), seed);
}

inline uint64_t hash_integer(uint64_t value, uint64_t seed = 0) {
  return hash_bytes({reinterpret_cast<const uint8_t*>(&value), sizeof(value)}, seed);
}

// CRC-32C. Pass the checksum of the preceding bytes as `previous` to continue it.
uint32_t compute_crc32c(ByteView bytes, uint32_t previous = 0);

}  // namespace callcap

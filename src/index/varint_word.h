#pragma once

#include <cstdint>

// Converts varints of up to 8 bytes, as little-endian words, without a branch.
namespace callcap {

inline constexpr uint64_t kVarintContinuationBits = 0x8080808080808080;

// Returns the low 7 bits of each byte of `word`.
inline uint64_t join_varint_groups(uint64_t word) {
  word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
  word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
  return (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
}

// The inverse, for the low 56 bits of `value`.
inline uint64_t split_varint_groups(uint64_t value) {
  value = (value & 0x000000000fffffff) | (value << 4 & 0x0fffffff00000000);
  value = (value & 0x00003fff00003fff) | (value << 2 & 0x3fff00003fff0000);
  return (value & 0x007f007f007f007f) | (value << 1 & 0x7f007f007f007f00);
}

}  // namespace callcap

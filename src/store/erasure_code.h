#pragma once

#include "base/bytes.h"

// The systematic Reed-Solomon code of docs/formats/segment.md. All functions are thread-safe.
namespace callcap {

// With a fourth parity piece, this generator matrix could not reconstruct every combination of losses.
inline constexpr size_t kMaxParityCount = 3;
inline constexpr size_t kMaxDataCount = 64;

// `pieces` are the `data_count` inputs followed by up to kMaxParityCount outputs, each of `size` bytes.
void compute_parity(std::span<uint8_t*> pieces, size_t data_count, size_t size);

struct CodedPiece {
  size_t index = 0;
  ByteView bytes;
};

// Writes piece `index` to `destination`. `sources` are as many distinct pieces of equal size as the stripe
// has data pieces. Equal subranges of the sources give that subrange of the piece.
void reconstruct_piece(std::span<const CodedPiece> sources, size_t index, uint8_t* destination);

}  // namespace callcap

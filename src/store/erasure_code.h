#pragma once

#include <bitset>

#include "base/bytes.h"

// The systematic erasure codes of docs/formats/segment.md. All functions are thread-safe.
namespace callcap {

inline constexpr size_t kMaxChunkCount = 128;
// Without groups, a fourth parity piece could not reconstruct every combination of losses.
inline constexpr size_t kMaxUngroupedParityCount = 3;
inline constexpr size_t kMaxUngroupedDataCount = 64;
// A code with groups has this many parity pieces besides one per group.
inline constexpr size_t kGlobalParityCount = 3;
inline constexpr size_t kMinParityGroupSize = 7;
// A lost piece is computed from the others of its group, so this bounds the cost of a repair.
inline constexpr size_t kMaxParityGroupSize = 20;

using ChunkSet = std::bitset<kMaxChunkCount>;  // By chunk index.

struct ErasureCode {
  size_t data_count = 0;
  size_t chunk_count = 0;
  size_t group_count = 0;  // Chunk i is in local parity group i % group_count. 0 for plain Reed-Solomon.

  bool operator==(const ErasureCode&) const = default;
};

inline ErasureCode make_grouped_code(size_t group_count, size_t group_size) {
  return {group_count * (group_size - 1) - kGlobalParityCount, group_count * group_size, group_count};
}
// The other functions require a valid code.
bool is_code_valid(const ErasureCode& code);

ChunkSet get_all_chunks(const ErasureCode& code);
// The chunks of the group of chunk `index`, including it. A code without groups counts as one group.
ChunkSet get_group_chunks(const ErasureCode& code, size_t index);

// True if the `available` chunks determine all others.
bool is_recoverable(const ErasureCode& code, const ChunkSet& available);
// True if the `available` chunks, which lack chunk `index`, determine it.
bool can_reconstruct(const ErasureCode& code, const ChunkSet& available, size_t index);
// How many of the `available` chunks may still be lost, or -1 if they are not recoverable. A code with groups
// fails for about 1 in 256 of the worst combinations of that many, if they exceed four losses in all.
int count_tolerated_losses(const ErasureCode& code, const ChunkSet& available);

// `pieces` are the data inputs followed by the parity outputs, each of `size` bytes.
void compute_parity(const ErasureCode& code, std::span<uint8_t*> pieces, size_t size);

struct CodedPiece {
  size_t index = 0;
  ByteView bytes;
};

// Writes piece `index` to `destination`. `sources` are distinct pieces of equal size that determine it. Equal
// subranges of the sources give that subrange of the piece.
void reconstruct_piece(const ErasureCode& code, std::span<const CodedPiece> sources, size_t index,
                       uint8_t* destination);

}  // namespace callcap

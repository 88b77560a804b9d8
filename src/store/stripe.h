#pragma once

#include "store/block_cipher.h"
#include "store/segment.h"

// The layout of stripes in chunk files (docs/formats/segment.md). No I/O. All functions are thread-safe.
namespace callcap {

inline constexpr size_t kPieceHeaderSize = 8;
inline constexpr size_t kMaxPieceSize = size_t{240} << 20;

// Fills the first kPieceHeaderSize bytes of `framed_piece`, whose remaining bytes are the piece.
void write_piece_header(const ChunkId& chunk, uint64_t stripe_offset, MutableByteView framed_piece);

// Returns the size, with its header, of the piece that starts `bytes`, or 0 if there is no plausible header.
size_t get_framed_piece_size(ByteView bytes);

struct ValidPrefix {
  uint64_t size = 0;
  uint64_t last_piece_offset = 0;
};

// Returns the complete pieces with correct checksums at the start of `bytes`, which begin at `stripe_offset`.
ValidPrefix find_valid_prefix(const ChunkId& chunk, uint64_t stripe_offset, ByteView bytes);

struct PlaintextBlock {
  SharedBytes bytes;
  BlockKey key{};
};

// Where the next stripe of a segment starts.
struct SegmentTail {
  uint64_t offset = 0;
  // For each chunk, the bytes between the last page boundary and `offset`. Empty at offset 0.
  std::vector<Bytes> partial_pages;
};

struct EncodedStripe {
  // For each chunk, the whole pages that its piece overlaps, aligned for direct I/O.
  std::vector<SharedBytes> pages;
  std::vector<pb::BlockLocation> locations;  // One per block.
  SegmentTail tail;
};

// Encrypts `blocks`, which must not be empty, into the stripe that follows `tail`.
EncodedStripe encode_stripe(const pb::Segment& segment, const SegmentTail& tail,
                            std::span<const PlaintextBlock> blocks);

// The part of a block that is in one piece.
struct BlockExtent {
  size_t chunk_index = 0;
  size_t piece_offset = 0;
  size_t size = 0;
};

Status validate_location(const pb::Segment& segment, const pb::BlockLocation& location);
// Both require a valid `location`.
std::vector<BlockExtent> get_block_extents(const pb::BlockLocation& location);
BlockKey get_block_key(const pb::BlockLocation& location);

}  // namespace callcap

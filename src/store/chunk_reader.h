#pragma once

#include "cluster/node_context.h"
#include "store/segment.h"

// Reads of one chunk from the holders of a segment. Used on the event loop only.
namespace callcap {

struct ChunkRead {
  enum class Mode {
    kRange,   // Exactly `size` unverified bytes. Piece headers among them are not reconstructed.
    kPieces,  // Verified pieces with their headers: the one at `offset`, and others within `size` bytes.
  };

  Mode mode = Mode::kRange;
  std::shared_ptr<const pb::Segment> segment;
  size_t chunk_index = 0;
  uint64_t offset = 0;
  size_t size = 0;
};

// Reads from the holder of the chunk, or from that of a copy if it answers first.
Task<StatusOr<SharedBytes>> read_from_holder(NodeContext& context, ChunkRead read);

// Computes the same bytes from the rest of the chunk's group or, if one of these fails or is slow, from the
// other chunks that answer first. Adds the size of those to `received_size`.
Task<StatusOr<SharedBytes>> reconstruct_from_peers(NodeContext& context, ChunkRead read,
                                                   uint64_t* received_size = nullptr);

// True if too few holders are unsuspected for a reconstruction, as when their site is unreachable.
bool is_segment_suspected(const NodeContext& context, const pb::Segment& segment);

}  // namespace callcap

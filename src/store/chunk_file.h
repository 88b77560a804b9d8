#pragma once

#include "runtime/disk.h"
#include "store/stripe.h"

// Blocking I/O on one chunk file.
namespace callcap {

struct VerifiedPieces {
  SharedBytes bytes;
  uint64_t last_piece_offset = 0;
};

// Returns the piece at `stripe_offset` and the valid ones within `size` bytes, or OutOfRange if it is
// invalid.
StatusOr<VerifiedPieces> read_verified_pieces(File& file, const ChunkId& id, uint64_t stripe_offset,
                                              size_t size);
// Returns the end of the last valid piece to which the header of the damaged piece at `offset` leads, or 0.
uint64_t find_end_after_damage(File& file, const ChunkId& id, uint64_t offset);
// Writes and syncs `pages`. Opens `file` if it is null.
Status write_pages(Disk& disk, const ChunkName& name, std::shared_ptr<File>& file, uint64_t stripe_offset,
                   ByteView pages);

}  // namespace callcap

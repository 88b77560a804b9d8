#pragma once

#include <map>

#include "runtime/synchronization.h"
#include "store/hedged_reader.h"
#include "store/segment_catalog.h"
#include "store/stripe.h"

namespace callcap {

// Reads blocks with hedged degraded reads and a cache of catalog entries. Used on the event loop only.
class BlockReader {
 public:
  BlockReader(NodeContext& context, Catalog& catalog)
      : context_(context), catalog_(catalog), chunks_(context) {}

  // Returns the decrypted and authenticated block.
  Task<StatusOr<SharedBytes>> read_block(pb::BlockLocation location);
  // As in StoreClient.
  Task<std::vector<size_t>> find_unreadable_blocks(std::vector<pb::BlockLocation> locations);
  // Returns the segment's site, or else that of its first chunk, or this node's if it has none.
  Task<StatusOr<std::string>> find_segment_site(uint64_t segment_id);

 private:
  using SharedSegment = std::shared_ptr<const pb::Segment>;
  struct CachedSegment {
    SharedSegment segment;
    Timestamp refresh_time = 0;
  };

  Task<StatusOr<SharedSegment>> find_segment(uint64_t segment_id);
  Task<StatusOr<SharedSegment>> load_segment(uint64_t segment_id);
  Task<StatusOr<SharedBytes>> read_extents(SharedSegment segment, pb::BlockLocation location,
                                           ChunkRead::Mode mode);
  Task<Status> probe_extent(pb::BlockLocation location, BlockExtent extent);
  Task<> read_if_moved(SharedSegment segment, pb::BlockLocation location,
                       Future<StatusOr<SharedBytes>> result);

  NodeContext& context_;
  Catalog& catalog_;
  HedgedReader chunks_;
  std::map<uint64_t, CachedSegment> cache_;
  std::map<uint64_t, Future<StatusOr<SharedSegment>>> pending_lookups_;
};

}  // namespace callcap

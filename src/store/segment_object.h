#pragma once

#include "cluster/node_context.h"
#include "object_store/object_store.h"
#include "store/segment.h"

// The object of a segment: the pieces of its data chunks, stripe by stripe (docs/formats/segment.md). The
// references must outlive the returned tasks.
namespace callcap {

// Returns the catalog entry that `segment` has once its data is in an object of `object_size` bytes.
pb::Segment make_migrated_segment(const pb::Segment& segment, uint64_t object_size);
// The key holds all of that entry but the size, so that a lost entry can be rebuilt.
std::string get_object_key(const pb::Segment& segment);
std::optional<pb::Segment> parse_object_info(const ObjectStore::ObjectInfo& object);
// The keys of the segments with an ID in (after_id, last_id].
ObjectStore::KeyRange get_object_key_range(uint64_t after_id, uint64_t last_id);

inline uint64_t get_data_size(const pb::Segment& segment) {
  return get_min_chunk_size(segment) * segment.data_chunk_count();
}

// Copies the data chunks of the closed `segment`, and reconstructs those that cannot be read.
Task<Status> write_segment_object(NodeContext& context, pb::Segment segment);
// Reads the object of the migrated `segment`. Returns DataLoss unless it consists of valid stripes.
Task<Status> verify_segment_object(NodeContext& context, pb::Segment segment);
// Returns the decrypted and authenticated block. Requires a valid `location`.
Task<StatusOr<SharedBytes>> read_block_from_object(NodeContext& context,
                                                   std::shared_ptr<const pb::Segment> segment,
                                                   pb::BlockLocation location);

}  // namespace callcap

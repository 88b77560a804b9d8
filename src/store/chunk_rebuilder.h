#pragma once

#include "store/chunk_store.h"

namespace callcap {

// Rebuilds chunks on this node's disk from the other holders, one at a time and at a limited rate. Used on
// the event loop only.
class ChunkRebuilder {
 public:
  ChunkRebuilder(NodeContext& context, ChunkStore& chunks)
      : context_(context), chunks_(chunks), finished_(context.loop) {}

  // Removes the partial output of an earlier process.
  Task<> remove_temporary_file();
  // Returns once the chunk is durable, or ResourceExhausted at once if too many rebuilds are queued.
  Task<Status> rebuild_chunk(pb::RebuildChunkRequest request);

  uint64_t get_rebuilt_chunk_count() const { return rebuilt_chunk_count_; }
  uint64_t get_received_size() const { return received_size_; }

 private:
  Task<Status> write_chunk(std::shared_ptr<const pb::Segment> segment, size_t index);

  NodeContext& context_;
  ChunkStore& chunks_;
  Condition finished_;
  uint64_t accepted_count_ = 0;
  uint64_t finished_count_ = 0;
  uint64_t rebuilt_chunk_count_ = 0;
  uint64_t received_size_ = 0;
};

// The time after which the caller of kRebuildChunk should give up.
Duration get_rebuild_timeout(const pb::Segment& segment);

}  // namespace callcap

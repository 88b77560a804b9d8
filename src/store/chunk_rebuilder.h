#pragma once

#include "store/chunk_store.h"

namespace callcap {

// Rebuilds chunks on this node from the other holders. Each disk rebuilds one at a time, at a limited rate
// and behind its appends. Used on the event loop only.
class ChunkRebuilder {
 public:
  // `bytes_per_second` is as StoreOptions::repair_rate.
  ChunkRebuilder(NodeContext& context, ChunkStore& chunks, uint64_t bytes_per_second)
      : context_(context), chunks_(chunks), bytes_per_second_(bytes_per_second), finished_(context.loop) {}

  // Removes the partial output of an earlier process.
  Task<> remove_temporary_file(ChunkDisk& disk);
  // Returns once the chunk is durable, or ResourceExhausted at once if too many rebuilds are queued.
  Task<Status> rebuild_chunk(pb::RebuildChunkRequest request);

  uint64_t get_rebuilt_chunk_count() const { return rebuilt_chunk_count_; }
  uint64_t get_received_size() const { return received_size_; }

 private:
  struct Queue {
    uint64_t accepted_count = 0;
    uint64_t finished_count = 0;

    size_t get_length() const { return accepted_count - finished_count; }
  };

  Task<Status> write_chunk(ChunkDisk& disk, std::shared_ptr<const pb::Segment> segment, size_t index);

  NodeContext& context_;
  ChunkStore& chunks_;
  const uint64_t bytes_per_second_;
  std::map<const ChunkDisk*, Queue> queues_;
  Condition finished_;
  uint64_t rebuilt_chunk_count_ = 0;
  uint64_t received_size_ = 0;
};

// The time after which the caller of kRebuildChunk should give up.
Duration get_rebuild_timeout(const pb::Segment& segment);

}  // namespace callcap

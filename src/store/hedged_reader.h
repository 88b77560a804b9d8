#pragma once

#include <map>

#include "runtime/synchronization.h"
#include "store/chunk_reader.h"

namespace callcap {

// Reads from chunks for clients. Merges nearby ranges that are requested together into one read, and
// reconstructs the bytes if their holder is slow or fails. Used on the event loop only.
class HedgedReader {
 public:
  explicit HedgedReader(NodeContext& context) : context_(context) {}

  Task<StatusOr<SharedBytes>> read_chunk(ChunkRead read);

 private:
  struct QueuedRead {
    ChunkRead read;
    Future<StatusOr<SharedBytes>> result;
    size_t sequence_number = 0;
  };
  // The reads of one segment that started together.
  struct ReadGroup {
    std::map<size_t, size_t> pending_counts;  // By chunk index, without zeros.
    Timestamp last_completion_time = 0;       // When a holder last answered its final read.
  };
  struct MergedRead {
    ChunkRead read;
    std::vector<QueuedRead> parts;
  };

  Task<> start_queued_reads();
  Task<> read_merged_range(MergedRead merged, std::shared_ptr<ReadGroup> group);
  Task<StatusOr<SharedBytes>> read_with_hedge(ChunkRead read, std::shared_ptr<ReadGroup> group);
  Duration get_hedge_delay(const ChunkRead& read) const;
  bool should_hedge(const ChunkRead& read, const ReadGroup& group) const;
  Task<StatusOr<SharedBytes>> run_degraded_read(ChunkRead read);

  NodeContext& context_;
  // By segment, chunk and offset. Emptied in the next iteration of the event loop.
  std::multimap<std::pair<ChunkId, uint64_t>, QueuedRead> queued_reads_;
  size_t degraded_read_count_ = 0;  // In progress.
};

}  // namespace callcap

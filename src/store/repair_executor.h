#pragma once

#include "cluster/node_context.h"
#include "store/repair_plan.h"

namespace callcap {

// Has other nodes perform the repairs that plan_repairs returns, and records them in the catalog. Two nodes
// may repair one segment: the loser of the catalog update leaves an orphan chunk. Used on the event loop
// only.
class RepairExecutor {
 public:
  RepairExecutor(NodeContext& context, Catalog& catalog) : context_(context), catalog_(catalog) {}

  // Repairs the segments in order, `concurrent_count` at a time, and updates their entries. Starts no further
  // segment after `deadline` once a chunk is rebuilt. Returns the number of rebuilt chunks.
  Task<size_t> repair_segments(const AuditFacts& facts, std::span<AuditedSegment*> queue,
                               size_t concurrent_count, Timestamp deadline);

 private:
  Task<size_t> process_queue(const AuditFacts& facts, std::span<AuditedSegment*>& queue, Timestamp deadline);
  Task<size_t> repair_segment(const AuditFacts& facts, AuditedSegment& audited);
  Task<bool> rebuild_on_any_node(SegmentEntry& entry, Repair repair);
  Task<Status> rebuild_on_node(SegmentEntry& entry, size_t index, std::string node, RebuildMode mode);

  NodeContext& context_;
  Catalog& catalog_;
};

}  // namespace callcap

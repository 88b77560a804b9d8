#pragma once

#include "store/audit_facts.h"

// Decides which chunks to rebuild, when and where. No I/O.
namespace callcap {

// How the catalog lists the node that has rebuilt a chunk.
enum class RebuildMode { kReplaceHolder, kKeepHolderAsCopy, kAddCopy };

struct Repair {
  size_t index = 0;                // Equal to the chunk count to add a parity chunk.
  std::vector<std::string> nodes;  // To try in this order. Not empty.
  RebuildMode mode = RebuildMode::kReplaceHolder;
};

struct SegmentCondition {
  int tolerated_loss_count = 0;  // Of further chunks. Negative if the segment is unreadable.
  bool is_degraded = false;      // A chunk is damaged, unreachable or on a decommissioned node.
  // A chunk is missing, of unknown size, on a decommissioned node or needlessly in the failure domain of
  // another, for a reason other than an unreachable holder.
  bool is_unrepaired = false;
  bool has_reduced_tolerance = false;  // See SegmentSpread::survives_two_failures.
  bool has_no_tolerance = false;       // Unreadable after the loss of one failure domain, even if all intact.
  bool is_misplaced = false;           // A node that holds none of its chunks may be a better holder.
  bool may_need_repair = false;        // Otherwise plan_repairs returns nothing.
};

SegmentCondition assess_segment(const AuditFacts& facts, const AuditedSegment& audited);

// How long a holder may be unreachable before its chunk is rebuilt. The more parity remains, the longer.
Duration get_outage_timeout(Duration retention, int tolerated_loss_count);

// Returns the repairs that are due, by ascending index and with the copies last. Each assumes the holders in
// `audited`, so the caller plans again after it has changed them.
std::vector<Repair> plan_repairs(const AuditFacts& facts, const AuditedSegment& audited,
                                 uint64_t random_seed);

}  // namespace callcap

#pragma once

#include "cluster/node_context.h"
#include "store/audit_facts.h"

// The part of an audit that frees segments.
namespace callcap {

// Marks a permanent segment as empty once all its blocks belong to deleted calls. Its holders then remove
// their chunks as orphans. The next audit repeats a failed update.
Task<> empty_deleted_segments(NodeContext& context, Catalog& catalog, const AuditFacts& facts,
                              std::vector<AuditedSegment>& segments);

// Deletes the entries of the segments whose chunks have expired. Returns the IDs of the segments that need
// neither repair nor an alert, because they have expired or are about to.
Task<StatusOr<std::set<uint64_t>>> delete_expired_segments(NodeContext& context, Catalog& catalog,
                                                           const AuditFacts& facts,
                                                           const std::vector<AuditedSegment>& segments);

}  // namespace callcap

#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/node_context.h"
#include "runtime/synchronization.h"
#include "store/chunk_copies.h"
#include "store/segment_catalog.h"

namespace callcap {

// Compares this node's share of the catalog with the holders' inventories. It recovers the segments of failed
// writers, has lost chunks rebuilt and missing parity added, and deletes expired entries. Two auditors may
// work on one segment: the loser of the catalog update leaves an orphan chunk. Used on the event loop only.
class SegmentAuditor {
 public:
  // Of the latest audit.
  struct Statistics {
    uint64_t segment_count = 0;
    uint64_t degraded_count = 0;    // With a chunk that is damaged, unreachable or on a decommissioned node.
    uint64_t unreadable_count = 0;  // With fewer intact chunks than data chunks.
    // With a chunk that is missing, of unknown size, on a decommissioned node or needlessly in the failure
    // domain of another, for a reason other than an unreachable holder.
    uint64_t unrepaired_count = 0;
    // With fewer than two parity chunks, or with two chunks in one failure domain.
    uint64_t reduced_tolerance_count = 0;
    uint64_t no_tolerance_count = 0;  // Unreadable after the loss of one failure domain, even if all intact.
  };

  SegmentAuditor(NodeContext& context, Catalog& catalog)
      : context_(context), catalog_(catalog), audit_requested_(context.loop) {}

  void start_serving();

  // True from a request for an audit, this node's start or a change of the store nodes, until the statistics
  // reflect it.
  bool is_audit_pending() const;
  const Statistics& get_statistics() const { return statistics_; }

 private:
  struct AuditedSegment {
    SegmentEntry entry;
    ChunkReports reports;
    CopyReports copy_reports;
  };
  // How the catalog lists the node that has rebuilt a chunk.
  enum class RebuildMode { kReplaceHolder, kKeepHolderAsCopy, kAddCopy };

  Task<> run_audits();
  Task<bool> audit_segments();
  bool select_interrupted_segments(const std::vector<AuditedSegment>& segments);
  std::vector<size_t> list_assigned_ranks() const;
  Task<StatusOr<std::vector<AuditedSegment>>> scan_assigned_segments();
  Task<> empty_deleted_segments(std::vector<AuditedSegment>& segments);
  Task<> collect_reports(std::vector<AuditedSegment>& segments);
  std::vector<AuditedSegment*> select_searched_segments(std::vector<AuditedSegment>& segments);
  Task<Status> find_unlisted_chunks(std::vector<AuditedSegment>& segments);
  Task<StatusOr<Timestamp>> read_horizon_if_chunks_are_missing(const std::vector<AuditedSegment>& segments);
  Task<bool> delete_if_chunks_expired(const AuditedSegment& audited);
  Task<> recover_size(AuditedSegment& audited);
  Task<size_t> repair_segments(std::deque<AuditedSegment*>& queue, Timestamp deadline);
  Task<bool> copy_critical_chunks(AuditedSegment& audited);
  Task<bool> rebuild_on_any_node(SegmentEntry& entry, size_t index, std::vector<std::string> nodes,
                                 RebuildMode mode);
  Task<Status> rebuild_on_node(SegmentEntry& entry, size_t index, std::string node, RebuildMode mode);
  std::vector<std::string> choose_repair_nodes(const AuditedSegment& audited, size_t index) const;
  std::vector<std::string> choose_nodes(const StorePool& pool,
                                        std::map<std::string_view, size_t> chunk_counts_by_domain,
                                        size_t chunk_count) const;
  bool is_degraded(const AuditedSegment& audited) const;
  // True if the segment would survive more failures in failure domains that it does not use.
  bool can_use_more_domains(const pb::Segment& segment) const;
  bool has_decommissioned_holder(const pb::Segment& segment) const;
  bool has_lost_chunk(const AuditedSegment& audited) const;
  bool is_recovery_due(const pb::Segment& segment) const;
  bool is_never_written(const AuditedSegment& audited) const;
  bool may_get_first_stripe(const pb::Segment& segment) const;
  // True if a chunk may have an acknowledged stripe beyond the recorded size.
  bool is_size_in_doubt(const AuditedSegment& audited) const;
  bool is_active_holder(const std::string& name) const;
  // True for a node that is decommissioned or lacks the store role, and false for one that the view lacks.
  bool is_removed_holder(const std::string& name) const;
  bool are_all_stores_reachable() const;
  Duration get_interval() const;

  NodeContext& context_;
  Catalog& catalog_;
  std::shared_ptr<const ClusterView> view_;  // Of the current audit.
  Timestamp audit_start_ = 0;
  std::map<std::string, Timestamp> unreachable_since_;
  std::set<uint64_t> interrupted_segment_ids_;
  uint64_t last_searched_segment_id_ = 0;  // 0 if the next search starts with the first segment.
  Statistics statistics_;
  // The active store nodes, with their failure domains, that `statistics_` assumes.
  std::map<std::string, std::string> audited_stores_;
  Condition audit_requested_;
  uint64_t request_count_ = 1;
  uint64_t served_request_count_ = 0;
};

// Asks the auditor of a segment for an early audit. If the request fails, its regular audit follows.
void request_segment_audit(NodeContext& context, uint64_t segment_id);
// The same for all auditors.
Task<> request_all_audits(NodeContext& context);

}  // namespace callcap

#pragma once

#include "store/holder_poller.h"
#include "store/repair_executor.h"

namespace callcap {

// Compares this node's shard of the catalog with the holders' inventories. It recovers the segments of failed
// writers, has lost chunks rebuilt and missing parity added, and deletes expired entries.
//
// A periodic audit compares digests with all holders, and a requested one only with the nodes that it names.
// A segment that may need any action is then read again, and decided on new reports from all its holders.
// Used on the event loop only.
class SegmentAuditor {
 public:
  // The sums of SegmentCondition after the latest audit.
  struct Statistics {
    uint64_t segment_count = 0;
    uint64_t degraded_count = 0;
    uint64_t unreadable_count = 0;
    uint64_t unrepaired_count = 0;
    uint64_t reduced_tolerance_count = 0;
    uint64_t no_tolerance_count = 0;
  };

  // `disk_count` is this node's, and stands for its share of the cluster's capacity for repairs.
  SegmentAuditor(NodeContext& context, Catalog& catalog, size_t disk_count);

  void start_serving();

  // True from a request for an audit, this node's start or a change of the store nodes, until the statistics
  // reflect it.
  bool is_audit_pending() const;
  const Statistics& get_statistics() const { return statistics_; }
  // The nodes that lack a chunk of this node's segments, or whose audit is pending.
  std::set<std::string> list_incomplete_holders() const;

 private:
  struct Scope {
    bool has_all_nodes = false;
    std::set<std::string> nodes;
    std::set<uint64_t> segment_ids;

    bool is_empty() const { return !has_all_nodes && nodes.empty() && segment_ids.empty(); }
    void add_scope(const Scope& other);
  };
  struct Shard {
    AuditShard content;
    Timestamp next_scan_time = 0;  // Monotonic.
    bool is_scanned = false;       // In the current audit.
    bool is_complete = false;      // The latest scan reached all index shards.
  };

  Task<StatusOr<pb::HeldChunks>> list_held_chunks(pb::HeldChunksQuery query);
  Task<> run_audits();
  Task<> wait_for_request();
  Task<StatusOr<bool>> audit_segments();
  std::set<SegmentRange> list_assigned_ranges() const;
  Task<Status> update_shards();
  Task<Status> scan_shard(Shard& shard);
  Task<> read_entries(std::set<uint64_t>& segment_ids);
  Shard* find_shard(uint64_t segment_id);
  std::set<std::string> list_checked_nodes();
  Task<> assess_by_digests(AuditShard& shard, const HolderPoller::Differences& differences,
                           std::set<uint64_t>& suspect_ids);
  bool defer_excess_suspects(std::set<uint64_t>& suspect_ids);
  Task<StatusOr<std::vector<AuditedSegment>>> assess_by_reports(std::set<uint64_t> suspect_ids);
  Task<> store_recovered_size(AuditedSegment& audited);
  void update_statistics();
  Task<size_t> repair_segments(std::vector<AuditedSegment>& segments);
  Duration get_interval() const;

  NodeContext& context_;
  Catalog& catalog_;
  const size_t disk_count_;
  AuditFacts facts_;
  HolderPoller poller_;
  RepairExecutor executor_;
  std::map<SegmentRange, Shard> shards_;
  std::set<uint64_t> unread_ids_;  // Of announced segments, and of those whose entry could not be read.
  std::set<uint64_t>
      reading_ids_;  // The current audit has taken them from `unread_ids_`, and is reading them.
  // Those of the latest repairs, which update their entries here before an audit updates `shards_`.
  std::vector<AuditedSegment> repaired_segments_;
  Scope requested_scope_ = {.has_all_nodes = true};
  Scope pending_scope_;               // The requests that the current audit serves.
  Scope scope_;                       // Those, and what is due without a request.
  Timestamp next_periodic_time_ = 0;  // Monotonic.
  Statistics statistics_;
  std::set<std::string> incomplete_holders_;
  // The active store nodes, with their failure domains, that `statistics_` assumes.
  std::map<std::string, std::string> audited_stores_;
  Condition audit_requested_;
};

}  // namespace callcap

#pragma once

#include "store/audit_shard.h"

namespace callcap {

// Asks store nodes about their chunks for an auditor. The answers are the liveness check too, and update
// AuditFacts::unreachable_since. Used on the event loop only.
class HolderPoller {
 public:
  using Differences = std::map<uint64_t, std::set<std::string>>;

  HolderPoller(NodeContext& context, Catalog& catalog, AuditFacts& facts)
      : context_(context), catalog_(catalog), facts_(facts) {}

  // Starts an audit. Returns, by segment, those of `nodes` whose inventory differs from `shards`.
  Task<Differences> compare_inventories(std::vector<AuditShard*> shards, std::set<std::string> nodes);
  // Fills the reports. Does not wait again for a node that compare_inventories could not reach.
  Task<> collect_reports(std::vector<AuditedSegment>& segments);
  // A restored catalog entry can name holders that repair has since replaced. This asks the other store nodes
  // for the missing chunks of unreadable segments, and lists those that it finds as copies, which
  // recover_segment promotes.
  Task<Status> find_unlisted_chunks(std::vector<AuditedSegment>& segments);

 private:
  using Check = std::pair<std::string, pb::CheckChunksRequest>;

  // Returns nothing for each node that failed.
  Task<std::vector<std::optional<pb::CheckChunksResponse>>> send_checks(const std::vector<Check>& checks);
  std::vector<AuditedSegment*> select_searched_segments(std::vector<AuditedSegment>& segments);

  NodeContext& context_;
  Catalog& catalog_;
  AuditFacts& facts_;
  std::set<std::string> failed_nodes_;     // In this audit.
  uint64_t last_searched_segment_id_ = 0;  // 0 if the next search starts with the first segment.
};

// An audit covers thousands of segments, and lets the event loop run other tasks after this many.
inline constexpr size_t kSegmentsPerTurn = 128;

}  // namespace callcap

#pragma once

#include "index/call_keeper.h"
#include "index/replication.h"
#include "index/seal_filter.h"

namespace callcap {

// Seals the calls whose root leg is in one of this node's primary shards, and any call of its other shards
// that stays unsealed for too long. Used on the event loop only.
class Sealer {
 public:
  Sealer(NodeContext& context, Replica& replica, Replication& replication);

  // Requires an open replica. Never returns.
  Task<> seal_continuously();
  void report_status(pb::NodeStatus& status) const;

 private:
  // Returns true if further legs are due.
  Task<bool> seal_due_calls();
  Task<> update_complete_time();
  Task<StatusOr<CoverageSnapshot>> read_recent_coverage(const SealFilter::Selection& selection);
  Task<Status> seal_legs(std::vector<LegId> legs, const CoverageSnapshot& coverage);
  Timestamp record_failure();
  std::set<std::string> list_coverage_nodes(const SealFilter::Selection& selection, Timestamp now) const;
  void schedule_retries(std::span<const LegId> legs);
  Timestamp schedule_call(const LegId& leg, const EvaluatedCall& call);
  void count_seal(const pb::Manifest& manifest);

  NodeContext& context_;
  Replica& replica_;
  Replication& replication_;
  UnsealedLegs& unsealed_legs_;
  QuorumClient quorum_;
  ManifestReader reader_;
  SealFilter filter_;
  CallKeeper keeper_;

  ErasureHorizon erasure_horizon_;  // Updated only while records await erasure.
  bool is_updating_complete_time_ = false;
  TimeRange outage_;  // From the first to the last of the latest series of failed attempts.
  uint64_t sealed_count_ = 0;
  uint64_t late_count_ = 0;
  RecentEvents recent_late_seals_;
  uint64_t with_gaps_count_ = 0;
  Duration total_delay_ = 0;
  std::map<int64_t, Duration> max_delays_;  // By second of sealing, for the last minute.
};

}  // namespace callcap

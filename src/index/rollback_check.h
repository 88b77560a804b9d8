#pragma once

#include "index/replica.h"
#include "proto/deletion_log.pb.h"

namespace callcap {

// What one replica of a shard has, as observed before the local replica counts.
struct ReplicaDisk {
  std::string node;
  pb::RepairProgress progress;  // Empty for a dead replica.
  bool is_authoritative = false;
  Timestamp write_mark = 0;
  Timestamp observed_at = 0;
};

// True if an earlier copy of one of `disks`, which are all those of `shard`, would mean lost writes.
bool may_hide_rollback(size_t shard, std::span<const ReplicaDisk> disks);

// Replicas that return on earlier disks agree with each other, so only other nodes know that rows are lost.
// Used on the event loop only.
class RollbackCheck {
 public:
  RollbackCheck(NodeContext& context, Replica& replica, std::map<size_t, std::vector<ReplicaDisk>> disks)
      : context_(context), replica_(replica), disks_(std::move(disks)) {}
  // Continues the check that update_file has saved at `path`.
  RollbackCheck(NodeContext& context, Replica& replica, std::string path,
                const pb::PendingRollbackCheck& saved);

  // Asks each observer and index node that has not answered yet, and writes the loss rows that the answers so
  // far require.
  Task<Status> run_round();
  // Saves an incomplete check, and removes the file of a complete one. After a restart, the replica's new
  // marks would hide the rollback.
  Task<Status> update_file();
  // True if all of them have answered.
  bool is_complete() const { return list_missing_witnesses().empty(); }

 private:
  std::vector<std::string> list_missing_witnesses() const;
  pb::PendingRollbackCheck make_saved_state() const;
  void add_witnessed_marks(const pb::WriteMarks& marks);

  NodeContext& context_;
  Replica& replica_;
  std::map<size_t, std::vector<ReplicaDisk>> disks_;  // By shard.
  const Timestamp start_time_ = context_.clock.get_time();
  std::set<std::string> answered_witnesses_;
  std::map<std::string, std::set<Timestamp>> witnessed_marks_;  // By replica.
  std::string written_batch_;
  std::string path_;  // Empty until the check is saved.
  std::optional<size_t> saved_witness_count_;
};

// Repeats the rounds of `check` until it is complete, because a node that is down may be the only witness.
Task<> complete_rollback_check(EventLoop& loop, std::unique_ptr<RollbackCheck> check);

// Completes the checks that an earlier process has saved.
Task<> resume_rollback_checks(NodeContext& context, Replica& replica);

}  // namespace callcap

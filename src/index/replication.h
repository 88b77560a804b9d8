#pragma once

#include "index/deletion_replay.h"
#include "index/disk_verification.h"
#include "index/peer_repair.h"
#include "index/rollback_check.h"
#include "index/shard_planner.h"
#include "index/witness_group.h"

namespace callcap {

// Follows the other index nodes: repairs from them, decides when the local replica has caught up, and moves
// shards. Used on the event loop only.
class Replication {
 public:
  Replication(NodeContext& context, Replica& replica)
      : context_(context),
        replica_(replica),
        deletion_replay_(context, replica),
        witnesses_(context, replica) {}

  // Requires an open replica. Never returns.
  Task<> follow_peers();

  // The shards for which this node is the first replica that is reachable and has caught up.
  ShardMask get_primary_shards();
  const DeletionReplay& get_deletion_replay() const { return deletion_replay_; }
  void report_status(pb::NodeStatus& status) const;

 private:
  struct Peer {
    PeerRepair repair;
    std::optional<pb::ReplicaState> state;  // Absent if the last request failed.
    Timestamp last_contact_time = 0;        // Monotonic. Initially when this process first tried.
    bool has_answered = false;
  };

  Task<> exchange_states(std::string name, Peer& peer);
  Task<> repair_continuously(Peer& peer);
  bool is_catching_up() const;
  Task<> sleep_until_poll() const;
  ReplicaReports collect_reports();
  bool is_decommissioned(const std::string& name) const;
  bool is_destroyed(const std::string& name) const;
  void adopt_retention_horizon();
  bool is_lost(const std::string& name, const Peer& peer) const;
  void update_move_state();
  void update_recoveries();
  Task<> verify_disk();
  Task<> replay_deletion_log();
  bool has_caught_up(size_t shard, const pb::ShardReplicas& replicas) const;
  // These five require has_caught_up.
  std::vector<ReplicaDisk> list_disks(size_t shard) const;
  bool needs_deletion_replay(size_t shard) const;
  bool needs_rollback_check(size_t shard) const;
  Status check_deletion_log(size_t shard) const;
  // Returns the loss rows that a shard needs before it counts.
  std::vector<pb::Row> find_losses(size_t shard) const;
  bool is_loss_confirmed(size_t shard, Timestamp detection_time) const;
  // Must directly follow update_shard_states.
  Task<> check_rollbacks();
  Task<> record_previous_index_loss();
  Task<> record_losses();
  bool has_copied_from_predecessor(ShardMask shard) const;
  bool is_disk_latest(const pb::ShardReplicas& replicas, const std::string& unreachable_node) const;
  bool is_disk_witnessed() const;
  void report_witnesses(pb::NodeStatus& status) const;
  std::string describe_catch_up(int shard_count) const;
  void initialize_complete_time(size_t shard);
  void update_shard_states();
  Task<> update_shard_map();

  NodeContext& context_;
  Replica& replica_;
  DeletionReplay deletion_replay_;
  WitnessGroup witnesses_;
  CopyClaims copy_claims_;
  std::map<std::string, Peer> peers_;
  std::optional<DiskVerification> verification_;  // Set once the replica is open.
  Timestamp verification_start_time_ = 0;         // Monotonic.
  // The shards that have caught up except for record_losses, with the monotonic time since when.
  std::map<size_t, Timestamp> loss_detection_times_;
  bool has_queried_witnesses_ = false;
  // Of the shards that have otherwise caught up, those that await check_rollbacks and those that have passed
  // it.
  ShardMask unchecked_shards_ = 0;
  ShardMask checked_shards_ = 0;
  // They have copied from their peers, so the deletion log adds only what no replica has.
  ShardMask compared_shards_ = 0;
  Status deletion_log_status_;  // A failure of check_deletion_log for one of them.
  Timestamp recorded_index_restart_time_ = 0;
  ShardMask moved_shards_ = 0;  // Not yet current, but copied from both other replicas during a move.
  // The latest inputs for which plan_shard_map returned nothing.
  std::tuple<std::shared_ptr<const ShardLayout>, std::shared_ptr<const ClusterView>, ReplicaReports>
      inputs_without_moves_;
};

}  // namespace callcap

#include "index/replication.h"

#include <spdlog/spdlog.h>

#include "base/time_units.h"
#include "cluster/maintenance.h"
#include "index/row_losses.h"
#include "index/rpc_methods.h"
#include "index/ticks.h"
#include "index/witness_choice.h"
#include "index/write_marks.h"

namespace callcap {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr Duration kCatchUpPollInterval = 200 * kMillisecond;
constexpr Duration kStateTimeout = 2 * kSecond;
// A replica catches up without a peer that has not answered for this long.
constexpr Duration kUnreachableTimeout = 3 * kSecond;
constexpr Duration kWitnessRetryDelay = 2 * kSecond;
constexpr Duration kOwnWitnessRetryDelay = 20 * kMillisecond;
// Every publisher that reaches a replica sends it a request within this time.
constexpr Duration kMaxPublisherInterval = 6 * kSecond;
constexpr Duration kMaxNormalRepairLag = kMinute;
// Longer than a reboot, because replacing a node copies all its shards.
constexpr Duration kLostNodeTimeout = 10 * kMinute;
// A decommissioned node can still be running, so a restart must not give up the writes that only it has.
constexpr Duration kDecommissionedNodeTimeout = 30 * kSecond;

}  // namespace

Task<> Replication::follow_peers() {
  pb::WitnessState witnesses = co_await witnesses_.load_state();
  verification_.emplace(context_, replica_.get_write_mark(), replica_.get_unverified_mark(),
                        std::move(witnesses));
  verification_start_time_ = context_.loop.get_monotonic_time();
  replica_.set_mark_confirmer([this] { return witnesses_.confirm_marks(); });
  if (!context_.is_standalone) context_.loop.spawn_task(witnesses_.maintain_witnesses());
  context_.loop.spawn_task(verify_disk());
  context_.loop.spawn_task(deletion_replay_.collect_entries());
  context_.loop.spawn_task(replay_deletion_log());
  context_.loop.spawn_task(resume_rollback_checks(context_, replica_));
  while (true) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    for (const pb::NodeInfo& node : view->get_nodes()) {
      const std::string& name = node.name();
      if (name == context_.name || peers_.contains(name)) continue;
      if (!node.is_index() && replica_.get_layout()->get_shards(name) == 0) continue;
      Peer& peer = peers_
                       .emplace(name, Peer{.repair = {context_, replica_, copy_claims_, name},
                                           .last_contact_time = context_.loop.get_monotonic_time()})
                       .first->second;
      context_.loop.spawn_task(exchange_states(name, peer));
      context_.loop.spawn_task(repair_continuously(peer));
    }
    update_move_state();
    update_recoveries();
    co_await update_shard_map();
    update_shard_states();
    co_await check_rollbacks();
    co_await record_previous_index_loss();
    co_await record_losses();
    co_await sleep_until_poll();
  }
}

bool Replication::is_catching_up() const {
  const bool is_moving = !replica_.get_layout()->incoming_shards.empty();
  const ShardMask shards = replica_.get_current_shards();
  return shards == 0 || shards != replica_.get_assigned_shards() || is_moving;
}

Task<> Replication::sleep_until_poll() const {
  return is_catching_up() ? sleep_for(context_.loop, kCatchUpPollInterval)
                          : sleep_until_tick(context_, kReplicaTick);
}

Task<> Replication::exchange_states(std::string name, Peer& peer) {
  while (true) {
    pb::ExchangeStateRequest request;
    const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
    request.mutable_shard_map()->set_epoch(layout->map.epoch());
    if (!peer.state || peer.state->epoch() < layout->map.epoch()) *request.mutable_shard_map() = layout->map;
    StatusOr<pb::ReplicaState> state =
        co_await context_.peers.call_rpc(name, kExchangeState, request, kStateTimeout);
    peer.state.reset();
    if (state.ok()) {
      record_write_mark(context_, name, *state);
      replica_.update_layout(state->shard_map());
      peer.state = *std::move(state);
      peer.has_answered = true;
      peer.last_contact_time = context_.loop.get_monotonic_time();
      co_await replica_.adopt_first_write_time(peer.state->first_write_time());
      adopt_retention_horizon();
    } else {
      // The peer can return with another disk.
      peer.repair.clear_recovered_shards();
    }
    co_await sleep_until_poll();
  }
}

// A replica that is new or was away copies partly expired calls. It needs two peers' horizons, so that one
// node's wrong retention hides no call.
void Replication::adopt_retention_horizon() {
  std::vector<Timestamp> horizons;
  for (const auto& [name, peer] : peers_) {
    if (peer.state && peer.state->first_write_time() <= replica_.get_progress().first_write_time())
      horizons.push_back(peer.state->saved_retention_horizon());
  }
  std::ranges::sort(horizons, std::greater());
  if (horizons.size() >= 2) replica_.advance_retention_horizon(horizons[1]);
}

Task<> Replication::repair_continuously(Peer& peer) {
  while (true) {
    const ShardMask previous_shards = peer.repair.get_synchronized_shards();
    const bool is_repaired = peer.state && (co_await peer.repair.run_round(peer.state->former_shards())).ok();
    if (is_repaired) {
      // The earlier requests for the deletion log can have failed because this node was cut off.
      deletion_replay_.request_query(peer.repair.get_synchronized_shards() & ~previous_shards &
                                     ~replica_.get_current_shards());
      update_shard_states();
      if (peer.repair.is_comparing_tables()) continue;
    }
    const Timestamp due_time = get_next_tick_time(context_.clock.get_time(), kRepairTick);
    do {
      co_await sleep_until_poll();
    } while (is_repaired && !is_catching_up() &&
             context_.clock.get_time() < due_time - kReplicaTick.interval / 2);
  }
}

ReplicaReports Replication::collect_reports() {
  const pb::ReplicaState own = replica_.make_peer_state(replica_.get_layout()->map.epoch());
  ReplicaReports reports{.reachable_nodes = {{context_.name, {own.current_shards(), own.copying_shards()}}},
                         .lost_nodes = {own.lost_nodes().begin(), own.lost_nodes().end()}};
  for (const auto& [name, peer] : peers_) {
    if (!peer.state) continue;
    ReplicaReports::Report& report = reports.reachable_nodes[name];
    if (peer.state->epoch() == own.epoch())
      report = {peer.state->current_shards(), peer.state->copying_shards()};
    std::erase_if(reports.lost_nodes, [&](const std::string& node) {
      return !std::ranges::count(peer.state->lost_nodes(), node);
    });
  }
  return reports;
}

bool Replication::is_decommissioned(const std::string& name) const {
  const pb::NodeInfo* node = context_.membership.get_view()->find_node(name);
  return node && node->is_decommissioned();
}

bool Replication::is_destroyed(const std::string& name) const {
  const pb::NodeInfo* node = context_.membership.get_view()->find_node(name);
  return node && node->is_destroyed();
}

// A process that has never reached the peer takes over the verdict of an older one. Otherwise each restart of
// any index node would delay the replacement.
bool Replication::is_lost(const std::string& name, const Peer& peer) const {
  const Duration silence = context_.loop.get_monotonic_time() - peer.last_contact_time;
  if (peer.state || silence <= kDecommissionedNodeTimeout) return false;
  const auto reports_loss = [&](const auto& entry) {
    return entry.second.state && std::ranges::count(entry.second.state->lost_nodes(), name) != 0;
  };
  if (is_decommissioned(name)) return true;
  return !is_in_maintenance(context_, name) &&
         (silence > kLostNodeTimeout || (!peer.has_answered && std::ranges::any_of(peers_, reports_loss)));
}

void Replication::update_move_state() {
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  QuorumCounter sources(*layout);
  std::vector<std::string> lost_nodes;
  ShardMask awaited_shards = 0;
  for (const auto& [name, peer] : peers_) {
    sources.add_replica(peer.repair.get_copied_shards() & layout->get_staying_shards(name));
    if (peer.state) awaited_shards |= peer.state->current_shards() & ~peer.repair.get_copied_shards();
    if ((layout->get_shards(name) | layout->get_incoming_shards(name)) && is_lost(name, peer))
      lost_nodes.push_back(name);
  }
  replica_.set_copied_shards(sources.get_quorum_shards() & ~awaited_shards);
  const ShardMask own_shards = layout->get_shards(context_.name) | layout->get_incoming_shards(context_.name);
  moved_shards_ = (moved_shards_ | sources.get_quorum_shards()) & own_shards & ~replica_.get_current_shards();
  replica_.set_lost_nodes(std::move(lost_nodes));
}

void Replication::update_recoveries() {
  std::vector<pb::RepairCursor> recoveries;
  for (const auto& [name, peer] : peers_) {
    if (peer.repair.get_recovered_shards() == 0) continue;
    recoveries.emplace_back().set_peer(name);
    recoveries.back().set_shards(peer.repair.get_recovered_shards());
  }
  replica_.set_recoveries(std::move(recoveries));
}

Task<> Replication::verify_disk() {
  // Only the witnesses can tell a new replica from one that has lost its disk, or a standalone node's
  // index from an earlier copy.
  while (context_.is_standalone || replica_.get_progress().initialized_shards() == 0) {
    co_await verification_->query_nodes();
    // A standalone node is its only witness, and answers only after it has read its marks.
    if (!context_.is_standalone || verification_->has_answer(context_.name)) break;
    co_await sleep_for(context_.loop, kOwnWitnessRetryDelay);
  }
  has_queried_witnesses_ = true;
  if (context_.is_standalone) update_shard_states();
  while (true) {
    co_await sleep_for(context_.loop, kWitnessRetryDelay);
    if (!replica_.has_unverified_shards()) co_return;
    if (!deletion_log_status_.ok() ||
        std::ranges::any_of(peers_, [](const auto& entry) { return !entry.second.state; }))
      co_await verification_->query_nodes();
  }
}

Task<> Replication::replay_deletion_log() {
  while (true) {
    const ShardMask previous_shards = deletion_replay_.get_replayed_shards();
    const Status status = co_await deletion_replay_.apply_entries(compared_shards_);
    const ShardMask shards = deletion_replay_.get_replayed_shards();
    if (shards != previous_shards) update_shard_states();
    co_await (status.ok() && (compared_shards_ & ~shards) && !replica_.is_salvaging()
                  ? sleep_for(context_.loop, kOwnWitnessRetryDelay)
                  : sleep_until_poll());
  }
}

// Every acknowledged write is on two replicas. So a replica may count once it has copied from all the others,
// or if it still has every write that it acknowledged.
bool Replication::has_caught_up(size_t shard, const pb::ShardReplicas& replicas) const {
  if (context_.is_standalone && !has_queried_witnesses_) return false;
  const ShardMask shard_bit = get_shard_bit(shard);
  bool has_current_peer = false;
  std::vector<std::string> unreachable_nodes;
  for (const std::string& name : replicas.nodes()) {
    if (name == context_.name) continue;
    if (!peers_.contains(name)) return false;
    const Peer& peer = peers_.at(name);
    has_current_peer |= (peer.repair.get_authoritative_shards() & shard_bit) != 0;
    if (peer.repair.get_synchronized_shards() & shard_bit) continue;
    if (peer.state || context_.loop.get_monotonic_time() < peer.last_contact_time + kUnreachableTimeout)
      return false;
    unreachable_nodes.push_back(name);
  }
  if (unreachable_nodes.empty()) return true;

  const bool was_current = replica_.get_progress().initialized_shards() & shard_bit;
  // Decommissioning a dead node gives up the writes that only it has.
  if (std::ranges::all_of(unreachable_nodes, std::bind_front(&Replication::is_decommissioned, this))) {
    return was_current || unreachable_nodes.size() == 1 ||
           std::ranges::all_of(unreachable_nodes, std::bind_front(&Replication::is_destroyed, this));
  }
  if (unreachable_nodes.size() > 1) return false;
  if (!was_current) return has_current_peer && has_copied_from_predecessor(shard_bit);
  return is_disk_latest(replicas, unreachable_nodes.front());
}

// The local replica is first.
std::vector<ReplicaDisk> Replication::list_disks(size_t shard) const {
  const ShardMask shard_bit = get_shard_bit(shard);
  const Timestamp now = context_.clock.get_time();
  std::vector<ReplicaDisk> disks = {
      {context_.name, replica_.get_progress(), false, replica_.get_write_mark(), now}};
  for (const auto layout = replica_.get_layout();
       const std::string& name : layout->map.shards(shard).nodes()) {
    if (name == context_.name) continue;
    const PeerRepair& repair = peers_.at(name).repair;
    ReplicaDisk& disk = disks.emplace_back(ReplicaDisk{name});
    if (!(repair.get_synchronized_shards() & shard_bit)) continue;
    disk.progress = repair.get_peer_progress();
    disk.is_authoritative = repair.get_authoritative_shards() & shard_bit;
    if (disk.is_authoritative) disk.progress.set_initialized_shards(shard_bit);
    disk.write_mark = repair.get_peer_write_mark();
    disk.observed_at = now - (context_.loop.get_monotonic_time() - repair.get_peer_progress_time());
  }
  return disks;
}

// Two peers that count have every entry, because they have replayed the log or copied from such peers. After
// a move, one of them can be the predecessor.
bool Replication::needs_deletion_replay(size_t shard) const {
  const ShardMask shard_bit = get_shard_bit(shard);
  if (deletion_replay_.get_replayed_shards() & shard_bit) return false;
  const auto peer_count = std::ranges::count(list_disks(shard), true, &ReplicaDisk::is_authoritative);
  return peer_count + has_copied_from_predecessor(shard_bit) < 2;
}

// Beside a peer that may return, this replica counts only with proof that its own disk is the latest.
bool Replication::needs_rollback_check(size_t shard) const {
  const std::vector<ReplicaDisk> disks = list_disks(shard);
  const auto may_return = [this](const ReplicaDisk& disk) {
    return disk.observed_at == 0 && !is_decommissioned(disk.node);
  };
  return !(checked_shards_ & get_shard_bit(shard)) && std::ranges::none_of(disks, may_return) &&
         may_hide_rollback(shard, disks);
}

// Replicas that have rebooted together cannot tell their latest disks from earlier ones.
Status Replication::check_deletion_log(size_t shard) const {
  if (replica_.matches_resident_mark() || !needs_rollback_check(shard) || is_disk_witnessed())
    return absl::OkStatus();
  Timestamp write_mark = 0;
  for (const ReplicaDisk& disk : list_disks(shard))
    write_mark = std::max({write_mark, disk.write_mark, disk.progress.replayed_write_mark()});
  return deletion_replay_.check_entries_since(write_mark);
}

Task<> Replication::check_rollbacks() {
  const ShardMask shards = unchecked_shards_;
  if (shards == 0) co_return;
  std::map<size_t, std::vector<ReplicaDisk>> disks;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (shards & get_shard_bit(shard)) disks[shard] = list_disks(shard);
  }
  auto check = std::make_unique<RollbackCheck>(context_, replica_, std::move(disks));
  if (!(co_await check->run_round()).ok()) co_return;
  // A disk that refuses this takes no rows either, so its write mark stays below those of the witnesses.
  (co_await check->update_file()).IgnoreError();
  context_.loop.spawn_task(complete_rollback_check(context_.loop, std::move(check)));
  checked_shards_ |= shards;
  update_shard_states();
}

// If etcd was lost too, only the nodes that had cached the previous shard map know of an earlier index.
Task<> Replication::record_previous_index_loss() {
  const Timestamp created_at = replica_.get_layout()->map.created_at();
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  if (created_at == recorded_index_restart_time_ || created_at == 0 ||
      std::ranges::count(view->get_nodes(), created_at, &pb::NodeInfo::index_restart_time) == 0)
    co_return;
  const std::vector<std::string> batches = {make_loss_batch(replica_.get_assigned_shards(), {0, created_at})};
  if ((co_await replica_.write_batches(batches)).ok()) recorded_index_restart_time_ = created_at;
}

std::vector<pb::Row> Replication::find_losses(size_t shard) const {
  const ShardMask shard_bit = get_shard_bit(shard);
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  std::vector<pb::RepairProgress> replicas;
  size_t dead_peer_count = 0;
  for (ReplicaDisk& disk : list_disks(shard)) {
    replicas.push_back(std::move(disk.progress));
    dead_peer_count += disk.observed_at == 0;
  }
  const Timestamp now = context_.clock.get_time();
  const RangeSet all_positions(get_shard_positions(shard));
  if (dead_peer_count == kReplicaCount - 1 && !(replicas[0].initialized_shards() & shard_bit) &&
      get_complete_time(replicas[0], shard) == 0)
    return {make_loss_row(shard, all_positions, {0, now})};
  // No witness refutes the disk of a node that got the shard by a move.
  const bool may_replace_dead_node = dead_peer_count > 0 && layout->map.epoch() > 1;
  const bool is_new_shard = replicas[0].precedes_shard_map() && has_queried_witnesses_ &&
                            !verification_->is_refuted() && !may_replace_dead_node &&
                            std::ranges::none_of(replicas, [&](const pb::RepairProgress& progress) {
                              return (progress.initialized_shards() | progress.copied_shards()) & shard_bit;
                            });
  if (is_new_shard) return {};
  std::vector<pb::Row> losses = find_shard_losses(shard, replicas, now);
  // A journal without a mark is either trimmed or damaged, and the replica itself records the damage.
  if (context_.is_standalone && verification_->is_refuted() && replica_.get_write_mark() > 0)
    losses.push_back(
        make_loss_row(shard, all_positions, limit_to_past({replica_.get_write_mark(), now}, now)));
  return losses;
}

// The peers are compared at different times, so one that seemed empty may have caught up since.
bool Replication::is_loss_confirmed(size_t shard, Timestamp detection_time) const {
  return std::ranges::all_of(replica_.get_layout()->map.shards(shard).nodes(), [&](const std::string& name) {
    if (name == context_.name) return has_queried_witnesses_;
    const Peer& peer = peers_.at(name);
    return (peer.repair.get_authoritative_shards() & get_shard_bit(shard)) ||
           peer.repair.get_peer_progress_time() > detection_time ||
           (is_decommissioned(name) &&
            context_.loop.get_monotonic_time() > peer.last_contact_time + kDecommissionedNodeTimeout);
  });
}

Task<> Replication::record_losses() {
  pb::RowBatch batch;
  ShardMask shards = 0;
  for (const auto& [shard, detection_time] : loss_detection_times_) {
    if (!is_loss_confirmed(shard, detection_time)) continue;
    shards |= get_shard_bit(shard);
    for (pb::Row& row : find_losses(shard)) *batch.add_rows() = std::move(row);
  }
  if (shards == 0) co_return;
  const uint64_t generation = replica_.get_generation();
  const std::vector<std::string> batches = {batch.SerializeAsString()};
  const Status status = co_await replica_.write_batches(batches);
  if (!status.ok() || generation != replica_.get_generation()) co_return;
  spdlog::error("{} index shards may have lost rows", std::popcount(shards));
  replica_.add_current_shards(shards);
}

// The predecessor and any other replica together have every write from before the move.
bool Replication::has_copied_from_predecessor(ShardMask shard) const {
  return (moved_shards_ & shard) && std::ranges::any_of(peers_, [&](const auto& entry) {
           const auto& [name, peer] = entry;
           return peer.repair.get_authoritative_shards() & ~replica_.get_layout()->get_shards(name) & shard;
         });
}

// A write that only this replica and `unreachable_node` have is known to its witnesses or to its publisher.
// The other peer knows of witnesses that were replaced without their quorum.
bool Replication::is_disk_latest(const pb::ShardReplicas& replicas,
                                 const std::string& unreachable_node) const {
  if (verification_->is_refuted()) return false;
  if (replica_.matches_resident_mark()) return true;
  const auto has_answer = [&](const std::string& name) {
    return name == context_.name || name == unreachable_node || verification_->has_answer(name) ||
           is_decommissioned(name);
  };
  return is_disk_witnessed() && std::ranges::all_of(replicas.nodes(), has_answer);
}

bool Replication::is_disk_witnessed() const {
  return !verification_->is_refuted() && verification_->has_witness_quorum() &&
         context_.loop.get_monotonic_time() >= verification_start_time_ + kMaxPublisherInterval &&
         requires_witnesses(*context_.membership.get_view());
}

// A replica that has caught up has every write from before its comparisons. The time is synced with
// RepairProgress.initialized_shards, long before a later one is.
void Replication::initialize_complete_time(size_t shard) {
  pb::RepairProgress& progress = replica_.get_progress();
  if (context_.is_standalone || progress.precedes_shard_map() || get_complete_time(progress, shard) != 0)
    return;
  Timestamp time = kMaxTimestamp;
  for (const ReplicaDisk& disk : list_disks(shard)) {
    if (disk.observed_at != 0) time = std::min(time, disk.observed_at);
  }
  progress.mutable_complete_times()->Resize(kShardCount, 0);
  progress.set_complete_times(shard, time - kIndexRpcTimeout);
}

void Replication::update_shard_states() {
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  const std::map<size_t, Timestamp> detection_times = std::exchange(loss_detection_times_, {});
  unchecked_shards_ = 0;
  deletion_log_status_ = absl::OkStatus();
  checked_shards_ &= replica_.get_assigned_shards() & ~replica_.get_current_shards();
  compared_shards_ &= replica_.is_salvaging() ? 0 : replica_.get_assigned_shards();
  if (layout->map.epoch() == 0 || replica_.is_salvaging()) return;
  if (replica_.has_unverified_shards()) verification_->add_known_mark(replica_.get_known_mark());
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const ShardMask pending =
        get_shard_bit(shard) & replica_.get_assigned_shards() & ~replica_.get_current_shards();
    if (pending == 0 || !has_caught_up(shard, layout->map.shards(shard))) continue;
    compared_shards_ |= pending;
    if (needs_deletion_replay(shard)) continue;
    if (Status status = check_deletion_log(shard); !status.ok()) {
      deletion_log_status_ = std::move(status);
      continue;
    }
    if (needs_rollback_check(shard)) {
      unchecked_shards_ |= pending;
    } else if (find_losses(shard).empty()) {
      initialize_complete_time(shard);
      replica_.add_current_shards(pending);
    } else {
      loss_detection_times_[shard] =
          detection_times.contains(shard) ? detection_times.at(shard) : context_.loop.get_monotonic_time();
    }
  }
  ReplicaReports reports = collect_reports();
  ShardMask fully_replicated = kAllShards;
  for (const auto& [node, shards] : layout->node_shards)
    fully_replicated &= ~shards | reports.reachable_nodes[node].current_shards;
  // This node may have the only copy of the rows that the present replicas have lost.
  for (const auto& [name, peer] : peers_) {
    if (!peer.state) continue;
    ShardMask needed_shards = peer.state->unconfirmed_shards();
    for (const pb::RepairCursor& recovery : peer.state->recoveries()) {
      if (recovery.peer() == context_.name) needed_shards &= ~recovery.shards();
    }
    fully_replicated &= ~needed_shards;
  }
  replica_.set_removable_shards(fully_replicated & ~replica_.get_assigned_shards());
}

// Any node may do this, because the update is conditional on the epoch. Choosing one avoids conflicts.
Task<> Replication::update_shard_map() {
  const ReplicaReports reports = collect_reports();
  if (reports.reachable_nodes.begin()->first != context_.name) co_return;
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  // The nearest peers answer first, and they may share a failure domain.
  const auto is_first_answer_due = [&](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.state && context_.loop.get_monotonic_time() < peer.last_contact_time + kStateTimeout;
  };
  if (layout->map.epoch() == 0 && std::ranges::any_of(peers_, is_first_answer_due)) co_return;
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  if (std::tie(layout, view, reports) == inputs_without_moves_) co_return;
  std::optional<pb::ShardMap> map =
      plan_shard_map(*layout, *view, reports, context_.is_standalone ? 1 : kReplicaCount);
  if (map && layout->map.epoch() == 0) map->set_created_at(context_.clock.get_time());
  if (!map) inputs_without_moves_ = {layout, view, reports};
  if (!map || !(co_await context_.membership.update_shard_map(*map)).ok()) co_return;
  replica_.update_layout(*map);
  spdlog::info("stored the index shard map of epoch {}", map->epoch());
}

ShardMask Replication::get_primary_shards() {
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  const ReplicaReports reports = collect_reports();
  ShardMask primary = 0;
  for (int shard = 0; shard < layout->map.shards_size(); ++shard) {
    for (const std::string& node : layout->map.shards(shard).nodes()) {
      if (!reports.is_current(node, get_shard_bit(shard))) continue;
      if (node == context_.name) primary |= get_shard_bit(shard);
      break;
    }
  }
  return primary;
}

std::string Replication::describe_catch_up(int shard_count) const {
  if (verification_ && replica_.is_salvaging())
    return "the index replica is salvaging the rows of its corrupt tables";
  std::string message = fmt::format("the index replica is catching up on {} shards", shard_count);
  const ShardMask pending = replica_.get_assigned_shards() & ~replica_.get_current_shards();
  for (const auto& [name, peer] : peers_) {
    if (!peer.state &&
        (replica_.get_layout()->get_shards(name) & pending & ~peer.repair.get_synchronized_shards()))
      message += fmt::format("; {} may have writes that it lacks, and does not answer", name);
  }
  if (!deletion_log_status_.ok()) return message + "; " + get_message(deletion_log_status_);
  if (verification_ && replica_.has_unverified_shards() && !verification_->is_refuted()) {
    const std::set<std::string> witnesses = verification_->list_missing_witnesses();
    if (!witnesses.empty() && !verification_->has_witness_quorum())
      message += fmt::format("; its disk cannot be verified without some of {}", fmt::join(witnesses, ", "));
  }
  return message;
}

void Replication::report_witnesses(pb::NodeStatus& status) const {
  const pb::NodeStatus::Witnesses& witnesses = *status.mutable_witnesses() = witnesses_.get_status();
  if (std::cmp_greater_equal(witnesses.nodes_size(), witnesses.write_quorum()) ||
      !requires_witnesses(*context_.membership.get_view()))
    return;
  for (const auto& [name, peer] : peers_) {
    if (peer.state || !(replica_.get_layout()->get_shards(name) & replica_.get_current_shards())) continue;
    raise_alert(
        status, "index_unavailable",
        fmt::format("the index replica cannot write without {}, because it needs {} witnesses and {} answer",
                    name, witnesses.write_quorum(), witnesses.nodes_size()));
  }
}

void Replication::report_status(pb::NodeStatus& status) const {
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  const int pending_count = std::popcount(replica_.get_assigned_shards() & ~replica_.get_current_shards());
  if (layout->map.epoch() == 0 || pending_count > 0) {
    status.set_is_ready(false);
    raise_alert(status, pending_count > 0 ? "index_replica_stale" : "node_starting",
                pending_count > 0
                    ? describe_catch_up(pending_count)
                    : fmt::format("the index is waiting for {} running index nodes", kReplicaCount));
  }
  if (const size_t count = count_colocated_shards(layout->map, *context_.membership.get_view())) {
    raise_alert(status, "too_few_failure_domains",
                fmt::format("{} index shards have two replicas in one failure domain", count));
  }
  for (const auto& [name, shards] : layout->node_shards) {
    const pb::NodeInfo* node = context_.membership.get_view()->find_node(name);
    if (node && !node->is_index() && !node->is_decommissioned()) {
      raise_alert(status, "awaiting_repair",
                  fmt::format("{} index shards lack a replica, because {} no longer has the index role",
                              std::popcount(shards), name));
    }
    if (!is_decommissioned(name)) continue;
    raise_alert(status, "awaiting_repair",
                fmt::format("{} index shards have not yet moved from the decommissioned node {}",
                            std::popcount(shards), name));
  }
  if (const size_t count = count_spreading_moves(layout->map, *context_.membership.get_view())) {
    raise_alert(
        status, "awaiting_repair",
        fmt::format("{} index shards have not yet moved to distinct failure domains or sites", count));
  }
  ShardMask recovering_shards = 0;
  for (const auto& [name, peer] : peers_) {
    if (!peer.state) continue;
    const ShardMask shards =
        peer.state->former_shards() & replica_.get_shards_with_losses() & ~peer.repair.get_recovered_shards();
    if (shards == 0) continue;
    recovering_shards |= shards;
    raise_alert(status, "awaiting_repair",
                fmt::format("{} index shards have not yet been recovered from their former replica {}",
                            std::popcount(shards), name));
  }
  Duration lag = 0;
  for (const auto& [name, peer] : peers_) {
    if (!(layout->get_shards(name) & replica_.get_assigned_shards())) continue;
    const Duration peer_lag = context_.loop.get_monotonic_time() - peer.repair.get_last_round_time();
    lag = std::max(lag, peer_lag);
    if (peer_lag > kMaxNormalRepairLag && !is_in_maintenance(context_, name)) {
      raise_alert(
          status, "index_replica_stale",
          fmt::format("the index replica has not been compared with {} for {} s", name, peer_lag / kSecond));
    }
  }
  report_witnesses(status);
  deletion_replay_.report_status(status);
  uint64_t repaired_row_count = 0;
  for (const auto& [name, peer] : peers_) repaired_row_count += peer.repair.get_repaired_row_count();
  add_metric(status, "index_catching_up_shards",
             "Shards for which this replica does not yet count, or recovers rows from a former replica.",
             pending_count + std::popcount(recovering_shards));
  add_metric(status, "index_incoming_shards", "Shards that this node copies before it becomes their replica.",
             std::popcount(layout->get_incoming_shards(context_.name)));
  add_metric(status, "index_repair_lag_seconds", "Longest time since this replica was compared with a peer.",
             to_seconds(lag));
  add_metric(status, "index_repaired_rows_total", "Rows copied from other replicas.", repaired_row_count);
}

}  // namespace callcap

#include "index/replication.h"

#include <spdlog/spdlog.h>

#include "base/time_units.h"
#include "index/rpc_methods.h"
#include "index/ticks.h"
#include "index/write_marks.h"

namespace callcap {
namespace {

constexpr size_t kReplicaCount = 3;
constexpr Duration kCatchUpPollInterval = 200 * kMillisecond;
constexpr Duration kStateTimeout = 2 * kSecond;
// A replica catches up without a peer that has not answered for this long.
constexpr Duration kUnreachableTimeout = 3 * kSecond;
constexpr Duration kWitnessRetryDelay = 2 * kSecond;
constexpr size_t kMaxListedNodeCount = 10;
constexpr Duration kMaxNormalRepairLag = kMinute;
// Longer than a reboot, because replacing a node copies all its shards.
constexpr Duration kLostNodeTimeout = 10 * kMinute;

}  // namespace

Task<> Replication::follow_peers() {
  verification_.emplace(context_, replica_.get_write_mark(), replica_.get_unverified_mark());
  context_.loop.spawn_task(verify_disk());
  while (true) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    for (const pb::NodeInfo& node : view->get_nodes()) {
      const std::string& name = node.name();
      if (name == context_.name || peers_.contains(name)) continue;
      if (!node.is_index() && replica_.get_layout()->get_shards(name) == 0) continue;
      Peer& peer = peers_
                       .emplace(name, Peer{.repair = {context_, replica_, name},
                                           .last_contact_time = context_.loop.get_monotonic_time()})
                       .first->second;
      context_.loop.spawn_task(exchange_states(name, peer));
      context_.loop.spawn_task(repair_continuously(peer));
    }
    update_move_state();
    co_await update_shard_map();
    update_shard_states();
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
      peer.last_contact_time = context_.loop.get_monotonic_time();
    }
    co_await sleep_until_poll();
  }
}

Task<> Replication::repair_continuously(Peer& peer) {
  while (true) {
    const bool is_repaired = peer.state && (co_await peer.repair.run_round()).ok();
    if (is_repaired) {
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

void Replication::update_move_state() {
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  QuorumCounter sources(*layout);
  std::vector<std::string> lost_nodes;
  ShardMask awaited_shards = 0;
  for (const auto& [name, peer] : peers_) {
    sources.add_replica(peer.repair.get_copied_shards() & layout->get_staying_shards(name));
    if (peer.state) awaited_shards |= peer.state->current_shards() & ~peer.repair.get_copied_shards();
    if ((layout->get_shards(name) | layout->get_incoming_shards(name)) && !peer.state &&
        context_.loop.get_monotonic_time() > peer.last_contact_time + kLostNodeTimeout) {
      lost_nodes.push_back(name);
    }
  }
  replica_.set_copied_shards(sources.get_quorum_shards() & ~awaited_shards);
  const ShardMask own_shards = layout->get_shards(context_.name) | layout->get_incoming_shards(context_.name);
  moved_shards_ = (moved_shards_ | sources.get_quorum_shards()) & own_shards & ~replica_.get_current_shards();
  replica_.set_lost_nodes(std::move(lost_nodes));
}

Task<> Replication::verify_disk() {
  while (true) {
    co_await sleep_for(context_.loop, kWitnessRetryDelay);
    if (!replica_.has_unverified_shards()) co_return;
    if (std::ranges::any_of(peers_, [](const auto& entry) { return !entry.second.state; }))
      co_await verification_->query_witnesses();
  }
}

// Every acknowledged write is on two replicas. So a replica may count once it has copied from all the others,
// or if it still has every write that it acknowledged.
bool Replication::has_caught_up(size_t shard, const pb::ShardReplicas& replicas) const {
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
  const bool are_decommissioned = std::ranges::all_of(unreachable_nodes, [&](const std::string& name) {
    return context_.membership.get_view()->find_node(name)->is_decommissioned();
  });
  if (are_decommissioned) return was_current || has_current_peer;
  if (unreachable_nodes.size() > 1) return false;
  if (!was_current) return has_current_peer && has_copied_from_predecessor(shard_bit);
  return is_disk_latest(unreachable_nodes.front());
}

// The predecessor and any other replica together have every write from before the move.
bool Replication::has_copied_from_predecessor(ShardMask shard) const {
  return (moved_shards_ & shard) && std::ranges::any_of(peers_, [&](const auto& entry) {
           const auto& [name, peer] = entry;
           return peer.repair.get_authoritative_shards() & ~replica_.get_layout()->get_shards(name) & shard;
         });
}

// A write that only this replica and `unreachable_node` have is known to a third node, which can be any.
bool Replication::is_disk_latest(const std::string& unreachable_node) const {
  if (verification_->is_refuted()) return false;
  if (replica_.matches_resident_mark()) return true;
  if (!std::ranges::all_of(verification_->list_missing_witnesses(),
                           [&](const std::string& name) { return name == unreachable_node; }))
    return false;
  return verification_->is_confirmed() && requires_witnesses(*context_.membership.get_view());
}

void Replication::update_shard_states() {
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  if (layout->map.epoch() == 0) return;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const ShardMask pending =
        get_shard_bit(shard) & replica_.get_assigned_shards() & ~replica_.get_current_shards();
    if (pending != 0 && has_caught_up(shard, layout->map.shards(shard))) replica_.add_current_shards(pending);
  }
  ReplicaReports reports = collect_reports();
  ShardMask fully_replicated = kAllShards;
  ShardMask available = 0;
  for (const auto& [node, shards] : layout->node_shards) {
    const ShardMask current_shards = reports.reachable_nodes[node].current_shards;
    fully_replicated &= ~shards | current_shards;
    available |= current_shards;
  }
  if (!(replica_.get_assigned_shards() & ~available)) replica_.release_quarantined_tables();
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
  const std::optional<pb::ShardMap> map =
      plan_shard_map(*layout, *view, reports, context_.is_standalone ? 1 : kReplicaCount);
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
  std::string message = fmt::format("the index replica is catching up on {} shards", shard_count);
  const ShardMask pending = replica_.get_assigned_shards() & ~replica_.get_current_shards();
  for (const auto& [name, peer] : peers_) {
    if (!peer.state &&
        (replica_.get_layout()->get_shards(name) & pending & ~peer.repair.get_synchronized_shards()))
      message += fmt::format("; {} may have writes that it lacks, and does not answer", name);
  }
  if (verification_ && replica_.has_unverified_shards() && !verification_->is_refuted()) {
    std::vector<std::string> witnesses = verification_->list_missing_witnesses();
    witnesses.resize(std::min(witnesses.size(), kMaxListedNodeCount));
    if (verification_->is_confirmed() && witnesses.size() > 1)
      message += fmt::format("; its disk cannot be verified without {}", fmt::join(witnesses, ", "));
  }
  return message;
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
    if (!node || !node->is_decommissioned()) continue;
    raise_alert(status, "awaiting_repair",
                fmt::format("{} index shards have not yet moved from the decommissioned node {}",
                            std::popcount(shards), name));
  }
  if (const size_t count = count_spreading_moves(layout->map, *context_.membership.get_view())) {
    raise_alert(
        status, "awaiting_repair",
        fmt::format("{} index shards have not yet moved to distinct failure domains or sites", count));
  }
  Duration lag = 0;
  for (const auto& [name, peer] : peers_) {
    if (!(layout->get_shards(name) & replica_.get_assigned_shards())) continue;
    const Duration peer_lag = context_.loop.get_monotonic_time() - peer.repair.get_last_round_time();
    lag = std::max(lag, peer_lag);
    if (peer_lag > kMaxNormalRepairLag) {
      raise_alert(
          status, "index_replica_stale",
          fmt::format("the index replica has not been compared with {} for {} s", name, peer_lag / kSecond));
    }
  }
  uint64_t repaired_row_count = 0;
  for (const auto& [name, peer] : peers_) repaired_row_count += peer.repair.get_repaired_row_count();
  add_metric(status, "index_catching_up_shards", "Shards for which this replica does not yet count.",
             pending_count);
  add_metric(status, "index_incoming_shards", "Shards that this node copies before it becomes their replica.",
             std::popcount(layout->get_incoming_shards(context_.name)));
  add_metric(status, "index_repair_lag_seconds", "Longest time since this replica was compared with a peer.",
             to_seconds(lag));
  add_metric(status, "index_repaired_rows_total", "Rows copied from other replicas.", repaired_row_count);
}

}  // namespace callcap

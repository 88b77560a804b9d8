#include "index/witness_group.h"

#include <spdlog/spdlog.h>

#include "cluster/maintenance.h"
#include "index/ticks.h"
#include "index/witness_choice.h"
#include "index/write_marks.h"

namespace callcap {
namespace {

constexpr char kStatePath[] = "index/witnesses";
constexpr uint32_t kStateFormatVersion = 1;
// Below kIndexRpcTimeout, so that the writer learns the cause.
constexpr Duration kConfirmationTimeout = 2 * kSecond;
// Bounds the requests to a witness, however many clients write.
constexpr Duration kMinRequestInterval = 25 * kMillisecond;
// Longer than the restart of a process.
constexpr Duration kWitnessFailureTimeout = 10 * kSecond;
constexpr Duration kFirstChoiceRetryDelay = 100 * kMillisecond;
// Between two rounds of the sealer. A node that fails a request is suspected until it answers a probe.
constexpr Tick kSteadyTick{5 * kSecond, 500 * kMillisecond};
constexpr Tick kRetryTick{kSecond, kSteadyTick.phase};
// A smaller set has no spare witness, so it is used only as the first one.
constexpr size_t kMinReplacementCount = 3;
constexpr size_t kMinFirstCount = 2;

std::vector<std::string> list_nodes(const pb::WitnessSet& set) {
  return {set.nodes().begin(), set.nodes().end()};
}

}  // namespace

Task<pb::WitnessState> WitnessGroup::load_state() {
  while (true) {
    const StatusOr<SharedBytes> content = co_await run_in_worker(context_.loop, WorkerPool::kDisk, [this] {
      return read_checked_file(context_.disk, kStatePath, kStateFormatVersion);
    });
    if (content.ok() || absl::IsNotFound(content.status()) || absl::IsDataLoss(content.status())) {
      auto state = parse_message<pb::WitnessState>(content.ok() ? as_text(content->get_view()) : "");
      current_ = state.current();
      co_return state;
    }
    spdlog::error("cannot read {}: {}", kStatePath, get_message(content.status()));
    co_await sleep_for(context_.loop, kSecond);
  }
}

Task<Status> WitnessGroup::save_state(const pb::WitnessSet& next) {
  pb::WitnessState state;
  if (!current_.nodes().empty()) *state.mutable_current() = current_;
  if (!next.nodes().empty()) *state.mutable_next() = next;
  const std::string bytes = state.SerializeAsString();
  co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] {
    return replace_checked_file(context_.disk, kStatePath, kStateFormatVersion, as_bytes(bytes));
  });
}

uint64_t WitnessGroup::start_round(const std::vector<std::string>& names) {
  ++round_;
  for (const std::string& name : names) {
    const auto [entry, is_new] = targets_.try_emplace(name);
    entry->second.requested_round = round_;
    if (is_new) context_.loop.spawn_task(send_marks(name, entry->second));
  }
  changed_.notify_all();
  return round_;
}

Task<> WitnessGroup::send_marks(std::string name, Target& target) {
  while (co_await changed_.wait_until([&] { return target.requested_round > target.answered_round; })) {
    const uint64_t round = round_;
    const Timestamp start_time = context_.loop.get_monotonic_time();
    const pb::ReplicaState state = replica_.make_peer_state(replica_.get_layout()->map.epoch());
    const Status status =
        co_await store_write_marks(context_, name, state, /*is_verified=*/!replica_.has_unverified_shards());
    target.answered_round = round;
    if (status.ok()) target.stored_round = round;
    target.failure_time = status.ok() ? kMaxTimestamp : std::min(target.failure_time, start_time);
    changed_.notify_all();
    const Duration delay = start_time + kMinRequestInterval - context_.loop.get_monotonic_time();
    if (delay > 0) co_await sleep_for(context_.loop, delay);
  }
}

size_t WitnessGroup::count_stored(const std::vector<std::string>& names, uint64_t round) const {
  return std::ranges::count_if(names, [&](const std::string& name) {
    const auto target = targets_.find(name);
    return target != targets_.end() && target->second.stored_round >= round;
  });
}

Task<Status> WitnessGroup::confirm_marks() {
  const uint64_t round = start_round(list_nodes(current_));
  const auto is_confirmed = [&] {
    return !current_.nodes().empty() && count_stored(list_nodes(current_), round) >= current_.write_quorum();
  };
  if (co_await changed_.wait_until(is_confirmed, kConfirmationTimeout)) co_return absl::OkStatus();
  co_return absl::AbortedError(fmt::format("only {} of its witnesses ({}) have saved the write mark",
                                           count_stored(list_nodes(current_), round),
                                           fmt::join(current_.nodes(), ", ")));
}

pb::NodeStatus::Witnesses WitnessGroup::get_status() const {
  pb::NodeStatus::Witnesses witnesses;
  witnesses.set_write_quorum(current_.write_quorum());
  for (const std::string& name : current_.nodes()) {
    const auto target = targets_.find(name);
    if (target == targets_.end() || target->second.failure_time == kMaxTimestamp) witnesses.add_nodes(name);
  }
  return witnesses;
}

WitnessGroup::Choice WitnessGroup::choose_witnesses() {
  if (const auto view = context_.membership.get_view(); std::exchange(ranked_view_, view) != view) {
    ranked_nodes_.clear();
    if (requires_witnesses(*view)) ranked_nodes_ = rank_witnesses(*view, context_.name);
  }
  const Timestamp now = context_.loop.get_monotonic_time();
  Choice choice;
  for (const std::string& name : ranked_nodes_) {
    if (choice.witnesses.size() == kMaxWitnessCount) break;
    const auto entry = targets_.find(name);
    const Target target = entry == targets_.end() ? Target() : entry->second;
    const bool is_witness = std::ranges::count(current_.nodes(), name) != 0;
    if (is_in_maintenance(context_, name) || (!is_witness && context_.peers.is_suspected(name))) continue;
    const bool has_failed = target.failure_time <= now - (is_witness ? kWitnessFailureTimeout : 0);
    (has_failed ? choice.failed_nodes : choice.witnesses).push_back(name);
  }
  std::ranges::sort(choice.witnesses);
  return choice;
}

Task<> WitnessGroup::maintain_witnesses() {
  while (true) {
    bool is_steady = replica_.get_current_shards() != 0;
    if (is_steady) {
      const Choice choice = choose_witnesses();
      start_round(choice.failed_nodes);
      const uint64_t round = start_round(choice.witnesses);
      const auto has_all_answers = [&] {
        return count_stored(choice.witnesses, round) == choice.witnesses.size();
      };
      is_steady = choice.witnesses == list_nodes(current_);
      is_steady &= co_await changed_.wait_until(has_all_answers, kSecond);
      // The first set does not wait for a node that is down, because writes need it.
      std::vector<std::string> witnesses = choice.witnesses;
      const bool is_first = current_.nodes().empty();
      if (is_first)
        std::erase_if(witnesses, [&](const auto& name) { return count_stored({name}, round) == 0; });
      if (witnesses != list_nodes(current_) && count_stored(witnesses, round) == witnesses.size() &&
          witnesses.size() >= (is_first ? kMinFirstCount : kMinReplacementCount))
        co_await replace_witnesses(std::move(witnesses));
    }
    const bool lacks_witnesses = current_.nodes().empty() && (!ranked_view_ || !ranked_nodes_.empty());
    co_await (lacks_witnesses ? sleep_for(context_.loop, kFirstChoiceRetryDelay)
                              : sleep_until_tick(context_, is_steady ? kSteadyTick : kRetryTick));
  }
}

std::vector<std::string> WitnessGroup::list_peers() {
  std::vector<std::string> peers;
  for (const auto layout = replica_.get_layout(); const auto& [name, shards] : layout->node_shards) {
    if (name != context_.name && (shards & replica_.get_assigned_shards())) peers.push_back(name);
  }
  return peers;
}

Task<> WitnessGroup::replace_witnesses(std::vector<std::string> witnesses) {
  pb::WitnessSet next;
  next.mutable_nodes()->Assign(witnesses.begin(), witnesses.end());
  next.set_write_quorum(choose_write_quorum(*ranked_view_, context_.name, witnesses));
  next.set_first_mark(replica_.get_write_mark());
  if (!(co_await save_state(next)).ok()) co_return;
  // The write raises the mark. While it cannot, the unverified mark refutes every earlier disk.
  const Timestamp previous_mark = replica_.get_write_mark();
  const std::vector<std::string> empty_batches(1);
  if (!(co_await replica_.write_batches(empty_batches)).ok()) co_return;
  const pb::ReplicaState state = replica_.make_peer_state(replica_.get_layout()->map.epoch());
  if (state.write_mark() == previous_mark && state.unverified_mark() == 0) co_return;

  // A verification asks no decommissioned witness, and it needs the answer of a peer. So all peers together
  // can stand in for a set that has lost its quorum.
  std::vector<std::string> previous_witnesses = list_nodes(current_);
  const size_t decommissioned_count = std::erase_if(previous_witnesses, [&](const std::string& name) {
    const pb::NodeInfo* node = ranked_view_->find_node(name);
    return node && node->is_decommissioned();
  });
  const std::vector<std::string> peers = list_peers();
  const uint64_t round = start_round(witnesses);
  start_round(previous_witnesses);
  start_round(peers);
  const auto is_replaced = [&] {
    return count_stored(witnesses, round) == witnesses.size() &&
           (count_stored(previous_witnesses, round) + decommissioned_count >= current_.write_quorum() ||
            count_stored(peers, round) == peers.size());
  };
  if (!co_await changed_.wait_until(is_replaced, kConfirmationTimeout)) co_return;
  current_ = std::move(next);
  changed_.notify_all();
  spdlog::info("the witnesses of the index replica are {}", fmt::join(witnesses, ", "));
  // After a failure the file names both sets, and a verification asks both.
  (co_await save_state({})).IgnoreError();
}

}  // namespace callcap

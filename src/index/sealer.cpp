#include "index/sealer.h"

#include <fmt/format.h>

#include "base/time_units.h"
#include "cluster/registration.h"
#include "index/ticks.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// Short, so that a shard without a quorum hardly delays the calls of other shards.
constexpr Duration kSuspectedNodeTimeout = 20 * kMillisecond;
constexpr Duration kRetryDelay = 2 * kSecond;
constexpr Duration kMaxRetryDelay = 30 * kSecond;
constexpr Duration kKeepRetryDelay = 10 * kSecond;
constexpr Duration kErasureRetryDelay = 10 * kSecond;
// Below kTailDuration, so that a call that ends directly after one check is checked again in time.
constexpr Duration kOpenCallCheckInterval = 30 * kSecond;
// The replicas of the root leg check the call meanwhile.
constexpr Duration kChildLegCheckInterval = 5 * kMinute;
// Reading a call again costs about as much as reading the coverage of this many sniffers.
constexpr size_t kCoverageRowCountPerLeg = 16;
constexpr size_t kBatchLegCount = 128;
constexpr size_t kConcurrentBatchCount = 4;

}  // namespace

Sealer::Sealer(NodeContext& context, Replica& replica, Replication& replication)
    : context_(context),
      replica_(replica),
      replication_(replication),
      unsealed_legs_(replica.get_store().get_unsealed_legs()),
      quorum_(QuorumClient(context, kSuspectedNodeTimeout).hedge_reads()),
      reader_(context, quorum_, ManifestScope::kFinalCalls),
      filter_(replica.get_store()),
      keeper_(context, quorum_, unsealed_legs_) {}

Task<> Sealer::seal_continuously() {
  while (true) {
    co_await sleep_until_tick(context_, kReplicaTick);
    for (bool has_more = true; has_more;) has_more = co_await seal_due_calls();
    const Timestamp now = context_.clock.get_time();
    max_delays_.erase(max_delays_.begin(), max_delays_.lower_bound((now - kMinute) / kSecond));
  }
}

Task<bool> Sealer::seal_due_calls() {
  const ShardMask primary_shards = replication_.get_primary_shards();
  const ShardMask shards = replica_.get_current_shards();
  const SealFilter::Selection selection = co_await run_in_worker(context_.loop, WorkerPool::kIndex, [&] {
    const Timestamp now = context_.clock.get_time();
    return filter_.select_legs(unsealed_legs_.find_due_legs(now, shards, primary_shards), now);
  });
  const std::vector<LegId>& legs = selection.legs;
  if (legs.empty()) co_return selection.has_more;
  StatusOr<CoverageSnapshot> coverage = co_await read_recent_coverage(selection);
  if (!coverage.ok()) {
    schedule_retries(legs);
    co_return false;
  }
  coverage->erasure_horizon = erasure_horizon_;

  TaskGroup<Status> batches(context_.loop);
  Status status;
  for (auto first = legs.begin(); first != legs.end();) {
    const auto last = first + std::min<size_t>(kBatchLegCount, legs.end() - first);
    batches.add_task(seal_legs({first, last}, *coverage));
    first = last;
    if (batches.get_pending_count() == kConcurrentBatchCount) status.Update(*co_await batches.take_next());
  }
  while (batches.get_pending_count() > 0) status.Update(*co_await batches.take_next());
  co_return status.ok() && selection.has_more;
}

// Runs beside the sealing rounds, so that a shard without a quorum delays none of them.
Task<> Sealer::update_complete_time() {
  const Timestamp now = context_.clock.get_time();
  std::set<std::string> nodes;
  for (const auto view = context_.membership.get_view(); const pb::NodeInfo& node : view->get_nodes())
    nodes.insert(node.name());
  StatusOr<ProgressByNode> progress = co_await reader_.read_progress(std::move(nodes));
  if (progress.ok()) {
    Timestamp time = now;
    for (const auto& [name, node] : *progress) time = std::min(time, node.published_until);
    // A node can get an INVITE this much later than the traffic that it caused, as a HEP copy or a
    // retransmission.
    erasure_horizon_ = {.complete_until = time - kTailDuration};
    if (time < now - kSealTimeout)
      erasure_horizon_.progress = std::make_shared<ProgressByNode>(*std::move(progress));
  }
  co_await sleep_for(context_.loop, kErasureRetryDelay / 2);
  is_updating_complete_time_ = false;
}

// A batch is read again if any of its calls has a further node, so all sniffers count unless they cost more.
std::set<std::string> Sealer::list_coverage_nodes(const SealFilter::Selection& selection,
                                                  Timestamp now) const {
  std::set<std::string> nodes = selection.nodes;
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const int max_node_count = 2 * nodes.size() + kCoverageRowCountPerLeg * selection.legs.size();
  if (!selection.may_lack_nodes || view->get_nodes().size() > max_node_count) return nodes;
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (get_sniffer_range(node).value_or(TimeRange()).end > now - kInactivityTimeout)
      nodes.insert(node.name());
  }
  return nodes;
}

Task<StatusOr<CoverageSnapshot>> Sealer::read_recent_coverage(const SealFilter::Selection& selection) {
  const Timestamp now = context_.clock.get_time();
  std::set<std::string> keys;
  for (const std::string& node : list_coverage_nodes(selection, now))
    std::ranges::move(list_recent_coverage_keys(node, now), std::inserter(keys, keys.end()));
  if (keys.empty()) co_return CoverageSnapshot{.time = now};
  ShardMask shards = selection.has_uncovered_leg ? kAllShards : 0;
  for (const LegId& leg : selection.legs) shards |= get_leg_shard(leg);
  CO_ASSIGN_OR_RETURN(CoverageSnapshot coverage, co_await reader_.read_coverage(std::move(keys), shards));
  // Done here once, instead of for each batch.
  const ShardFailures failures =
      co_await quorum_.write_rows(coverage.rows.get_unreplicated_rows(), coverage.shards);
  coverage.rows.rows.clear();
  coverage.shards &= ~failures.shards;
  co_return coverage;
}

Task<Status> Sealer::seal_legs(std::vector<LegId> legs, const CoverageSnapshot& coverage) {
  const StatusOr<std::vector<EvaluatedCall>> calls = co_await reader_.read_calls(legs, coverage);
  if (!calls.ok()) {
    schedule_retries(legs);
    co_return calls.status();
  }
  std::map<LegId, const EvaluatedCall*> unfinished_calls;  // The oldest of each leg.
  std::set<LegId> awaiting_legs;                           // Those with records that await erasure.
  for (const EvaluatedCall& call : *calls) {
    if (call.is_final() && call.is_newly_sealed && !call.has_void_seal) count_seal(call.manifest);
    if (call.awaits_erasure) {
      for (const LegScope& leg : call.legs) awaiting_legs.insert(leg.id);
      continue;
    }
    if ((call.is_final() && !call.awaits_keep()) || absl::IsResourceExhausted(call.status)) continue;
    for (const LegScope& leg : call.legs) unfinished_calls.emplace(leg.id, &call);
  }
  if (!awaiting_legs.empty() && !std::exchange(is_updating_complete_time_, true))
    context_.loop.spawn_task(update_complete_time());
  for (const LegId& leg : legs) {
    if (const auto call = unfinished_calls.find(leg); call != unfinished_calls.end()) {
      unsealed_legs_.set_due_time(leg, schedule_call(leg, *call->second));
    } else if (awaiting_legs.contains(leg)) {
      unsealed_legs_.set_due_time(leg, context_.clock.get_time() + kErasureRetryDelay);
    } else if (!unsealed_legs_.remove_leg(leg, coverage.time)) {
      unsealed_legs_.set_due_time(leg, context_.clock.get_time() + kRetryDelay);
    }
  }
  co_return absl::OkStatus();
}

// Returns the time of the retry. Its delay grows with the duration of the outage, because every attempt reads
// the whole backlog. A lookup seals a call without waiting for it.
Timestamp Sealer::record_failure() {
  const Timestamp now = context_.clock.get_time();
  if (now > outage_.end + 2 * kMaxRetryDelay) outage_.start = now;
  outage_.end = now;
  return now + std::min((now - outage_.start) / 16, kMaxRetryDelay);
}

void Sealer::schedule_retries(std::span<const LegId> legs) {
  const Timestamp retry_time = record_failure();
  for (const LegId& leg : legs) unsealed_legs_.set_due_time(leg, retry_time);
}

// Returns the time at which to read the call again.
Timestamp Sealer::schedule_call(const LegId& leg, const EvaluatedCall& call) {
  const Timestamp now = context_.clock.get_time();
  if (!call.status.ok()) return std::max(record_failure(), now + kRetryDelay);
  if (call.awaits_keep()) {
    const LegId& root = call.legs.front().id;
    keeper_.start_keeping(leg, root, replication_.get_primary_shards() & get_leg_shard(root));
    return now + kKeepRetryDelay;
  }
  if (!call.end.is_open) {
    filter_.wait_for_coverage(leg, call, call.end.time, call.end.time + kSealTimeout);
    return std::max(call.end.time + kTailDuration, now + kReplicaTick.interval / 2);
  }
  if (leg != call.legs.front().id && call.has_root_state && !call.has_seal_record)
    return now + kChildLegCheckInterval;
  const Timestamp end =
      now < call.end.last_media + kSealTimeout ? std::min(call.end.time, call.end.last_media) : call.end.time;
  if (end + kTailDuration > now + kRetryDelay)
    return std::min(end + kTailDuration, now + kOpenCallCheckInterval);
  filter_.wait_for_coverage(leg, call, end, std::min(end, call.end.earliest_time) + kSealTimeout);
  return now + kRetryDelay;
}

void Sealer::count_seal(const pb::Manifest& manifest) {
  const Timestamp now = context_.clock.get_time();
  const Duration delay = now - manifest.end();
  ++sealed_count_;
  late_count_ += delay > kPromisedSealDelay;
  recent_late_seals_.add_events(context_.loop.get_monotonic_time(), delay > kPromisedSealDelay);
  with_gaps_count_ += !manifest.gaps().empty();
  total_delay_ += delay;
  Duration& max_delay = max_delays_[now / kSecond];
  max_delay = std::max(max_delay, delay);
}

void Sealer::report_status(pb::NodeStatus& status) const {
  if (const uint64_t count = recent_late_seals_.get_count(context_.loop.get_monotonic_time()))
    raise_alert(status, "late_seals",
                fmt::format("{} calls were sealed more than 60 s after their end", count));
  Duration max_delay = 0;
  for (const auto& [second, delay] : max_delays_) max_delay = std::max(max_delay, delay);
  add_metric(status, "index_sealed_calls_total", "Calls that this node's sealer sealed.", sealed_count_);
  add_metric(status, "index_late_seals_total", "Calls sealed more than 60 s after their end.", late_count_);
  add_metric(status, "index_calls_with_gaps_total", "Calls that had a gap when they were sealed.",
             with_gaps_count_);
  add_metric(status, "index_seal_delay_seconds", "Longest time from end to seal in the last minute.",
             to_seconds(max_delay));
  add_metric(status, "index_seal_delay_seconds_total", "Sum of the times from end to seal.",
             to_seconds(total_delay_));
}

}  // namespace callcap

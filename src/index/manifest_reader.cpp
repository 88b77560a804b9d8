#include "index/manifest_reader.h"

#include <fmt/format.h>

#include "cluster/registration.h"
#include "manifest/named_parents.h"
#include "manifest/timeouts.h"
#include "manifest/withheld_packets.h"
#include "records/conversions.h"
#include "records/links.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr size_t kMaxLinkedLegCount = 20'000;  // For each leg that a read requests.
constexpr size_t kMaxLegCountPerRead = 500'000;
// One for each day of the usual retention, and more for the present.
constexpr size_t kMaxOutageSummaryCount = 64;
// A round is repeated only if a node joined one of the calls during it.
constexpr int kMaxRoundCount = 8;

// Includes the streams whose withheld packets the row has yet to receive.
std::vector<LegId> list_linked_legs(const MergedRow& row) {
  std::vector<LegId> legs = list_claimed_streams(select_records(row.values, {pb::Record::kGap}));
  if (!legs.empty())
    legs = list_claimed_streams(select_records(row.values, {pb::Record::kGap, pb::Record::kFragment}));
  for (const pb::Record& record : select_records(row.values, {pb::Record::kLink, pb::Record::kDeletion})) {
    if (record.has_link() && requires_other_row(record.link()))
      legs.push_back(from_proto(record.link().other()));
    for (const auto& leg : record.deletion().linked_legs()) legs.push_back(from_proto(leg.id()));
  }
  return legs;
}

}  // namespace

Task<StatusOr<CoverageSnapshot>> ManifestReader::read_coverage(std::set<std::string> keys, ShardMask shards) {
  const Timestamp time = context_.clock.get_time();
  RowSet rows = co_await quorum_.read_keys({keys.begin(), keys.end()}, shards);
  if (rows.failures.shards == shards) co_return rows.failures.error;
  co_return CoverageSnapshot{.time = time,
                             .keys = std::move(keys),
                             .requested_shards = shards,
                             .shards = shards & ~rows.failures.shards,
                             .timelines = CoverageTimelines(rows, *context_.membership.get_view()),
                             .rows = std::move(rows),
                             .outage_summaries = outage_summaries_};
}

Task<RowSet> ManifestReader::read_call_id_rows(uint64_t call_id_hash) {
  const KeyRange range = {make_leg_key({call_id_hash, 0}),
                          make_leg_key({call_id_hash, ~uint64_t{0}}) + std::string(kLegKeySize, '\xff')};
  co_return co_await quorum_.read_range(range, get_leg_shard({call_id_hash}), kMaxTagCount);
}

Task<StatusOr<ProgressByNode>> ManifestReader::read_progress(std::set<std::string> nodes) {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const Timestamp now = context_.clock.get_time();
  ProgressByNode progress;
  std::set<std::string> keys;
  for (const std::string& name : nodes) {
    const pb::NodeInfo* node = view->find_node(name);
    const std::optional<TimeRange> range = node ? get_sniffer_range(*node) : TimeRange{0, kMaxTimestamp};
    // A former sniffer still publishes its log for a short time.
    if (!range || range->end < now - kSealTimeout) {
      progress[name].published_until = kMaxTimestamp;
    } else {
      std::ranges::move(list_recent_coverage_keys(name, now), std::inserter(keys, keys.end()));
    }
  }
  if (keys.empty()) co_return progress;
  CO_ASSIGN_OR_RETURN(const CoverageSnapshot coverage, co_await read_coverage(std::move(keys), kAllShards));
  const CoverageTable& table = coverage.timelines.get_table(context_.clock.get_timeline());
  for (const std::string& name : nodes) {
    const CallCoverage node(table, name, kMaxTimestamp, kAllShards);
    progress.try_emplace(name, NodeProgress{node.get_published_until(), node.get_signaling_ranges()});
  }
  co_return progress;
}

Task<RowSet> ManifestReader::read_linked_legs(std::vector<std::string> keys, std::optional<RowSet> key_rows) {
  RowSet legs;
  std::set<uint64_t> named_hashes;
  const size_t max_leg_count = std::min(keys.size() * kMaxLinkedLegCount, kMaxLegCountPerRead);
  while (!keys.empty() && legs.rows.size() + keys.size() <= max_leg_count) {
    RowSet level = key_rows ? *std::exchange(key_rows, std::nullopt) : co_await quorum_.read_keys(keys);
    legs.failures.add_failures(level.failures);
    legs.retention_horizon = std::max(legs.retention_horizon, level.retention_horizon);
    std::set<std::string> linked_keys;
    std::vector<Task<RowSet>> parent_reads;
    for (const std::string& key : keys) {
      for (const LegId& leg : list_linked_legs(level.rows[key])) linked_keys.insert(make_leg_key(leg));
      for (const uint64_t hash :
           list_unlinked_parents(select_records(level.rows[key].values, {pb::Record::kLink}))) {
        if (named_hashes.insert(hash).second) parent_reads.push_back(read_call_id_rows(hash));
      }
    }
    if (!parent_reads.empty()) {
      for (const RowSet& parents : co_await wait_for_all(context_.loop, std::move(parent_reads))) {
        legs.failures.add_failures(parents.failures);
        for (const auto& [key, row] : parents.rows) linked_keys.insert(key);
      }
    }
    legs.rows.merge(level.rows);
    keys.assign(linked_keys.begin(), linked_keys.end());
    std::erase_if(keys, [&](const std::string& key) { return legs.rows.contains(key); });
  }
  // The unread legs can be of any of the calls, so none of those may count as too large.
  if (!keys.empty() && max_leg_count == kMaxLegCountPerRead) {
    legs.failures.add_failures(
        {kAllShards, absl::UnavailableError(fmt::format(
                         "the requested calls have over {} legs: request fewer calls", max_leg_count))});
  }
  co_return legs;
}

Task<StatusOr<std::vector<EvaluatedCall>>> ManifestReader::read_calls(
    std::vector<LegId> legs, std::optional<RowSet> leg_rows,
    std::function<void(pb::Manifest)> handle_preview) {
  CoverageSnapshot no_coverage{.time = context_.clock.get_time(), .outage_summaries = outage_summaries_};
  // With the names of the sniffers, one read of coverage suffices.
  if (scope_ == ManifestScope::kPossibleGaps)
    no_coverage.timelines = CoverageTimelines({}, *context_.membership.get_view());
  LookupPrediction prediction;
  if (leg_rows) {
    prediction = co_await run_in_worker(context_.loop, WorkerPool::kQuery, [&] {
      return predict_lookup(*leg_rows, no_coverage, context_.get_retention_horizon());
    });
  }
  if (prediction.coverage_keys.empty())
    co_return co_await read_calls(std::move(legs), no_coverage, std::move(leg_rows));
  if (prediction.preview && handle_preview) handle_preview(*std::move(prediction.preview));

  // The linked legs are then read only once, after the coverage.
  for (const auto& [key, row] : leg_rows->rows)
    std::ranges::copy(list_linked_legs(row), std::back_inserter(legs));
  ShardMask shards = 0;
  for (const LegId& leg : legs) shards |= get_leg_shard(leg);
  CO_ASSIGN_OR_RETURN(const CoverageSnapshot coverage,
                      co_await read_coverage(std::move(prediction.coverage_keys), shards));
  co_return co_await read_calls(std::move(legs), coverage);
}

Task<StatusOr<std::vector<EvaluatedCall>>> ManifestReader::read_calls(std::vector<LegId> legs,
                                                                      const CoverageSnapshot& known_coverage,
                                                                      std::optional<RowSet> leg_rows) {
  std::set<std::string> keys;
  for (const LegId& leg : legs) keys.insert(make_leg_key(leg));
  std::optional<CoverageSnapshot> new_coverage;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const CoverageSnapshot& coverage = new_coverage ? *new_coverage : known_coverage;
    const RowSet rows =
        co_await read_linked_legs({keys.begin(), keys.end()}, std::exchange(leg_rows, std::nullopt));
    const std::shared_ptr<const Topology> topology = context_.membership.get_view()->get_topology();
    CallEvaluation evaluation = co_await run_in_worker(context_.loop, WorkerPool::kQuery, [&] {
      return evaluate_calls(rows, coverage, context_.get_retention_horizon(), scope_,
                            {topology, context_.clock.get_time()});
    });
    if (!evaluation.needs_coverage) {
      if (evaluation.outage_summary) outage_summaries_.push_back(std::move(evaluation.outage_summary));
      if (outage_summaries_.size() > kMaxOutageSummaryCount)
        outage_summaries_.erase(outage_summaries_.begin());
      co_await write_results(evaluation.calls, coverage);
      co_return std::move(evaluation.calls);
    }
    for (const auto& [key, row] : rows.rows) keys.insert(key);
    // Quorums can differ in the records that are on one replica only, so nothing is dropped from the request.
    evaluation.coverage_keys.insert(coverage.keys.begin(), coverage.keys.end());
    evaluation.coverage_shards |= coverage.requested_shards;
    CO_ASSIGN_OR_RETURN(new_coverage, co_await read_coverage(std::move(evaluation.coverage_keys),
                                                             evaluation.coverage_shards));
    new_coverage->erasure_horizon = known_coverage.erasure_horizon;
  }
  co_return absl::UnavailableError(
      fmt::format("the call's nodes or index replicas changed in each of {} reads", kMaxRoundCount));
}

Task<> ManifestReader::write_results(std::vector<EvaluatedCall>& calls, const CoverageSnapshot& coverage) {
  Timestamp window_end = 0;
  for (const EvaluatedCall& call : calls) {
    if (call.is_final()) window_end = std::max(window_end, call.end.time + kTailDuration);
    window_end = std::max(window_end, call.manifest.early_revision().complete_until());
  }
  std::vector<pb::Row> rows = coverage.get_unreplicated_rows(window_end);
  for (const EvaluatedCall& call : calls) std::ranges::copy(call.required_writes, std::back_inserter(rows));
  const ShardFailures failures = co_await quorum_.write_rows(std::move(rows), coverage.shards);
  for (EvaluatedCall& call : calls) {
    if (call.is_final() || call.manifest.has_early_revision() || call.has_unreplicated_row ||
        !call.required_writes.empty())
      call.status = failures.check_shards(call.shards);
  }
  std::erase_if(calls, [this](const EvaluatedCall& call) {
    return call.is_deleted && call.status.ok() &&
           !(call.awaits_erasure && scope_ == ManifestScope::kFinalCalls);
  });
}

}  // namespace callcap

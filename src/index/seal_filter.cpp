#include "index/seal_filter.h"

#include "index/earliest_end.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// Coverage normally passes a call's window within this time of its end.
constexpr Duration kMaxEstimatedWait = 49 * kSecond;
// Two ticks. The seal of the primary sealer then removes the leg, and otherwise that of a backup is in time.
constexpr Duration kPrimaryTurnDuration = 1500 * kMillisecond;
// A finished wait stays this long for a leg that does not fit into a round.
constexpr Duration kWaitRetention = 10 * kSecond;
// Per round, so that the backlog of a hot shard does not delay the others.
constexpr size_t kMaxLegCountPerShard = 1024;
// Per round, for each priority but the first.
constexpr size_t kMaxLowPriorityLegCount = 512;

enum Priority : uint8_t { kPrimary, kBackup, kLatePrimary, kLateBackup, kPriorityCount };

Priority get_priority(const DueLeg& leg, Timestamp earliest_end, Timestamp now) {
  if (now <= std::max(leg.last_record_time, earliest_end) + kPromisedSealDelay)
    return leg.is_backup ? kBackup : kPrimary;
  return leg.is_backup ? kLateBackup : kLatePrimary;
}

}  // namespace

SealFilter::Selection SealFilter::select_legs(const std::vector<DueLeg>& due_legs, Timestamp now) {
  coverage_.clear();
  Selection selection;
  std::array<std::vector<LegId>, kPriorityCount> selected_legs;
  std::array<size_t, kPriorityCount> priority_counts{};
  std::array<size_t, kShardCount> shard_counts{};
  for (const DueLeg& leg : due_legs) {
    const auto known = waits_.find(leg.id);
    if (known != waits_.end() && is_pending(leg, known->second, now)) continue;
    const Priority priority = get_priority(leg, known == waits_.end() ? 0 : known->second.end, now);
    if (priority == kPrimary ? ++shard_counts[get_shard(leg.id.call_id_hash)] > kMaxLegCountPerShard
                             : ++priority_counts[priority] > kMaxLowPriorityLegCount) {
      selection.has_more = true;
      continue;
    }
    std::optional<Wait> wait;
    if (known != waits_.end()) wait = std::move(waits_.extract(known).mapped());
    wait = advance_wait(leg, std::move(wait), now);
    if (!wait) continue;
    selected_legs[priority].push_back(leg.id);
    selection.may_lack_nodes |= wait->may_lack_nodes;
    selection.has_uncovered_leg |= !is_covered(*wait, now);
    selection.nodes.merge(wait->nodes);
  }
  absl::erase_if(waits_, [&](const auto& entry) { return now >= entry.second.deadline + kWaitRetention; });
  for (std::vector<LegId>& legs : selected_legs) {
    // A batch then has the legs of few shards, and so needs few requests.
    std::ranges::sort(legs);
    std::ranges::copy(legs, std::back_inserter(selection.legs));
  }
  return selection;
}

void SealFilter::wait_for_coverage(const LegId& leg, const EvaluatedCall& call, Timestamp end,
                                   Timestamp deadline) {
  waits_[leg] = {end, !call.end.is_open, deadline, call.nodes, call.shards};
}

std::optional<SealFilter::Wait> SealFilter::advance_wait(const DueLeg& leg, std::optional<Wait> wait,
                                                         Timestamp now) {
  if (wait && wait->awaits_primary) return wait;
  if (!wait || !wait->has_ended) wait = estimate_wait(leg.id, now);
  if (is_pending(leg, *wait, now)) {
    rows_.get_unsealed_legs().set_due_time(leg.id, wait->end + kTailDuration);
  } else if (leg.is_backup) {
    wait->awaits_primary = true;
    wait->deadline = now + kPrimaryTurnDuration;
  } else {
    return wait;
  }
  waits_[leg.id] = *std::move(wait);
  return std::nullopt;
}

bool SealFilter::is_pending(const DueLeg& leg, const Wait& wait, Timestamp now) {
  return now < wait.deadline && (wait.awaits_primary ? leg.is_backup : !is_covered(wait, now));
}

SealFilter::Wait SealFilter::estimate_wait(const LegId& leg, Timestamp now) {
  const StatusOr<pb::Row> row = rows_.read_row(make_leg_key(leg));
  std::optional<EarliestEnd> end = row.ok() ? find_earliest_end(row->values()) : std::nullopt;
  if (!end) return {.may_lack_nodes = true};
  load_coverage(end->signaling_node, now);
  const RangeSet missed = CallCoverage(coverage_, end->signaling_node, end->start, get_leg_shard(leg))
                              .get_signaling_ranges()
                              .get_complement({end->start, end->time});
  const Timestamp time = missed.is_empty() ? end->time : missed.get_ranges().front().start;
  const bool has_ended = end->has_ended && missed.is_empty();
  return Wait{time,
              has_ended,
              time + (has_ended ? kSealTimeout : kMaxEstimatedWait),
              std::move(end->nodes),
              get_leg_shard(leg),
              end->has_link};
}

bool SealFilter::is_covered(const Wait& wait, Timestamp now) {
  if (now < wait.end + kTailDuration) return false;
  for (const std::string& node : wait.nodes) load_coverage(node, now);
  return is_published_until(coverage_, wait.nodes, wait.shards, wait.end + kTailDuration);
}

void SealFilter::load_coverage(const std::string& node, Timestamp now) {
  const auto [history, is_new] = coverage_.try_emplace(node);
  if (!is_new) return;
  for (const std::string& key : list_recent_coverage_keys(node, now)) {
    const StatusOr<pb::Row> row = rows_.read_row(key);
    if (!row.ok()) continue;
    for (const std::string_view value : split_values(row->values()))
      history->second.entries.push_back(parse_message<pb::Coverage>(value));
  }
}

}  // namespace callcap

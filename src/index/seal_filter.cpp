#include "index/seal_filter.h"

#include "index/earliest_end.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// Coverage normally passes a call's window within this time of its end.
constexpr Duration kMaxEstimatedWait = 49 * kSecond;
// Per round, so that the backlog of a hot shard does not delay the others.
constexpr size_t kMaxLegCountPerShard = 4096;

}  // namespace

SealFilter::Selection SealFilter::select_legs(const std::vector<LegId>& due_legs, Timestamp now) {
  coverage_.clear();
  Selection selection;
  std::vector<LegId> other_legs;
  std::array<size_t, kShardCount> leg_counts{};
  const auto is_pending = [&](const Wait& wait) { return now < wait.deadline && !is_covered(wait, now); };
  for (const LegId& leg : due_legs) {
    const auto known = waits_.find(leg);
    if (known != waits_.end() && is_pending(known->second)) continue;
    if (++leg_counts[get_shard(leg.call_id_hash)] > kMaxLegCountPerShard) continue;
    std::optional<Wait> wait;
    if (known != waits_.end()) wait = std::move(waits_.extract(known).mapped());
    if (!wait || !wait->has_ended) wait = estimate_wait(leg, now);
    if (wait && is_pending(*wait)) {
      rows_.get_unsealed_legs().set_due_time(leg, wait->end + kTailDuration);
      waits_[leg] = *std::move(wait);
    } else {
      (wait && !wait->may_lack_nodes ? selection.legs : other_legs).push_back(leg);
      if (!wait) continue;
      selection.has_uncovered_leg |= !is_covered(*wait, now);
      selection.nodes.merge(wait->nodes);
    }
  }
  absl::erase_if(waits_, [&](const auto& entry) { return now >= entry.second.deadline; });
  selection.known_leg_count = selection.legs.size();
  std::ranges::copy(other_legs, std::back_inserter(selection.legs));
  return selection;
}

void SealFilter::add_ended_call(const LegId& leg, Timestamp end, std::set<std::string> nodes,
                                ShardMask shards) {
  waits_[leg] = {end, true, end + kSealTimeout, std::move(nodes), shards};
}

std::optional<SealFilter::Wait> SealFilter::estimate_wait(const LegId& leg, Timestamp now) {
  const StatusOr<pb::Row> row = rows_.read_row(make_leg_key(leg));
  std::optional<EarliestEnd> end = row.ok() ? find_earliest_end(row->values()) : std::nullopt;
  if (!end) return std::nullopt;
  load_coverage(end->signaling_node, now);
  const RangeSet missed = CallCoverage(coverage_, end->signaling_node, end->start, get_leg_shard(leg))
                              .get_signaling_ranges()
                              .get_complement({end->start, end->time});
  const Timestamp time = missed.is_empty() ? end->time : missed.get_ranges().front().start;
  return Wait{time,
              end->has_ended && missed.is_empty(),
              time + kMaxEstimatedWait,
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

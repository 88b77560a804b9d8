#include "manifest/lost_state.h"

#include <ranges>

#include "manifest/timeouts.h"

namespace callcap {
namespace {

constexpr Duration kMaxRestartOutage = 2 * kSecond;

// Returns the first time at which all nodes that would see the call's BYE missed signaling, or one of them
// began an outage. The call has no BYE so far, and a node reports one also without the call's state.
Timestamp find_earliest_missed_bye(const Call& call, const CoverageTable& coverage) {
  Timestamp last_signaling = 0;
  std::set<std::string_view> nodes;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.states) {
      const pb::LegRecord& state = record->leg_state();
      if (state.end_reason() == "bye") return 0;
      last_signaling = std::max(last_signaling, record->time());
      if (state.end() == 0 && state.answered_at() != 0 && !state.is_unacknowledged())
        nodes.insert(record->node());
    }
  }
  TimeRange range = {last_signaling, last_signaling + kInactivityTimeout};
  RangeSet captured;
  for (const std::string_view node : nodes) {
    const CallCoverage node_coverage(coverage, node, kMaxTimestamp, call.get_shards());
    captured.add_ranges(node_coverage.get_signaling_ranges());
    const RangeSet missed = node_coverage.get_signaling_ranges().get_complement(range);
    for (const TimeRange& outage : missed.get_ranges()) {
      if (outage.end - outage.start > kMaxRestartOutage) range.end = std::min(range.end, outage.start);
    }
  }
  const RangeSet missed = captured.get_complement(range);
  return missed.is_empty() ? range.end : missed.get_ranges().front().start;
}

}  // namespace

std::map<std::string, Timestamp> find_state_losses(const Call& call, const CoverageTable& coverage) {
  std::map<std::string, Timestamp> losses;
  for (const std::string& node : call.get_nodes()) {
    const CallCoverage node_coverage(coverage, node, call.get_start(), call.get_shards());
    const Timestamp time = node_coverage.get_observed_until();
    if (time > call.get_start() &&
        !node_coverage.get_published_ranges().get_intersection({time, time + kMaxRestartOutage}).is_empty())
      losses.emplace(node, time);
  }
  return losses;
}

Timestamp find_last_progress(const Call& call, const CallEnd& end, const CoverageTable& coverage,
                             const InheritedMedia& media) {
  const std::map<std::string, Timestamp> losses = find_state_losses(call, coverage);
  if (losses.empty()) return 0;
  Timestamp time = end.may_be_silent ? find_earliest_missed_bye(call, coverage) : 0;
  const std::vector<const pb::Record*> receipts = call.get_records(pb::Record::kReceipt);
  // If the media stopped while its nodes still knew the call, inherited media is that of the ports' next
  // calls.
  const auto has_lost_running_media = [&](const pb::Record* record) {
    const auto loss = losses.find(record->node());
    return loss != losses.end() && end.last_media >= loss->second - kMediaTrailDuration;
  };
  if (std::ranges::none_of(receipts, has_lost_running_media)) return time;
  for (const pb::Record* record : receipts) {
    const auto loss = losses.find(record->node());
    const auto entry = media.find({record->node(), record->receipt().binding_key()});
    if (loss == losses.end() || entry == media.end()) continue;
    if (!entry->second.get_intersection({loss->second, loss->second + 2 * kMaxRestartOutage}).is_empty())
      time = std::max(time, entry->second.get_ranges().back().end - kMediaTrailDuration);
  }
  return time;
}

std::map<std::string, Timestamp> find_restarted_media_nodes(const Call& call, const CallEnd& end,
                                                            const CoverageTable& coverage) {
  if (end.may_be_silent) return {};
  Timestamp last_evidence = end.last_media;
  std::set<std::string> nodes;
  for (const CallLeg& leg : call.legs) {
    for (const pb::Record* record : leg.states) {
      const pb::LegRecord& state = record->leg_state();
      last_evidence = std::max(last_evidence, record->time());
      if (state.end() == 0) nodes.insert(state.media_nodes().begin(), state.media_nodes().end());
    }
  }
  for (const pb::Record* record : call.get_records(pb::Record::kExpectation))
    last_evidence = std::max(last_evidence, record->expectation().range().start());
  std::map<std::string, Timestamp> starts;
  for (const std::string& node : nodes) {
    const auto history = coverage.find(node);
    if (history == coverage.end()) continue;
    const CallCoverage node_coverage(coverage, node, kMaxTimestamp, call.get_shards());
    for (const pb::Coverage& entry : history->second.entries) {
      const Timestamp start = entry.state_start();
      if (start > last_evidence &&
          node_coverage.get_captured_ranges().contains_range({start + kSecond, start + kMediaTimeout}))
        starts.emplace(node, start);
    }
  }
  return starts;
}

bool has_inherited_media(const Call& call, const std::string& node, const InheritedMedia& media) {
  return std::ranges::any_of(call.legs, [&](const CallLeg& leg) {
    return std::ranges::any_of(leg.records, [&](const pb::Record* record) {
      return media.contains({node, record->receipt().binding_key()}) ||
             media.contains({node, record->expectation().binding_key()});
    });
  });
}

}  // namespace callcap

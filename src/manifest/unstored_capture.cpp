#include "manifest/unstored_capture.h"

#include "base/range_algebra.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// True if `node` has had only SIP of the call, and has published the end of each of its legs.
bool has_finished_signaling(const Call& call, const std::string& node) {
  const auto is_media_node = [&](const pb::Record* record) {
    return record->has_expectation()
               ? record->expectation().binding_key() != 0 && record->expectation().expected_node() == node
               : record->node() == node &&
                     (record->has_receipt() || record->fragment().has_last_media_offset());
  };
  bool has_state = false;
  for (const CallLeg& leg : call.legs) {
    if (std::ranges::any_of(leg.records, is_media_node)) return false;
    for (const pb::Record* record : leg.states) {
      if (record->node() != node) continue;
      if (record->leg_state().end() == 0) return false;
      has_state = true;
    }
  }
  return has_state;
}

}  // namespace

Timestamp find_unstored_progress(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  // Packets in this range decide whether the call continued after `end`.
  const TimeRange tail = {end.earliest_time, end.time + kMediaTimeout};
  const std::set<std::string> nodes = call.get_nodes();
  std::map<std::string, TimeRange> unstored_ranges;
  for (const std::string& node : nodes) {
    const auto history = coverage.find(node);
    if (history == coverage.end() || history->second.unstored_ranges.is_empty() ||
        has_finished_signaling(call, node))
      continue;
    for (const TimeRange& range : history->second.unstored_ranges.get_ranges()) {
      if (range.overlaps(tail) && !CallCoverage(coverage, node, kMaxTimestamp, call.get_shards())
                                       .get_published_ranges()
                                       .contains_range(intersect_ranges(range, tail)))
        unstored_ranges[node] = range;
    }
  }
  if (unstored_ranges.empty()) return 0;

  // Leg records need no store, so those nodes have published all that their signaling says about the end.
  CoverageTable signaling_coverage;
  for (const std::string& node : nodes) {
    if (const auto history = coverage.find(node); history != coverage.end())
      signaling_coverage.insert(*history);
  }
  Timestamp progress = 0;
  for (const auto& [node, range] : unstored_ranges) {
    pb::Coverage& entry = signaling_coverage[node].entries.emplace_back();
    *entry.mutable_range() = *entry.add_losses()->mutable_range() = to_proto(range);
    progress = std::max(progress, range.end);
  }
  const CallEnd signaled_end = find_call_end(call, signaling_coverage);
  return signaled_end.is_open ? progress : std::min(progress, signaled_end.time);
}

}  // namespace callcap

#include "manifest/node_outages.h"

namespace callcap {

std::vector<NodeOutages> list_node_outages(const CoverageTable& table, TimeRange window, ShardMask shards,
                                           Timestamp now) {
  const Timestamp first_covered_time = find_first_covered_time(table);
  std::vector<NodeOutages> outages;
  for (const auto& [node, history] : table) {
    TimeRange membership = {history.membership.start, std::min(history.membership.end, now)};
    // A standalone node has no registration, and one from before a step back of cluster time has a wrong
    // time.
    if (membership.start == 0 || (!history.entries.empty() && history.entries.front().timeline() != 0))
      membership.start = std::max(membership.start, first_covered_time);
    if (membership.is_empty()) continue;
    CallCoverage coverage(table, node, kMaxTimestamp, shards);
    RangeSet ranges = coverage.get_captured_ranges()
                          .get_complement(intersect_ranges(window, membership))
                          .get_intersection(coverage.get_expected_range(membership));
    if (!ranges.is_empty()) outages.push_back({node, std::move(coverage), std::move(ranges)});
  }
  return outages;
}

}  // namespace callcap

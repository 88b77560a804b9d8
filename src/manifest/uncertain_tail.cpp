#include "manifest/uncertain_tail.h"

#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// Returns the time up to which all nodes of `call` have published, unless one of them has stopped doing so.
std::optional<Timestamp> find_publication_limit(const Call& call, const CoverageTable& coverage,
                                                Timestamp past_time) {
  Timestamp limit = kMaxTimestamp;
  for (const std::string& node : call.get_nodes()) {
    const Timestamp time =
        CallCoverage(coverage, node, kMaxTimestamp, call.get_shards()).get_published_until();
    limit = std::min(limit, time);
    past_time = std::max(past_time, time);
  }
  return limit >= past_time - kMaxPublishLag ? std::optional(limit) : std::nullopt;
}

void rename_unpublished_gaps(Timestamp limit, std::vector<pb::ManifestGap>& gaps) {
  std::map<std::string, RangeSet> ranges_by_node;
  std::erase_if(gaps, [&](const pb::ManifestGap& gap) {
    const bool is_outage = has_reason(gap, GapReason::kNodeDown) ||
                           has_reason(gap, GapReason::kSignalingOutage) ||
                           has_reason(gap, GapReason::kRelayOutage);
    if (!is_outage || gap.range().start() < limit) return false;
    ranges_by_node[gap.node()].add_range(from_proto(gap.range()));
    return true;
  });
  for (const auto& [node, ranges] : ranges_by_node) {
    append_gaps(
        gaps, node, ranges, get_gap_reason_name(GapReason::kNotYetPublished),
        "the call's end was uncertain, so it was sealed before its nodes had published this time range");
  }
  std::ranges::stable_sort(gaps, {}, [](const pb::ManifestGap& gap) { return gap.range().start(); });
}

void remove_gaps_inside_missed_end(Timestamp window_end, std::vector<pb::ManifestGap>& gaps) {
  std::map<std::string, Timestamp> ends_by_node;
  for (const pb::ManifestGap& gap : gaps) {
    if (from_proto(gap.range()).contains(window_end))
      ends_by_node[gap.node()] = std::max(ends_by_node[gap.node()], gap.range().end());
  }
  std::erase_if(gaps, [&](const pb::ManifestGap& gap) {
    return gap.range().start() > window_end && gap.range().end() <= ends_by_node[gap.node()];
  });
}

}  // namespace

void adapt_tail_gaps(const Call& call, const CallEnd& end, const CoverageTable& coverage, Timestamp sealed_at,
                     std::vector<pb::ManifestGap>& gaps) {
  if (gaps.empty()) return;
  const Timestamp window_end = end.time + kTailDuration;
  if (end.is_open) remove_gaps_inside_missed_end(window_end, gaps);
  if (sealed_at >= end.time + kSealTimeout) return;
  const std::optional<Timestamp> limit =
      find_publication_limit(call, coverage, std::max(sealed_at, end.time));
  if (limit && *limit < window_end) rename_unpublished_gaps(*limit, gaps);
}

}  // namespace callcap

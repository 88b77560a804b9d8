#include "manifest/gap_list.h"

#include <fmt/format.h>

#include "records/conversions.h"

namespace callcap {

void GapList::add_gap(const std::string& node, TimeRange range, const std::string& reason,
                      std::string message, bool excludes_audio) {
  if (range.is_empty()) return;
  if (!excludes_audio) nodes_[node].audio_ranges.push_back(range);
  std::vector<Cause>& causes = nodes_[node].pending_causes;
  auto cause = std::ranges::find(causes, reason, &Cause::reason);
  if (cause == causes.end()) cause = causes.insert(cause, {reason});
  cause->entries.push_back({range, std::move(message)});
}

void GapList::add_whole_gap(const std::string& node, TimeRange range, const std::string& reason,
                            const std::string& message, bool excludes_audio) {
  NodeGaps& node_gaps = nodes_[node];
  if (!excludes_audio) node_gaps.audio_ranges.push_back(range);
  merge_pending_gaps(node, node_gaps);
  if (node_gaps.ranges.contains_range(range)) return;
  gaps_[{node, reason, message}].add_range(range);
  node_gaps.ranges.add_range(range);
}

void GapList::merge_pending_gaps(const std::string& node, NodeGaps& node_gaps) {
  for (auto& [reason, entries] : std::exchange(node_gaps.pending_causes, {})) {
    std::ranges::stable_sort(entries, {}, [](const Entry& entry) { return entry.range.start; });
    RangeSet added;
    for (auto next = entries.begin(); next != entries.end();) {
      Entry merged = *next;
      std::set<std::string_view> messages;
      for (; next != entries.end() && next->range.start <= merged.range.end + kMergeDistance; ++next) {
        merged.range.end = std::max(merged.range.end, next->range.end);
        messages.insert(next->message);
      }
      if (messages.size() > 1) merged.message += fmt::format(" (and {} similar)", messages.size() - 1);
      gaps_[{node, reason, merged.message}].add_ranges(node_gaps.ranges.get_complement(merged.range));
      added.add_range(merged.range);
    }
    node_gaps.ranges.add_ranges(added);
  }
}

std::vector<pb::ManifestGap> GapList::take_gaps() {
  std::map<std::string, RangeSet> audio_ranges;
  for (auto& [node, node_gaps] : nodes_) {
    merge_pending_gaps(node, node_gaps);
    audio_ranges[node] = RangeSet::from_ranges(std::move(node_gaps.audio_ranges));
  }
  std::vector<pb::ManifestGap> gaps;
  for (const auto& [key, ranges] : std::exchange(gaps_, {})) {
    const auto& [node, reason, message] = key;
    append_gaps(gaps, node, ranges, reason, message);
  }
  for (pb::ManifestGap& gap : gaps)
    gap.set_excludes_audio(audio_ranges[gap.node()].get_intersection(from_proto(gap.range())).is_empty());
  std::ranges::stable_sort(gaps, {}, [](const pb::ManifestGap& gap) {
    return std::pair(gap.range().start(), std::string_view(gap.node()));
  });
  return gaps;
}

}  // namespace callcap

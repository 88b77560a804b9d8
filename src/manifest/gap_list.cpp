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
  node_gaps.merge_pending_gaps();
  if (node_gaps.ranges.contains_range(range)) return;
  node_gaps.get_ranges(reason, message).add_range(range);
  node_gaps.ranges.add_range(range);
}

RangeSet& GapList::NodeGaps::get_ranges(const std::string& reason, const std::string& message) {
  const auto get_key = [](const MergedGap& gap) { return std::tie(gap.reason, gap.message); };
  const auto gap = std::ranges::lower_bound(gaps, std::tie(reason, message), {}, get_key);
  if (gap != gaps.end() && get_key(*gap) == std::tie(reason, message)) return gap->ranges;
  return gaps.insert(gap, {reason, message})->ranges;
}

void GapList::NodeGaps::merge_pending_gaps() {
  for (auto& [reason, entries] : std::exchange(pending_causes, {})) {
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
      get_ranges(reason, merged.message).add_ranges(ranges.get_complement(merged.range));
      added.add_range(merged.range);
    }
    ranges.add_ranges(added);
  }
}

std::vector<pb::ManifestGap> GapList::take_gaps() {
  struct Part {
    TimeRange range;
    const std::string* node = nullptr;
    const MergedGap* gap = nullptr;
    bool excludes_audio = false;
  };
  auto nodes = std::exchange(nodes_, {});
  std::vector<Part> parts;
  for (auto& [node, node_gaps] : nodes) {
    node_gaps.merge_pending_gaps();
    const RangeSet audio_ranges = RangeSet::from_ranges(std::move(node_gaps.audio_ranges));
    for (const MergedGap& gap : node_gaps.gaps) {
      for (const TimeRange& range : gap.ranges.get_ranges())
        parts.push_back({range, &node, &gap, audio_ranges.get_intersection(range).is_empty()});
    }
  }
  std::ranges::sort(parts, {},
                    [](const Part& part) { return std::tie(part.range.start, *part.node, part.gap); });
  std::vector<pb::ManifestGap> gaps(parts.size());
  for (auto gap = gaps.begin(); const Part& part : parts) {
    gap->set_node(*part.node);
    *gap->mutable_range() = to_proto(part.range);
    gap->set_reason(part.gap->reason);
    gap->set_message(part.gap->message);
    gap->set_excludes_audio(part.excludes_audio);
    ++gap;
  }
  return gaps;
}

}  // namespace callcap

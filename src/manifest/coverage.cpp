#include "manifest/coverage.h"

#include <fmt/format.h>

#include "base/range_algebra.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// A longer time from a node's registration to its first coverage is an outage.
constexpr Duration kMaxFirstStartDuration = 30 * kSecond;

enum class PacketScope { kAll, kSignaling };

RangeSet get_captured(const pb::Coverage& entry, PacketScope scope) {
  std::vector<TimeRange> lost;
  for (const pb::Loss& loss : entry.losses()) {
    if (!loss.address_owner().empty()) continue;
    if (scope == PacketScope::kAll || loss.affects_signaling()) lost.push_back(from_proto(loss.range()));
  }
  return RangeSet::from_ranges(std::move(lost)).get_complement(from_proto(entry.range()));
}

// Ignores the ranges.
struct LossKindOrder {
  static auto get_kind(const pb::Loss& loss) {
    return std::tuple(std::string_view(loss.reason()), loss.affects_signaling(),
                      std::string_view(loss.address_owner()), std::string_view(loss.endpoint()),
                      loss.binding_key(), loss.ssrc());
  }
  bool operator()(const pb::Loss& left, const pb::Loss& right) const {
    return get_kind(left) < get_kind(right);
  }
};

// Entries that differ only in their ranges and losses.
struct CoverageGroup {
  pb::Coverage attributes;
  RangeSet published;
  RangeSet captured;
  std::map<pb::Loss, RangeSet, LossKindOrder> losses;

  void add_entry(const pb::Coverage& entry) {
    attributes.set_node(entry.node());
    attributes.set_timeline(entry.timeline());
    attributes.set_state_start(entry.state_start());
    attributes.set_lagging_shards(entry.lagging_shards());
    attributes.set_clock_offset(entry.clock_offset());
    attributes.set_clock_error(std::max(attributes.clock_error(), entry.clock_error()));
    attributes.set_sip_role(std::max(attributes.sip_role(), entry.sip_role()));
    attributes.set_traffic(std::max(attributes.traffic(), entry.traffic()));
    published.add_range(from_proto(entry.range()));
    captured.add_ranges(get_captured(entry, PacketScope::kAll));
    for (const pb::Loss& loss : entry.losses()) {
      losses[loss].add_range(from_proto(loss.range()));
    }
  }

  pb::Coverage make_entry(TimeRange range) const {
    pb::Coverage entry = attributes;
    *entry.mutable_range() = to_proto(range);
    for (const auto& [kind, ranges] : losses) {
      RangeSet lost = ranges.get_intersection(range);
      if (kind.address_owner().empty()) lost.remove_ranges(captured.get_intersection(range));
      for (const TimeRange& lost_range : lost.get_ranges()) {
        pb::Loss& loss = *entry.add_losses() = kind;
        *loss.mutable_range() = to_proto(lost_range);
      }
    }
    return entry;
  }

  bool contains_group(const CoverageGroup& other, TimeRange range) const {
    RangeSet additional = other.captured.get_intersection(range);
    additional.remove_ranges(captured.get_intersection(range));
    return additional.is_empty() && published.contains_range(range);
  }
};

}  // namespace

std::vector<pb::Coverage> merge_coverage(const std::vector<pb::Coverage>& entries) {
  std::map<std::tuple<std::string_view, uint32_t, Timestamp, Duration, ShardMask>, CoverageGroup> groups;
  for (const pb::Coverage& entry : entries) {
    groups[{entry.node(), entry.timeline(), entry.state_start(), entry.clock_offset(),
            entry.lagging_shards()}]
        .add_entry(entry);
  }
  std::vector<pb::Coverage> result;
  for (const auto& [key, group] : groups) {
    const auto& [node, timeline, state_start, clock_offset, lagging_shards] = key;
    const auto complete =
        lagging_shards == 0 ? groups.end() : groups.find({node, timeline, state_start, clock_offset, 0});
    for (const TimeRange& range : group.published.get_ranges()) {
      if (complete != groups.end() && complete->second.contains_group(group, range)) continue;
      result.push_back(group.make_entry(range));
    }
  }
  std::ranges::sort(result, {}, [](const pb::Coverage& entry) {
    return std::tuple(entry.range().start(), entry.state_start(), entry.clock_offset(),
                      entry.lagging_shards(), entry.timeline());
  });
  return result;
}

std::map<std::string, pb::Coverage> extract_unattributed_media(pb::Coverage& coverage) {
  std::map<std::string, pb::Coverage> entries;
  for (pb::Loss& loss : std::exchange(*coverage.mutable_losses(), {})) {
    const bool is_own = loss.address_owner().empty() || loss.address_owner() == coverage.node();
    pb::Coverage& target = is_own ? coverage : entries[loss.address_owner()];
    *target.add_losses() = std::move(loss);
  }
  for (auto& [owner, entry] : entries) {
    entry.set_node(coverage.node());
    *entry.mutable_range() = coverage.range();
    entry.set_timeline(coverage.timeline());
    entry.set_lagging_shards(kAllShards);
  }
  return entries;
}

pb::Coverage make_unstored_report(pb::Coverage coverage) {
  coverage.set_lagging_shards(kAllShards);
  coverage.clear_losses();
  pb::Loss& loss = *coverage.add_losses();
  *loss.mutable_range() = coverage.range();
  loss.set_reason(get_gap_reason_name(GapReason::kNotYetPublished));
  loss.set_affects_signaling(true);
  return coverage;
}

void add_coverage_entry(CoverageTable& table, pb::Coverage entry) {
  for (const auto& [owner, media] : extract_unattributed_media(entry)) {
    for (const pb::Loss& loss : media.losses())
      table[owner].unattributed_media.push_back({entry.node(), loss});
  }
  CoverageHistory& history = table[entry.node()];
  for (const pb::Loss& loss : entry.losses()) {
    if (has_reason(loss, GapReason::kNotYetPublished))
      history.unstored_ranges.add_range(from_proto(loss.range()));
  }
  if (entry.lagging_shards() != kAllShards) history.entries.push_back(std::move(entry));
}

Timestamp find_first_covered_time(const CoverageTable& table) {
  Timestamp time = kMaxTimestamp;
  for (const auto& [node, history] : table) {
    for (const pb::Coverage& entry : history.entries) time = std::min(time, entry.range().start());
  }
  return time;
}

pb::Coverage::Traffic find_traffic(const CoverageHistory& history) {
  pb::Coverage::Traffic traffic = pb::Coverage::NO_CALL;
  for (const pb::Coverage& entry : history.entries) {
    // Release 0.4.0 wrote only `sip_role`.
    traffic =
        std::max(traffic, entry.sip_role() == pb::Coverage::UNKNOWN ? entry.traffic() : pb::Coverage::SIP);
  }
  return traffic;
}

CallCoverage::CallCoverage(const CoverageTable& table, std::string_view node, Timestamp call_start,
                           ShardMask call_shards)
    : node_(node) {
  const auto history = table.find(node);
  if (history == table.end()) return;
  for (const pb::Coverage& entry : history->second.entries) {
    if (entry.lagging_shards() & call_shards) continue;
    sip_role_ = std::max(sip_role_, entry.sip_role());
    published_.add_range(from_proto(entry.range()));
    if (entry.state_start() > call_start) continue;
    entries_.push_back(&entry);
    observed_until_ = std::max(observed_until_, entry.range().end());
    captured_.add_ranges(get_captured(entry, PacketScope::kAll));
    signaling_.add_ranges(get_captured(entry, PacketScope::kSignaling));
  }
}

TimeRange CallCoverage::get_expected_range(TimeRange membership) const {
  if (published_.is_empty()) return membership;
  const TimeRange published = get_enclosing_range(published_);
  return {published.start <= membership.start + kMaxFirstStartDuration ? published.start : membership.start,
          published.end >= membership.end - kMaxPublishLag ? published.end : membership.end};
}

std::optional<Duration> CallCoverage::get_clock_offset(Timestamp time) const {
  for (const pb::Coverage* entry : entries_) {
    if (entry->range().end() > time) return entry->clock_offset();
  }
  return std::nullopt;
}

RangeSet CallCoverage::get_release_ranges() const {
  std::vector<TimeRange> ranges;
  for (const pb::Coverage* entry : entries_) {
    for (const pb::Loss& loss : entry->losses()) {
      if (loss.address_owner() == node_ && has_reason(loss, GapReason::kAddressMoved))
        ranges.push_back(from_proto(loss.range()));
    }
  }
  return RangeSet::from_ranges(std::move(ranges));
}

std::vector<pb::ManifestGap> CallCoverage::find_gaps(const RangeSet& window) const {
  std::vector<pb::ManifestGap> gaps;
  RangeSet missing = window - captured_;
  if (missing.is_empty()) return gaps;
  const auto take_missing = [&](const RangeSet& ranges) {
    RangeSet taken = missing & ranges;
    missing.remove_ranges(taken);
    return taken;
  };
  std::map<std::string, std::vector<TimeRange>> losses;
  for (const pb::Coverage* entry : entries_) {
    for (const pb::Loss& loss : entry->losses()) {
      if (loss.address_owner().empty()) losses[loss.reason()].push_back(from_proto(loss.range()));
    }
  }
  for (const auto& [reason, ranges] : losses) {
    append_gaps(gaps, node_, take_missing(RangeSet::from_ranges(ranges)), reason,
                fmt::format("{} may have missed packets", node_));
  }
  append_gaps(gaps, node_, take_missing(published_), get_gap_reason_name(GapReason::kStateLost),
              fmt::format("{} started without the state of this call", node_));
  append_gaps(gaps, node_, missing, get_gap_reason_name(GapReason::kNodeDown),
              fmt::format("{} has published no capture for this time range", node_));
  return gaps;
}

bool is_published_until(const CoverageTable& table, const std::set<std::string>& nodes, ShardMask call_shards,
                        Timestamp time) {
  return std::ranges::all_of(nodes, [&](const std::string& node) {
    const auto history = table.find(node);
    return history != table.end() &&
           std::ranges::any_of(history->second.entries, [&](const pb::Coverage& entry) {
             return entry.range().end() >= time && !(entry.lagging_shards() & call_shards);
           });
  });
}

void append_gaps(std::vector<pb::ManifestGap>& gaps, const std::string& node, const RangeSet& ranges,
                 const std::string& reason, const std::string& message) {
  for (const TimeRange& range : ranges.get_ranges()) {
    pb::ManifestGap& gap = gaps.emplace_back();
    gap.set_node(node);
    *gap.mutable_range() = to_proto(range);
    gap.set_reason(reason);
    gap.set_message(message);
  }
}

}  // namespace callcap

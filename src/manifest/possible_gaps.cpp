#include "manifest/possible_gaps.h"

#include <fmt/format.h>

#include "base/range_algebra.h"
#include "manifest/node_outages.h"
#include "manifest/takeovers.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "records/unanswered_queries.h"
#include "records/unread_tls.h"

namespace callcap {
namespace {

// An INVITE that follows the end of a call by more than this is another call.
constexpr Duration kMaxRetryDelay = 40 * kSecond;

std::vector<NodeOutages> list_outages(const Call& call, const pb::Manifest& manifest,
                                      const CoverageTable& table, Timestamp now) {
  return list_node_outages(table, get_possible_gap_window(call, manifest.end(), now), call.get_shards(), now);
}

// A node that has had no call can be a standby gateway or proxy.
RangeSet find_signaling_outages(const NodeOutages& outages, const CoverageTable& table) {
  return find_traffic(table.at(outages.node)) != pb::Coverage::MEDIA ? outages.get_signaling_outages()
                                                                     : RangeSet();
}

RangeSet get_gap_ranges(const google::protobuf::RepeatedPtrField<pb::ManifestGap>& gaps,
                        const std::string& node) {
  RangeSet ranges;
  for (const pb::ManifestGap& gap : gaps) {
    if (gap.node() == node) ranges.add_range(from_proto(gap.range()));
  }
  return ranges;
}

std::vector<pb::ManifestGap> find_hiding_outages(const Call& call, const CallEnd& end,
                                                 const CoverageTable& coverage, const pb::Manifest& manifest,
                                                 Timestamp now) {
  const std::vector<NodeOutages> all_outages = list_outages(call, manifest, coverage, now);
  if (all_outages.empty()) return {};
  // A relay that captures names itself in the records of the call, even if its controller does not.
  RangeSet hidden_leg_times;
  for (const NodeOutages& outages : all_outages)
    hidden_leg_times.add_ranges(find_signaling_outages(outages, coverage));
  const RangeSet move_times = find_possible_move_times(call, end, coverage);
  const RangeSet media_times =
      manifest.streams().empty() ? RangeSet() : RangeSet(TimeRange{call.get_start(), kMaxTimestamp});

  std::vector<pb::ManifestGap> gaps;
  for (const NodeOutages& outages : all_outages) {
    const RangeSet signaling_outages = find_signaling_outages(outages, coverage);
    const RangeSet gap_ranges = get_gap_ranges(manifest.gaps(), outages.node);
    for (const TimeRange& outage : outages.ranges.get_ranges()) {
      const auto overlaps_outage = [&](const RangeSet& times) {
        return !times.get_intersection(outage).is_empty();
      };
      const char* part = nullptr;
      if (overlaps_outage(signaling_outages)) {
        part = "another attempt or hop of the call";
      } else if (overlaps_outage(hidden_leg_times)) {
        part = "the media of an attempt or hop that another outage hides";
      } else if (overlaps_outage(move_times)) {
        part = "an address of the call";
      } else if (overlaps_outage(media_times) &&
                 find_traffic(coverage.at(outages.node)) != pb::Coverage::MEDIA) {
        part = "a stale sender of the call, from a relay outside the cluster";
      }
      if (!part || gap_ranges.contains_range(outage)) continue;
      // An outage with several causes has the reason of one.
      const std::string reason = outages.coverage.find_gaps(RangeSet(outage)).back().reason();
      append_gaps(gaps, outages.node, RangeSet(outage), reason,
                  fmt::format("{} may have had {}", outages.node, part));
    }
  }
  return gaps;
}

// Any node can have HEP reports or TURN data of any call.
void add_unanswered_queries(const CoverageTable& table, const pb::Manifest& manifest, TimeRange window,
                            std::vector<pb::ManifestGap>& gaps) {
  for (const auto& [node, history] : table) {
    const RangeSet ranges = find_unanswered_times(history);
    if (ranges.is_empty()) continue;
    append_gaps(
        gaps, node, ranges.get_intersection(window) - get_gap_ranges(manifest.gaps(), node),
        kUnansweredQueryReason,
        fmt::format("{} could not reach a sniffer, and had HEP reports or TURN data of an unknown call",
                    node));
  }
}

}  // namespace

TimeRange get_possible_gap_window(const Call& call, Timestamp end, Timestamp now) {
  // An earlier attempt can have been ringing until the first captured one.
  return {call.get_start() - kRingingTimeout, end == 0 ? now : end + kMaxRetryDelay};
}

RangeSet find_unanswered_times(const CoverageHistory& history) {
  RangeSet ranges;
  for (const pb::Coverage& entry : history.entries) {
    for (const pb::Loss& loss : entry.losses()) {
      if (loss.reason() == kUnansweredQueryReason)
        ranges.add_range({loss.range().start() - kMaxUnansweredPacketAge, loss.range().end()});
    }
  }
  return ranges;
}

std::set<std::string> list_undecided_nodes(const Call& call, const pb::Manifest& manifest,
                                           const CoverageTable& coverage, Timestamp now) {
  const std::set<std::string> call_nodes = call.get_nodes();
  std::set<std::string> nodes;
  for (const NodeOutages& outages : list_outages(call, manifest, coverage, now)) {
    if (find_traffic(coverage.at(outages.node)) != pb::Coverage::SIP && !call_nodes.contains(outages.node))
      nodes.insert(outages.node);
  }
  return nodes;
}

bool has_unlisted_silent_node(const Call& call, const CoverageTable& coverage, const pb::Manifest& manifest) {
  return std::ranges::any_of(coverage, [&](const auto& entry) {
    const auto& [node, history] = entry;
    return history.membership.contains(manifest.end()) && find_traffic(history) != pb::Coverage::MEDIA &&
           !is_published_until(coverage, {node}, call.get_shards(), manifest.end()) &&
           !get_gap_ranges(manifest.possible_gaps(), node)
                .contains_range({manifest.end(), manifest.end() + 1});
  });
}

void add_unread_tls_gaps(const Call& call, pb::Manifest& manifest) {
  std::map<std::pair<std::string, std::string>, RangeSet> ranges;  // By node and message.
  for (const pb::Record* record : call.get_records(pb::Record::kGap)) {
    const pb::GapRecord& gap = record->gap();
    if (gap.reason() == kUnreadTlsReason)
      ranges[{record->node(), gap.message()}].add_range(
          {gap.range().start(), manifest.end() + kTailDuration});
  }
  std::vector<pb::ManifestGap> gaps;
  for (const auto& [key, times] : ranges) {
    const auto& [node, message] = key;
    append_gaps(gaps, node, times - get_gap_ranges(manifest.gaps(), node),
                get_gap_reason_name(GapReason::kEncrypted), message);
  }
  for (pb::ManifestGap& gap : gaps) *manifest.add_possible_gaps() = std::move(gap);
}

std::vector<pb::ManifestGap> find_possible_gaps(const Call& call, const CallEnd& end,
                                                const CoverageTable& coverage, const pb::Manifest& manifest,
                                                Timestamp now) {
  std::vector<pb::ManifestGap> gaps = find_hiding_outages(call, end, coverage, manifest, now);
  const Timestamp window_end = get_possible_gap_window(call, manifest.end(), now).end;
  add_unanswered_queries(coverage, manifest, {call.get_start(), window_end}, gaps);
  std::ranges::stable_sort(gaps, {}, [](const pb::ManifestGap& gap) { return gap.range().start(); });
  return gaps;
}

void add_other_outages(const Call& call, const CoverageTable& coverage, Timestamp now,
                       pb::Manifest& manifest) {
  if (manifest.end() != 0)
    manifest.set_outages_final_at(get_possible_gap_window(call, manifest.end(), now).end + kMaxPublishLag);
  for (const NodeOutages& outages : list_outages(call, manifest, coverage, now)) {
    const RangeSet unlisted = outages.ranges - get_gap_ranges(manifest.gaps(), outages.node) -
                              get_gap_ranges(manifest.possible_gaps(), outages.node);
    for (pb::ManifestGap& gap : outages.coverage.find_gaps(unlisted))
      *manifest.add_other_outages() = std::move(gap);
  }
}

}  // namespace callcap

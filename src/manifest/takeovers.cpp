#include "manifest/takeovers.h"

#include "base/range_algebra.h"
#include "fragment/fragment.h"
#include "manifest/standby_nodes.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// A node that loses an address has reported that within this time.
constexpr Duration kMaxReleaseDelay = 5 * kSecond;
// From a stream's last packet on one owner of its address to its first packet on the next.
constexpr Duration kMaxHandoverTime = 10 * kSecond;
// Covers the clock difference of two nodes, and the RTCP that a party sends at the end of its call.
constexpr Duration kCallMargin = 200 * kMillisecond;

std::vector<const UnattributedMedia*> list_unattributed_media(const Call& call, const CallEnd& end,
                                                              const CoverageTable& coverage) {
  const TimeRange window = {call.get_start(), end.time + kTailDuration};
  std::vector<const UnattributedMedia*> result;
  for (const std::string& owner : call.get_nodes()) {
    const auto history = coverage.find(owner);
    if (history == coverage.end()) continue;
    for (const UnattributedMedia& media : history->second.unattributed_media) {
      if (window.overlaps(from_proto(media.loss.range()))) result.push_back(&media);
    }
  }
  return result;
}

// A `binding_key` of 0 matches any.
bool has_receipt(const Call& call, const std::string& node, uint32_t binding_key) {
  return std::ranges::any_of(call.get_records(pb::Record::kReceipt), [&](const pb::Record* record) {
    return record->node() == node && (binding_key == 0 || record->receipt().binding_key() == binding_key);
  });
}

// As has_receipt, but the binding need not have arrived.
bool has_binding(const Call& call, const std::string& node, uint32_t binding_key) {
  const auto is_sent = [&](const pb::Record* record) {
    const pb::ExpectationRecord& expectation = record->expectation();
    return expectation.expected_node() == node && expectation.binding_key() != 0 &&
           (binding_key == 0 || expectation.binding_key() == binding_key);
  };
  return has_receipt(call, node, binding_key) ||
         std::ranges::any_of(call.get_records(pb::Record::kExpectation), is_sent);
}

// What a stream of the call says about unattributed media, from the weakest to the strongest.
enum class StreamRelation {
  kNone,
  kSameEndpoint,
  kContinued,  // Another owner of the endpoint had the same RTP just before.
  kCaptured,   // The dump has the packets: they were attributed later, or a switch flooded copies of them.
};

StreamRelation find_relation(const pb::Record& record, const UnattributedMedia& media) {
  const pb::StreamRecord& stream = record.stream();
  const pb::Loss& loss = media.loss;
  if (stream.source() != loss.endpoint() && stream.destination() != loss.endpoint())
    return StreamRelation::kNone;
  const bool is_rtp = stream.protocol() == "rtp";
  if (loss.ssrc() != (is_rtp ? stream.ssrc() : 0)) return StreamRelation::kSameEndpoint;
  const TimeRange range = from_proto(stream.range());
  if (record.node() == media.node && range.contains(loss.range().start())) return StreamRelation::kCaptured;
  if (!is_rtp || record.node() != loss.address_owner() ||
      !TimeRange{range.start, range.end + kMaxHandoverTime}.contains(loss.range().start()))
    return StreamRelation::kSameEndpoint;
  const bool is_complete =
      range.end >= loss.range().end() && stream.lost_packet_count() == 0 && stream.interruptions().empty();
  return is_complete ? StreamRelation::kCaptured : StreamRelation::kContinued;
}

// Withheld packets have no stream record that names their endpoint.
bool follows_withheld_media(const Call& call, const pb::Loss& loss) {
  return std::ranges::any_of(call.get_records(pb::Record::kGap), [&](const pb::Record* record) {
    const pb::GapRecord& gap = record->gap();
    return record->node() == loss.address_owner() && gap.key() != 0 &&
           std::abs(gap.range().end() - loss.range().start()) < kCallMargin &&
           !call.find_resolved_gap_keys().contains(gap.key());
  });
}

// True if SIP of the call was addressed to `node` outside its `outages`, and neither it nor another known
// owner has any of it.
bool is_bypassed(const Call& call, const std::string& node, const RangeSet& outages) {
  const auto is_hop = [&](const pb::Record* record) {
    return record->expectation().sees_sip() && record->expectation().expected_node() == node &&
           outages.get_intersection({record->time() - kCallMargin, record->time() + kCallMargin}).is_empty();
  };
  return std::ranges::count(call.get_records(pb::Record::kFragment), node, &pb::Record::node) == 0 &&
         std::ranges::any_of(call.get_records(pb::Record::kExpectation), is_hop) &&
         find_last_state_of_other_owner(call, node) == 0;
}

// `loss` is a relay's reply, whose command is in a signaling track of the address's previous owner.
bool may_have_command(const Call& call, const pb::Loss& loss) {
  const TimeRange command_times = {loss.range().start() - kCallMargin, loss.range().end() + kCallMargin};
  return std::ranges::any_of(call.get_records(pb::Record::kFragment), [&](const pb::Record* record) {
    return record->node() == loss.address_owner() &&
           get_slice_range(record->fragment().slice()).overlaps(command_times) &&
           std::ranges::any_of(record->fragment().track_keys(), [](uint32_t key) { return key % 2 != 0; });
  });
}

bool may_lack_media(const Call& call, const CallEnd& end, const UnattributedMedia& media) {
  if (media.loss.affects_signaling()) return may_have_command(call, media.loss);
  StreamRelation relation = StreamRelation::kNone;
  for (const pb::Record* record : call.get_records(pb::Record::kStream))
    relation = std::max(relation, find_relation(*record, media));
  if (relation >= StreamRelation::kContinued) return relation == StreamRelation::kContinued;
  const pb::Loss& loss = media.loss;
  if (follows_withheld_media(call, loss)) return true;
  // A node that has the binding reports what it missed by itself.
  return loss.range().start() < end.time + kCallMargin &&
         !has_receipt(call, media.node, loss.binding_key()) &&
         (relation == StreamRelation::kSameEndpoint ||
          has_binding(call, loss.address_owner(), loss.binding_key()));
}

// Returns the times of the media whose node failed before it published their stream records.
RangeSet find_uncounted_media(const Call& call, const CoverageTable& coverage) {
  std::map<std::string_view, RangeSet> times;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment)) {
    const pb::FragmentRecord& fragment = record->fragment();
    if (fragment.has_last_media_offset()) times[record->node()].add_range(get_slice_range(fragment.slice()));
  }
  RangeSet uncounted;
  for (auto& [node, ranges] : times) {
    const TimeRange media = get_enclosing_range(ranges);
    if (CallCoverage(coverage, node, media.start + kSliceDuration, call.get_shards()).get_observed_until() >=
        media.end + kMediaTimeout)
      continue;
    for (const pb::Record* record : call.get_records(pb::Record::kStream)) {
      const pb::TimeRange& range = record->stream().range();
      if (record->node() == node && record->stream().protocol() != "rtcp")
        ranges.remove_range({range.start() - kSliceDuration, range.end() + kSliceDuration});
    }
    uncounted.add_ranges(ranges);
  }
  return uncounted;
}

// Returns the times at which a node of the call was not capturing, and so may have lost an address unnoticed,
// or had lost one to an unknown node.
RangeSet find_owner_outages(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  const TimeRange window = {
      call.get_start(),
      std::min(std::max(end.time, end.last_media) + kMediaTrailDuration, end.time + kTailDuration)};
  RangeSet outages;
  for (const std::string& node : call.get_nodes()) {
    const CallCoverage node_coverage(coverage, node, kMaxTimestamp, call.get_shards());
    RangeSet missing = node_coverage.get_signaling_ranges().get_complement(window);
    missing.add_ranges(node_coverage.get_release_ranges().get_intersection(window));
    if (is_bypassed(call, node, missing)) missing.add_range(window);
    if (!missing.is_empty() && !find_standby_windows(call, end, window).contains(node))
      outages.add_ranges(missing);
  }
  return outages;
}

// Returns the times at which an outage of a node of the call, at any time, can hide that it lacks packets.
RangeSet find_unverified_times(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  RangeSet times = find_hop_mismatches(call, call.get_nodes());
  times.add_ranges(find_uncounted_media(call, coverage));
  return times.get_intersection({call.get_start(), end.time + kMediaTrailDuration});
}

}  // namespace

RangeSet find_possible_move_times(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  RangeSet times = find_owner_outages(call, end, coverage);
  times.add_ranges(times.is_empty() ? find_hop_mismatches(call, call.get_nodes())
                                    : find_unverified_times(call, end, coverage));
  for (const pb::Record* record : call.get_records(pb::Record::kStream))
    times.add_ranges(find_sequence_losses(record->stream()));
  return times;
}

RangesByNode find_bypassed_nodes(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  const std::set<std::string> nodes = call.get_nodes();
  const auto is_published = [&](const std::set<std::string>& names) {
    return is_published_until(coverage, names, call.get_shards(), end.time + kTailDuration);
  };
  const TimeRange window = {call.get_start(), end.time + kMediaTrailDuration};
  RangesByNode bypassed = is_published(nodes) ? find_sender_losses(call) : RangesByNode();
  for (auto& [node, ranges] : bypassed) ranges = ranges.get_intersection(window);
  for (const std::string& node : nodes) {
    if (is_bypassed(call, node, {}) && is_published({node}) &&
        !find_standby_windows(call, end, window).contains(node))
      bypassed[node].add_range(window);
  }
  return bypassed;
}

RangesByNode find_reported_takeovers(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  RangesByNode takeovers;
  for (const UnattributedMedia* media : list_unattributed_media(call, end, coverage)) {
    if (!may_lack_media(call, end, *media)) continue;
    takeovers[media->node].add_range(
        intersect_ranges(from_proto(media->loss.range()), {call.get_start(), end.time + kTailDuration}));
  }
  return takeovers;
}

RangesByNode find_possible_takeovers(const Call& call, const CallEnd& end, const CoverageTable& coverage) {
  RangesByNode takeovers = find_reported_takeovers(call, end, coverage);
  const RangeSet outages = find_owner_outages(call, end, coverage);
  if (outages.is_empty()) return takeovers;
  const RangeSet unverified_times = find_unverified_times(call, end, coverage);
  for (const std::string& node : call.get_nodes()) {
    const auto history = coverage.find(node);
    if (history == coverage.end()) continue;
    const TimeRange membership = history->second.membership;
    const CallCoverage node_coverage(coverage, node, kMaxTimestamp, call.get_shards());
    // The outage itself explains `unverified_times`, so they count only for a node that shares an address.
    if (!find_alternative_nodes(call, node, end.time + kTailDuration).empty())
      takeovers[node].add_ranges(unverified_times.get_intersection(membership) -
                                 node_coverage.get_captured_ranges());
    for (const TimeRange& outage : outages.get_ranges()) {
      const Timestamp earliest_move = std::max(call.get_start(), outage.start - kMaxReleaseDelay);
      const RangeSet missing = node_coverage.get_captured_ranges().get_complement(
          intersect_ranges(membership, {earliest_move, outage.end}));
      for (const TimeRange& range : missing.get_ranges()) {
        if (range.overlaps(outage)) takeovers[node].add_range(range);
      }
    }
  }
  // The records that name the call's endpoints may be lost.
  for (const UnattributedMedia* media : list_unattributed_media(call, end, coverage)) {
    if (!has_receipt(call, media->node, 0))
      takeovers[media->node].add_ranges(outages.get_intersection(from_proto(media->loss.range())));
  }
  std::erase_if(takeovers, [](const auto& entry) { return entry.second.is_empty(); });
  return takeovers;
}

}  // namespace callcap

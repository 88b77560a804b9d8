#include "manifest/standby_nodes.h"

#include "base/range_algebra.h"
#include "fragment/fragment.h"
#include "manifest/missing_packets.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// A silence of up to twice this time is no evidence of an address move.
constexpr Duration kMediaMargin = kSecond;
// From a BYE to the last media of the parties that get it, including the clock difference of two nodes.
constexpr Duration kMaxMediaStopDelay = 200 * kMillisecond;

// The times at which each node with a fragment carried media.
using MediaTimes = std::map<std::string_view, RangeSet>;

MediaTimes find_media_times(const Call& call) {
  MediaTimes times;
  for (const pb::Record* record : call.get_records(pb::Record::kFragment)) {
    RangeSet& ranges = times[record->node()];
    const pb::FragmentRecord& fragment = record->fragment();
    if (!fragment.has_last_media_offset()) continue;
    const Timestamp start = get_slice_start(fragment.slice());
    ranges.add_range({start + fragment.first_packet_offset() - kMediaMargin,
                      start + fragment.last_media_offset() + kMediaMargin});
  }
  return times;
}

// Returns nothing if no alternative node of the expectation `record` has a fragment. The signaling of the
// node that published it does not count, because it need not use the address.
std::optional<RangeSet> find_alternative_media(const pb::Record& record, const MediaTimes& times) {
  std::optional<RangeSet> result;
  for (const std::string& node : record.expectation().alternative_nodes()) {
    const auto entry = times.find(node);
    if (entry == times.end() || (node == record.node() && entry->second.is_empty())) continue;
    (result ? *result : result.emplace()).add_ranges(entry->second);
  }
  return result;
}

// `media` includes kMediaMargin, which only bridges short silences and shortens no other.
RangeSet find_silences(const RangeSet& media, TimeRange range) {
  RangeSet silences;
  for (const RangeSet holes = media.get_complement(range); const TimeRange& hole : holes.get_ranges())
    silences.add_range({hole.start - kMediaMargin, hole.end + kMediaMargin});
  return silences.get_intersection(range);
}

// The time from which the call has continuous media.
Timestamp find_media_start(const Call& call, const CallEnd& end) {
  Timestamp start = call.is_answered() ? call.find_answer_time() : end.time;
  for (const pb::Record* record : call.get_records(pb::Record::kStream)) {
    if (record->stream().protocol() == "rtp") start = std::min(start, record->stream().range().start());
  }
  return start;
}

// Returns the times at which an alternative node of `expectation` lacks sequence numbers of an RTP stream, or
// a whole stream that another node sent to it.
RangeSet find_missing_media(const Call& call, const pb::ExpectationRecord& expectation) {
  RangeSet missing = find_absent_streams(
      call, {expectation.alternative_nodes().begin(), expectation.alternative_nodes().end()},
      Direction::kIngress);
  for (const pb::Record* record : call.get_records(pb::Record::kStream)) {
    if (std::ranges::count(expectation.alternative_nodes(), record->node()) != 0)
      missing.add_ranges(find_sequence_losses(record->stream()));
  }
  return missing;
}

}  // namespace

std::map<std::string, RangeSet> find_standby_windows(const Call& call, const CallEnd& end, TimeRange window) {
  const std::vector<const pb::Record*> records = call.get_records(pb::Record::kExpectation);
  // A node that missed the end of a call keeps expecting the later owners of its addresses.
  const auto is_after_window = [&](const pb::ExpectationRecord& expectation) {
    return expectation.range().start() >= window.end;
  };
  if (std::ranges::all_of(records, [&](const pb::Record* record) {
        return record->expectation().alternative_nodes().empty() && !is_after_window(record->expectation());
      }))
    return {};
  const MediaTimes times = find_media_times(call);
  const Timestamp media_start = find_media_start(call, end);
  const RangeSet hop_mismatches = find_hop_mismatches(call, call.get_nodes());
  std::map<std::string, RangeSet> windows;
  std::set<std::string_view> active_nodes;
  for (const pb::Record* record : records) {
    const pb::ExpectationRecord& expectation = record->expectation();
    const bool has_packets = times.contains(expectation.expected_node());
    RangeSet& ranges = windows[expectation.expected_node()];
    if (is_after_window(expectation) && !has_packets) continue;
    const std::optional<RangeSet> media = find_alternative_media(*record, times);
    if (!media || has_packets || has_withheld_packets(call, expectation.expected_node())) {
      active_nodes.insert(expectation.expected_node());
      continue;
    }
    const Timestamp start = expectation.range().start();
    if (!expectation.sees_sip()) {
      ranges.add_ranges(find_silences(*media, {std::max(start, media_start), end.time}));
      ranges.add_ranges(find_missing_media(call, expectation).get_intersection({start, window.end}));
      ranges.add_ranges(hop_mismatches.get_intersection({start, window.end}));
      // No signaling shows whether a sender that outlasts the call has stopped or moved.
      if (const Timestamp media_end = get_enclosing_range(*media).end - kMediaMargin;
          media_end > end.time + kMaxMediaStopDelay)
        ranges.add_range({std::max(start, media_end - kMaxMediaStopDelay), window.end});
    }
    if (!end.is_observed() || ranges.contains_range({end.time - 1, end.time}))
      ranges.add_range({std::max(start, end.time), window.end});
  }
  std::erase_if(windows, [&](const auto& entry) { return active_nodes.contains(entry.first); });
  return windows;
}

RangeSet find_media_silences(const Call& call, std::string_view node, Timestamp end) {
  const MediaTimes times = find_media_times(call);
  const auto media = times.find(node);
  if (media == times.end() || media->second.is_empty()) return {};
  return find_silences(media->second, {get_enclosing_range(media->second).start, end});
}

Timestamp find_last_state_of_other_owner(const Call& call, std::string_view node) {
  std::set<std::string_view> owners;
  for (const pb::Record* record : call.get_records(pb::Record::kExpectation)) {
    const pb::ExpectationRecord& expectation = record->expectation();
    if (!expectation.sees_sip()) continue;
    const auto& alternatives = expectation.alternative_nodes();
    if (expectation.expected_node() == node) owners.insert(alternatives.begin(), alternatives.end());
    if (std::ranges::count(alternatives, node) != 0) owners.insert(expectation.expected_node());
  }
  owners.erase(node);
  Timestamp time = 0;
  if (owners.empty()) return time;
  for (const pb::Record* record : call.get_records(pb::Record::kLegState)) {
    if (owners.contains(record->node())) time = std::max(time, record->time());
  }
  return time;
}

std::set<std::string_view> find_alternative_nodes(const Call& call, std::string_view node, Timestamp time) {
  std::set<std::string_view> nodes;
  for (const pb::Record* record : call.get_records(pb::Record::kExpectation)) {
    const pb::ExpectationRecord& expectation = record->expectation();
    if (expectation.sees_sip() || expectation.range().start() > time) continue;
    const auto& alternatives = expectation.alternative_nodes();
    if (expectation.expected_node() == node) nodes.insert(alternatives.begin(), alternatives.end());
    if (std::ranges::count(alternatives, node) != 0) nodes.insert(expectation.expected_node());
  }
  return nodes;
}

}  // namespace callcap

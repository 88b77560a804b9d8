#include "findings/stream_records.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "findings/leg_graph.h"
#include "findings/leg_roles.h"
#include "fragment/fragment.h"
#include "protocol/payload_format.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap {
namespace {

// A signaling outage can hide the BYE of the first leg, or all but a retransmission of it, while a sender
// outlasts the call. Returns the time from which the call may be over, or kMaxTimestamp. `connected_range`
// encloses LegGraph::find_connected_times, and is empty for a single leg.
Timestamp find_earliest_end(const pb::Manifest& manifest, TimeRange connected_range) {
  const pb::LegRecord& originator = manifest.legs(0).state();
  const bool has_ended_callee = std::ranges::any_of(manifest.legs(), [&](const pb::ManifestLeg& leg) {
    return !connected_range.is_empty() && get_answered_range(leg.state()).end == connected_range.end;
  });
  Timestamp end = manifest.end() != 0 ? manifest.end() : kMaxTimestamp;
  if (originator.end() == 0 && has_ended_callee) return std::min(end, connected_range.end);
  for (const pb::ManifestGap& gap : manifest.gaps()) {
    if (!has_reason(gap, GapReason::kSignalingOutage)) continue;
    if (has_ended_callee && from_proto(gap.range()).contains(connected_range.end))
      end = std::min(end, connected_range.end);
    if (originator.end() == 0 &&
        gap.range().start() > std::max(originator.answered_at(), originator.last_sdp_time()))
      end = std::min(end, gap.range().start());
  }
  return end;
}

}  // namespace

bool is_event_codec(std::string_view codec) { return PayloadFormat{codec}.is_event(); }

std::string normalize_codec(std::string_view codec) {
  static constexpr std::pair<std::string_view, std::string_view> kAliases[] = {
      {"G729A", "G729"},  {"G729B", "G729"}, {"G729AB", "G729"}, {"G.729", "G729"}, {"G.729A", "G729"},
      {"G.729B", "G729"}, {"G711U", "PCMU"}, {"G711A", "PCMA"},  {"G.722", "G722"}};
  const std::string name = absl::AsciiStrToUpper(std::string(codec));
  for (const auto& [alias, registered_name] : kAliases) {
    if (name == alias) return std::string(registered_name);
  }
  return name;
}

RangeSet get_talk_times(const pb::Manifest& manifest) {
  if (manifest.legs().empty()) return {};
  const pb::LegRecord& originator = manifest.legs(0).state();
  Timestamp last_media_time = 0;
  for (const pb::Record& record : manifest.streams()) {
    if (record.stream().protocol() == "rtp")
      last_media_time = std::max(last_media_time, record.stream().range().end());
  }
  // A sender can outlast a call whose end only another leg or a relay has seen.
  if (manifest.end() != 0) last_media_time = std::min(last_media_time, manifest.end());
  RangeSet times;
  if (originator.answered_at() != 0)
    times.add_range({originator.answered_at(), get_conversation_end(originator, last_media_time)});
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!is_recording_leg(manifest, leg)) times.remove_ranges(get_hold_times(leg.state()));
  }
  if (manifest.legs_size() == 1) return times.get_intersection({0, find_earliest_end(manifest, {})});
  const LegGraph graph(manifest);
  const RangeSet connected_times =
      graph.find_connected_times().get_intersection({0, std::max(originator.end(), last_media_time)});
  times.add_ranges(connected_times);
  times = times.get_intersection({0, find_earliest_end(manifest, get_enclosing_range(connected_times))});
  for (const Timestamp time : graph.list_disconnection_times()) {
    if (connected_times.contains_range({time - kSecond, time + kSecond}))
      times.remove_range({time, time + 1});
  }
  return times;
}

bool includes_node(std::string_view path_node, std::string_view node) {
  if (std::ranges::find(path_node, kNodeSeparator[0]) == path_node.end()) return path_node == node;
  for (const absl::string_view name :
       absl::StrSplit(absl::string_view(path_node.data(), path_node.size()), kNodeSeparator)) {
    if (std::string_view(name.data(), name.size()) == node) return true;
  }
  return false;
}

RangeSet get_gap_times(const pb::Manifest& manifest, std::string_view node) {
  RangeSet times;
  for (const pb::ManifestGap& gap : manifest.gaps()) {
    if (includes_node(node, gap.node()) && !gap.excludes_audio()) times.add_range(from_proto(gap.range()));
  }
  if (!times.is_empty()) times.add_ranges(get_unreported_times(manifest, node));
  times.add_ranges(get_uncounted_times(manifest, node));
  return times;
}

int64_t count_media_packets(const pb::Manifest& manifest,
                            const std::function<bool(const pb::Record&)>& is_included) {
  // By slice, node, leg, incarnation, track key and variant. A takeover can store a shorter version of a
  // track.
  absl::flat_hash_map<std::tuple<int64_t, std::string_view, LegId, uint64_t, uint32_t, uint32_t>, uint32_t>
      packet_counts(manifest.fragments_size());
  int64_t total_count = 0;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    if (!is_included(record)) continue;
    for (int index = 0; index < std::min(fragment.track_keys_size(), fragment.track_packet_counts_size());
         ++index) {
      if (fragment.track_keys(index) % 2 != 0) continue;
      uint32_t& count =
          packet_counts[{fragment.slice(), record.node(), from_proto(record.leg()), fragment.incarnation(),
                         fragment.track_keys(index), get_track_variant(fragment, index)}];
      count = std::max(count, fragment.track_packet_counts(index));
    }
    for (const pb::FragmentRecord::PacketRun& run : fragment.omitted_runs())
      total_count -= run.end_index() - run.start_index();
  }
  for (const auto& [track, count] : packet_counts) total_count += count;
  return total_count;
}

RangeSet get_uncounted_times(const pb::Manifest& manifest, std::string_view node) {
  constexpr int64_t kMaxUncountedPacketCount = 5;
  const auto has_late_packets = [&](const pb::Record& record) {
    return !record.fragment().resolved_gap_keys().empty() && includes_node(node, record.node());
  };
  if (std::ranges::none_of(manifest.fragments(), has_late_packets)) return {};
  const auto is_of_node = [&](const pb::Record& record) { return includes_node(node, record.node()); };
  int64_t uncounted_count = count_media_packets(manifest, is_of_node);
  std::vector<TimeRange> ranges;
  for (const pb::Record& record : manifest.fragments()) {
    if (is_of_node(record) &&
        std::ranges::any_of(record.fragment().track_keys(), [](uint32_t key) { return key % 2 == 0; }))
      ranges.push_back(get_slice_range(record.fragment().slice()));
  }
  for (const pb::Record& record : manifest.streams()) {
    if (includes_node(node, record.node()))
      uncounted_count -=
          static_cast<int64_t>(record.stream().packet_count() + record.stream().icmp_error_count());
  }
  return uncounted_count > kMaxUncountedPacketCount ? RangeSet::from_ranges(std::move(ranges)) : RangeSet();
}

RangeSet get_unreported_times(const pb::Manifest& manifest, std::string_view node) {
  constexpr uint32_t kMaxControlPacketCount = 20;
  RangeSet reported_times;
  for (const pb::Record& record : manifest.streams()) {
    if (includes_node(node, record.node()) && record.stream().packet_count() > kMaxControlPacketCount)
      reported_times.add_range(from_proto(record.stream().range()));
  }
  const auto is_reported = [&](Timestamp time) {
    return std::ranges::any_of(manifest.streams(), [&](const pb::Record& record) {
      return includes_node(node, record.node()) && from_proto(record.stream().range()).contains(time);
    });
  };
  RangeSet times;
  for (const pb::Record& record : manifest.fragments()) {
    const pb::FragmentRecord& fragment = record.fragment();
    const Timestamp slice_start = get_slice_start(fragment.slice());
    const bool has_stream = fragment.has_last_media_offset() &&
                            std::ranges::any_of(fragment.track_packet_counts(), [](uint32_t count) {
                              return count > kMaxControlPacketCount;
                            });
    const TimeRange range = {slice_start - kSecond, slice_start + fragment.last_media_offset()};
    if (has_stream && includes_node(node, record.node()) && !is_reported(range.end)) times.add_range(range);
  }
  return times - reported_times;
}

RangeSet get_active_times(const pb::StreamRecord& stream) {
  RangeSet times(from_proto(stream.range()));
  for (const pb::StreamRecord::Interruption& interruption : stream.interruptions())
    times.remove_range({interruption.range().start() + 1, interruption.range().end()});
  return times;
}

bool is_handover(const pb::Record& left, const pb::Record& right) {
  const pb::StreamRecord& first = left.stream();
  const pb::StreamRecord& second = right.stream();
  if (left.node() == right.node() || first.direction() == 0 || first.direction() != second.direction() ||
      first.source() != second.source() || first.destination() != second.destination()) {
    return false;
  }
  const RangeSet first_times = get_active_times(first);
  const RangeSet second_times = get_active_times(second);
  return 2 * get_total_duration(first_times & second_times) <
         std::min(get_total_duration(first_times), get_total_duration(second_times));
}

bool is_rtcp_between(const pb::StreamRecord& stream, const std::string& sender, const std::string& receiver) {
  if (!stream.has_rtcp() || get_address(stream.source()) != get_address(sender)) return false;
  const Endpoint destination = decode_endpoint(stream.destination());
  const Endpoint rtp = decode_endpoint(receiver);
  return destination.address == rtp.address &&
         (destination.port == rtp.port || destination.port == rtp.port + 1);
}

}  // namespace callcap

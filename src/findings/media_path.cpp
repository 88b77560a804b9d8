#include "findings/media_path.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "base/address.h"
#include "base/observation.h"
#include "findings/fax.h"
#include "findings/leg_graph.h"
#include "findings/leg_roles.h"
#include "findings/reported_loss.h"
#include "findings/stream_quality.h"
#include "findings/translated_hops.h"
#include "protocol/payload_format.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using StreamRecords = std::vector<const pb::Record*>;

// Maps the nodes that share an address to their group.
using NodeGroups = std::map<std::string, std::set<std::string>>;

void add_handovers(const StreamRecords& records, NodeGroups& groups) {
  std::map<std::pair<std::string_view, uint32_t>, const pb::Record*> first_records;
  for (const pb::Record* record : records)
    first_records.try_emplace({record->node(), record->stream().direction()}, record);
  for (const auto& [key, record] : first_records) {
    for (const auto& [other_key, other] : first_records) {
      if (!is_handover(*record, *other)) continue;
      std::set<std::string> group = {record->node(), other->node()};
      group.merge(groups[record->node()]);
      group.merge(groups[other->node()]);
      for (const std::string& node : group) groups[node] = group;
    }
  }
}

bool is_egress(const pb::StreamRecord& stream) {
  return stream.direction() == static_cast<uint32_t>(Direction::kEgress);
}

const char* get_direction_name(const LegGraph& graph, const pb::Record& record) {
  const pb::StreamRecord::Party sender = graph.get_call_sender(record);
  if (sender == pb::StreamRecord::CALLER) return kCallerToCallee;
  return sender == pb::StreamRecord::CALLEE ? kCalleeToCaller : "";
}

bool is_playable_codec(const pb::MediaHop& hop, const std::string& codec) {
  const auto is_codec = [&](const char* name) { return strcasecmp(codec.c_str(), name) == 0; };
  return std::ranges::any_of(std::array{"PCMU", "PCMA", "G722", "G729", "opus", "AMR", "AMR-WB"}, is_codec) &&
         (!hop.is_encrypted() || hop.has_srtp_keys());
}

void add_codec(const std::string& name, pb::MediaHop& hop) {
  const std::string codec = normalize_codec(name);
  if (codec.empty() || std::ranges::count(list_codecs(hop), codec) != 0) return;
  if (hop.codec().empty() || is_event_codec(hop.codec())) {
    hop.set_codec(codec);
  } else if (!is_event_codec(codec) && !PayloadFormat{codec}.is_comfort_noise()) {
    hop.add_other_codecs(codec);
  }
}

// Keys from DTLS are in no SDP, and a leg's keys do not decrypt the other legs.
bool may_have_srtp_keys(const pb::Manifest& manifest, const pb::Record& record) {
  const pb::ManifestLeg* own_leg = find_stream_leg(manifest, record);
  const bool is_sdp_known = own_leg && !own_leg->state().attempts().empty() &&
                            own_leg->state().last_sdp_time() != 0 && !own_leg->state().is_start_missed();
  const std::string& source = record.stream().source();
  const std::string& destination = record.stream().destination();
  const auto has_keys = [&](const pb::ManifestLeg& leg) {
    return leg.state().has_srtp_keys() && (!is_sdp_known || &leg == own_leg);
  };
  const auto has_dtls = [&](const std::string& sender, const std::string& receiver) {
    return std::ranges::any_of(manifest.streams(), [&](const pb::Record& other) {
      const pb::StreamRecord& stream = other.stream();
      return stream.protocol() == "dtls" && stream.source() == sender && stream.destination() == receiver;
    });
  };
  return std::ranges::any_of(manifest.legs(), has_keys) &&
         !(has_dtls(source, destination) && has_dtls(destination, source));
}

void add_to_observation(const pb::Manifest& manifest, const pb::Record& record,
                        pb::HopObservation& observation) {
  const pb::StreamRecord& stream = record.stream();
  if (stream.packet_count() > observation.packet_count()) observation.set_jitter(stream.jitter());
  observation.set_is_tapped(stream.direction() == static_cast<uint32_t>(Direction::kUnknown));
  observation.set_interface(stream.interface());
  const RangeSet active_times = get_active_times(stream);
  for (const TimeRange& range : active_times.get_ranges()) *observation.add_ranges() = to_proto(range);
  const uint64_t packet_count = count_distinct_packets(stream);
  observation.set_packet_count(observation.packet_count() + packet_count);
  observation.set_forwarded_packet_count(observation.forwarded_packet_count() +
                                         std::min(packet_count, stream.forwarded_packet_count()));
  const StreamQuality quality = get_stream_quality(manifest, record);
  const bool counts_fax_loss =
      stream.has_fax() && (get_gap_times(manifest, record.node()) & active_times).is_empty();
  observation.set_network_lost_count(
      observation.network_lost_count() +
      (counts_fax_loss ? stream.fax().lost_packet_count() : quality.network_lost_count));
  merge_windows(quality.windows, observation);
}

// Where several interfaces saw one end of the hop, as with a bond and its member, the busiest one counts.
void set_observations(const pb::Manifest& manifest, const StreamRecords& records, const NodeGroups& groups,
                      pb::MediaHop& hop) {
  std::map<std::tuple<bool, std::string_view, std::string_view>, uint64_t> packet_counts;
  std::map<std::pair<bool, std::string_view>, std::pair<uint64_t, std::string_view>> busiest_interfaces;
  for (const pb::Record* record : records) {
    const pb::StreamRecord& stream = record->stream();
    const uint64_t count = packet_counts[{is_egress(stream), record->node(), stream.interface()}] +=
        stream.packet_count();
    auto& busiest = busiest_interfaces[{is_egress(stream), record->node()}];
    if (count > busiest.first) busiest = {count, stream.interface()};
  }
  std::map<std::pair<bool, std::string>, pb::HopObservation> observations;
  for (const pb::Record* record : records) {
    const bool is_sent = is_egress(record->stream());
    if (record->stream().interface() != busiest_interfaces[{is_sent, record->node()}].second) continue;
    const auto group = groups.find(record->node());
    const std::string node =
        group == groups.end() ? record->node() : absl::StrJoin(group->second, kNodeSeparator);
    add_to_observation(manifest, *record, observations[{is_sent, node}]);
  }
  for (auto& [key, observation] : observations) {
    observation.set_node(key.second);
    pb::HopObservation& chosen = key.first ? *hop.mutable_sent() : *hop.mutable_received();
    if (observation.packet_count() > chosen.packet_count()) chosen = std::move(observation);
  }
}

// A transcoder numbers its own packets, and skips numbers in pauses. They are loss only if its input has
// loss.
void limit_transcoded_loss(const std::vector<pb::MediaHop>& hops, pb::MediaHop& hop) {
  if (hop.sent().network_lost_count() == 0 ||
      2 * hop.sent().forwarded_packet_count() > hop.sent().packet_count())
    return;
  std::optional<double> input_ratio;
  for (const pb::MediaHop& input : hops) {
    if (is_input_of(input, hop) && (input.codec() != hop.codec() || input.ssrc() != hop.ssrc()))
      input_ratio = std::max(input_ratio.value_or(0), get_loss_ratio(input.received()));
  }
  if (input_ratio && *input_ratio < get_loss_ratio(hop.sent())) {
    hop.mutable_sent()->set_network_lost_count(
        std::llround(hop.sent().packet_count() * *input_ratio / (1 - *input_ratio)));
  }
}

// Only the sender knows which sequence numbers it sent elsewhere.
void limit_received_loss(const pb::Manifest& manifest, const std::vector<pb::MediaHop>& hops,
                         pb::MediaHop& hop) {
  constexpr Duration kMinPacketTime = 10 * kMillisecond;
  if (!hop.has_sent() || hop.received().network_lost_count() == 0) return;
  const TimeRange range = from_proto(hop.range());
  const bool is_diverted = std::ranges::any_of(hops, [&](const pb::MediaHop& other) {
    return &other != &hop && other.sent().node() == hop.sent().node() && other.ssrc() == hop.ssrc() &&
           other.direction() == hop.direction() && range.overlaps(from_proto(other.range()));
  });
  const RangeSet gaps =
      get_gap_times(manifest, hop.sent().node()) & get_talk_times(manifest).get_intersection(range);
  const uint64_t expected_count = hop.sent().packet_count() + hop.sent().network_lost_count() +
                                  (is_diverted ? 0 : get_total_duration(gaps) / kMinPacketTime);
  hop.mutable_received()->set_network_lost_count(
      std::min(hop.received().network_lost_count(),
               expected_count - std::min(expected_count, hop.received().packet_count())));
}

// Both ends of a hop see an error, and the nodes that share one end see different ones.
void set_icmp_errors(const StreamRecords& records, const NodeGroups& groups, pb::MediaHop& hop) {
  struct Errors {
    uint64_t count = 0;
    std::set<Timestamp> times;
  };
  std::map<std::tuple<bool, std::string_view, std::string_view>, Errors> errors_by_capture_point;
  for (const pb::Record* record : records) {
    const pb::StreamRecord& stream = record->stream();
    if (stream.icmp_error_count() == 0) continue;
    const auto group = groups.find(record->node());
    const std::string& node = group == groups.end() ? record->node() : *group->second.begin();
    Errors& errors = errors_by_capture_point[{is_egress(stream), node, stream.interface()}];
    errors.count += stream.icmp_error_count();
    errors.times.insert(stream.icmp_times().begin(), stream.icmp_times().end());
    if (errors.count <= hop.icmp_error_count()) continue;
    hop.set_icmp_error_count(errors.count);
    hop.mutable_icmp_times()->Assign(errors.times.begin(), errors.times.end());
  }
}

pb::MediaHop make_hop(const pb::Manifest& manifest, const LegGraph& graph, const StreamRecords& records,
                      const NodeGroups& groups) {
  const pb::Record* largest_record =
      std::ranges::max(records, {}, [](const pb::Record* record) { return record->stream().packet_count(); });
  const pb::StreamRecord& largest = largest_record->stream();
  pb::MediaHop hop;
  hop.set_source(largest.source());
  hop.set_destination(largest.destination());
  hop.set_ssrc(largest.ssrc());
  hop.set_codec(normalize_codec(largest.codec()));
  set_observations(manifest, records, groups, hop);
  set_icmp_errors(records, groups, hop);
  *hop.mutable_range() = to_proto(get_enclosing_range(get_active_times(hop)));
  const pb::Record* first = std::ranges::min(
      records, {}, [](const pb::Record* record) { return record->stream().range().start(); });
  hop.set_direction(get_direction_name(graph, groups.empty() ? *largest_record : *first));
  for (const pb::Record* record : records) {
    const pb::StreamRecord& stream = record->stream();
    if (hop.direction().empty()) hop.set_direction(get_direction_name(graph, *record));
    add_codec(stream.codec(), hop);
    for (const std::string& codec : stream.other_codecs()) add_codec(codec, hop);
    if (const pb::ManifestLeg* leg = find_stream_leg(manifest, *record);
        leg && is_recording_leg(manifest, *leg))
      hop.set_is_recording(true);
    if (stream.has_suppresses_silence())
      hop.set_suppresses_silence(hop.suppresses_silence() || stream.suppresses_silence());
    if (stream.is_encrypted()) hop.set_is_encrypted(true);
    if (hop.media_type().empty()) hop.set_media_type(stream.media_type());
    if (!is_egress(stream) && !stream.sdp_address().empty()) hop.set_sdp_address(stream.sdp_address());
  }
  // A recording leg's caller sends the audio of both parties.
  if (hop.is_recording()) hop.clear_direction();
  hop.set_has_srtp_keys(may_have_srtp_keys(manifest, *largest_record));
  return hop;
}

// A mirror port, a tunnel and a loopback interface give all packets one direction. That shows when a node
// receives packets both from and for one host, or sends both.
void mark_tapped_hops(std::vector<pb::MediaHop>& hops) {
  std::set<std::tuple<bool, std::string, IpAddress>> local_hosts;
  for (const pb::MediaHop& hop : hops) {
    if (hop.has_sent()) local_hosts.emplace(true, hop.sent().node(), get_address(hop.source()));
    if (hop.has_received() && !hop.received().is_tapped())
      local_hosts.emplace(false, hop.received().node(), get_address(hop.destination()));
  }
  std::set<std::pair<std::string, std::string>> taps;
  for (const pb::MediaHop& hop : hops) {
    // A relay that sends to itself shows both directions.
    if (hop.sent().node() == hop.received().node()) continue;
    if (local_hosts.contains({true, hop.sent().node(), get_address(hop.destination())}))
      taps.emplace(hop.sent().node(), hop.sent().interface());
    if (local_hosts.contains({false, hop.received().node(), get_address(hop.source())}))
      taps.emplace(hop.received().node(), hop.received().interface());
  }
  for (pb::MediaHop& hop : hops) {
    if (!hop.has_received() && taps.contains({hop.sent().node(), hop.sent().interface()}))
      hop.set_allocated_received(hop.release_sent());
    if (taps.contains({hop.received().node(), hop.received().interface()}))
      hop.mutable_received()->set_is_tapped(true);
  }
}

// A relay that takes a call over can only guess which party is the caller. An address keeps its party, so the
// earliest hop that uses the address after the answer decides.
void keep_directions_after_handover(const pb::Manifest& manifest, std::vector<pb::MediaHop>& hops) {
  const Timestamp answer_time = get_enclosing_range(get_talk_times(manifest)).start;
  std::ranges::stable_sort(hops, {}, [](const pb::MediaHop& hop) { return hop.range().start(); });
  std::map<std::string_view, bool> sends_caller_audio;
  for (pb::MediaHop& hop : hops) {
    if (hop.direction().empty() || hop.range().end() < answer_time) continue;
    bool is_from_caller = hop.direction() == kCallerToCallee;
    if (const auto source = sends_caller_audio.find(hop.source()); source != sends_caller_audio.end()) {
      is_from_caller = source->second;
    } else if (sends_caller_audio.contains(hop.destination())) {
      is_from_caller = !sends_caller_audio[hop.destination()];
    }
    hop.set_direction(is_from_caller ? kCallerToCallee : kCalleeToCaller);
    sends_caller_audio.try_emplace(hop.source(), is_from_caller);
    sends_caller_audio.try_emplace(hop.destination(), !is_from_caller);
  }
}

// Relays keep the SSRC, so hops with one SSRC have one direction, unless both parties use it.
void infer_directions(std::vector<pb::MediaHop>& hops) {
  std::map<uint32_t, std::string> directions;
  for (const pb::MediaHop& hop : hops) {
    if (hop.direction().empty()) continue;
    std::string& direction = directions.try_emplace(hop.ssrc(), hop.direction()).first->second;
    if (direction != hop.direction()) direction.clear();
  }
  for (pb::MediaHop& hop : hops) {
    if (hop.direction().empty()) hop.set_direction(directions[hop.ssrc()]);
  }
}

// A stream from a port that is in no SDP has no codec of its own.
void infer_codecs(std::vector<pb::MediaHop>& hops) {
  for (pb::MediaHop& hop : hops) {
    for (const pb::MediaHop& other : hops) {
      if (!hop.codec().empty()) break;
      if (other.ssrc() != hop.ssrc() || other.codec().empty()) continue;
      hop.set_codec(other.codec());
      hop.set_media_type(other.media_type());
      hop.set_is_encrypted(other.is_encrypted());
    }
  }
}

// RTCP that a relay forwards describes another hop, and an early report precedes the first packet.
bool is_receiver_rtcp(const pb::Record& record, const pb::MediaHop& hop, bool is_destination_a_sender) {
  constexpr Duration kMinReceptionDuration = 2 * kSecond;
  const pb::StreamRecord& stream = record.stream();
  if (stream.range().start() >= hop.range().end() ||
      stream.range().end() < hop.range().start() + kMinReceptionDuration)
    return false;
  if (hop.has_received())
    return record.node() == hop.received().node() && stream.forwarded_packet_count() == 0;
  return !is_destination_a_sender ||
         decode_endpoint(stream.source()).address == decode_endpoint(hop.destination()).address;
}

// A hop's receiver sends RTCP to the hop's source port or the next one.
void add_receiver_rtcp(const pb::Manifest& manifest, std::vector<pb::MediaHop>& hops) {
  std::multimap<Endpoint, const pb::Record*> reports;
  std::set<std::string_view> senders;
  for (const pb::Record& record : manifest.streams()) {
    senders.insert(record.stream().source());
    if (record.stream().has_rtcp()) reports.emplace(decode_endpoint(record.stream().destination()), &record);
  }
  for (const pb::Record& record : manifest.events()) senders.insert(record.event().source());
  for (pb::MediaHop& hop : hops) {
    const Endpoint source = decode_endpoint(hop.source());
    const pb::Record* receiver_report = nullptr;
    for (auto report = reports.lower_bound(source); report != reports.end(); ++report) {
      const auto& [destination, record] = *report;
      if (destination.address != source.address || destination.port > source.port + 1) break;
      if (is_receiver_rtcp(*record, hop, senders.contains(hop.destination())) &&
          record->stream().rtcp().report_count() > hop.receiver_rtcp().report_count()) {
        *hop.mutable_receiver_rtcp() = record->stream().rtcp();
        *hop.mutable_receiver_rtcp_range() = record->stream().range();
        receiver_report = record;
      }
    }
    // A relay that passes the stream on can pass its receiver's reports back.
    const bool is_passed_on = std::ranges::any_of(hops, [&](const pb::MediaHop& other) {
      return other.ssrc() == hop.ssrc() && get_address(other.source()) == get_address(hop.destination());
    });
    if (receiver_report && !is_passed_on && hop.media_type().empty())
      add_reported_loss(manifest, *receiver_report, hop);
  }
}

// Returns how many nodes `hop`'s stream has passed through. Start times are too close to show that.
size_t count_upstream_hops(
    const pb::MediaHop* hop,
    const std::map<std::tuple<std::string, uint32_t, std::string>, const pb::MediaHop*>& arrivals) {
  constexpr size_t kMaxDepth = 16;
  size_t depth = 0;
  while (hop->has_sent() && depth < kMaxDepth) {
    const auto upstream = arrivals.find({hop->direction(), hop->ssrc(), hop->sent().node()});
    if (upstream == arrivals.end()) break;
    hop = upstream->second;
    ++depth;
  }
  return depth;
}

std::vector<pb::MediaHop> sort_hops(const std::vector<pb::MediaHop>& hops) {
  std::map<std::tuple<std::string, uint32_t, std::string>, const pb::MediaHop*> arrivals;
  std::map<uint32_t, Timestamp> ssrc_starts;
  for (const pb::MediaHop& hop : hops) {
    if (hop.has_received()) arrivals[{hop.direction(), hop.ssrc(), hop.received().node()}] = &hop;
    Timestamp& start = ssrc_starts.try_emplace(hop.ssrc(), kMaxTimestamp).first->second;
    start = std::min(start, hop.range().start());
  }
  std::multimap<std::tuple<bool, bool, Timestamp, size_t, Timestamp>, const pb::MediaHop*> order;
  for (const pb::MediaHop& hop : hops) {
    order.insert({{hop.direction().empty(), hop.direction() == kCalleeToCaller, ssrc_starts[hop.ssrc()],
                   count_upstream_hops(&hop, arrivals), hop.range().start()},
                  &hop});
  }
  std::vector<pb::MediaHop> sorted;
  for (const auto& [key, hop] : order) sorted.push_back(*hop);
  return sorted;
}

// A switch floods frames for an unknown MAC address to all its ports. True if `record` is of such frames: its
// node is no end of the stream, a node that is one saw it, and unlike a tap the node sees no stream from the
// receiver, or only a part of this one.
bool is_flooded(const pb::Manifest& manifest, const pb::Record& record) {
  const pb::StreamRecord& stream = record.stream();
  if (!stream.is_passing()) return false;
  bool is_seen_at_end = false, sees_receiver = false;
  uint64_t own_count = 0, end_count = 0;
  for (const pb::Record& other_record : manifest.streams()) {
    const pb::StreamRecord& other = other_record.stream();
    const bool is_same_hop = other.protocol() == "rtp" && other.ssrc() == stream.ssrc() &&
                             other.destination() == stream.destination();
    if (other_record.node() == record.node()) {
      // A host that forwards the stream, as for a container, is on its path.
      if (!other.is_passing() && other.ssrc() == stream.ssrc()) return false;
      sees_receiver |= get_address(other.source()) == get_address(stream.destination());
      if (is_same_hop) own_count += other.packet_count();
    } else if (is_same_hop && !other.is_passing()) {
      if (!is_egress(other)) return true;
      is_seen_at_end = true;
      end_count += other.packet_count();
    }
  }
  return is_seen_at_end && (!sees_receiver || 2 * own_count < end_count);
}

// Bounds the time of the analysis, which compares hops pairwise.
void keep_largest_hops(std::vector<pb::MediaHop>& hops) {
  constexpr size_t kMaxHopCount = 256;
  if (hops.size() <= kMaxHopCount) return;
  std::ranges::stable_sort(hops, std::greater(), [](const pb::MediaHop& hop) {
    return std::max(hop.sent().packet_count(), hop.received().packet_count());
  });
  hops.resize(kMaxHopCount);
}

}  // namespace

std::vector<pb::MediaHop> build_media_path(const pb::Manifest& manifest) {
  std::map<std::tuple<std::string_view, std::string_view, uint32_t>, StreamRecords> groups;
  for (const pb::Record& record : manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (stream.protocol() != "rtp" || stream.packet_count() == 0 || is_flooded(manifest, record)) continue;
    groups[{stream.source(), stream.destination(), stream.ssrc()}].push_back(&record);
  }
  std::vector<pb::MediaHop> hops;
  const LegGraph graph(manifest);
  NodeGroups node_groups;
  for (const auto& [key, records] : groups) add_handovers(records, node_groups);
  for (const auto& [key, records] : groups) hops.push_back(make_hop(manifest, graph, records, node_groups));
  keep_largest_hops(hops);
  mark_tapped_hops(hops);
  join_translated_hops(hops);
  if (!node_groups.empty()) keep_directions_after_handover(manifest, hops);
  infer_directions(hops);
  infer_codecs(hops);
  hops = sort_hops(hops);
  for (pb::MediaHop& hop : hops) {
    if (!hop.is_encrypted()) hop.clear_has_srtp_keys();
    limit_transcoded_loss(hops, hop);
    limit_received_loss(manifest, hops, hop);
    if (hop.has_sent()) limit_window_loss(*hop.mutable_sent());
    if (hop.has_received()) limit_window_loss(*hop.mutable_received());
  }
  add_receiver_rtcp(manifest, hops);
  return hops;
}

std::vector<pb::MediaHop> build_fax_path(const pb::Manifest& manifest) {
  std::map<std::pair<std::string_view, std::string_view>, StreamRecords> groups;
  for (const pb::Record& record : manifest.streams()) {
    if (is_fax_stream(record.stream()))
      groups[{record.stream().source(), record.stream().destination()}].push_back(&record);
  }
  std::vector<pb::MediaHop> hops;
  const LegGraph graph(manifest);
  for (const auto& [key, records] : groups) {
    pb::MediaHop& hop = hops.emplace_back(make_hop(manifest, graph, records, {}));
    hop.set_codec("T.38");
    hop.set_media_type("image");
    hop.clear_is_encrypted();
    hop.clear_has_srtp_keys();
  }
  keep_largest_hops(hops);
  mark_tapped_hops(hops);
  return sort_hops(hops);
}

RangeSet fill_pauses(RangeSet times, Duration max_duration) {
  const RangeSet pauses = times.get_complement(get_enclosing_range(times));
  for (const TimeRange& pause : pauses.get_ranges()) {
    if (pause.end - pause.start <= max_duration) times.add_range(pause);
  }
  return times;
}

RangeSet get_active_times(const pb::HopObservation& observation) {
  RangeSet times;
  for (const pb::TimeRange& range : observation.ranges()) times.add_range(from_proto(range));
  // Consecutive ranges of a running stream are a packet time apart.
  constexpr Duration kMaxPacketInterval = 200 * kMillisecond;
  return fill_pauses(std::move(times), kMaxPacketInterval);
}

RangeSet get_active_times(const pb::MediaHop& hop) {
  RangeSet times = get_active_times(hop.sent());
  times.add_ranges(get_active_times(hop.received()));
  return times;
}

bool is_input_of(const pb::MediaHop& input, const pb::MediaHop& output) {
  if (!output.has_sent() || input.received().node() != output.sent().node() ||
      input.direction() != output.direction() || input.media_type() != output.media_type() ||
      &input == &output)
    return false;
  const bool is_converted = input.codec() != output.codec() || input.is_encrypted() != output.is_encrypted();
  if (input.ssrc() != output.ssrc() && !is_converted && output.sent().forwarded_packet_count() == 0)
    return false;
  TimeRange range = get_enclosing_range(get_active_times(input.received()));
  if (is_converted) range.end += kMaxPathDelay;
  return range.contains(get_enclosing_range(get_active_times(output.sent())).start);
}

std::vector<std::string> list_unplayable_codecs(const pb::MediaHop& hop) {
  std::vector<std::string> names;
  for (const std::string& codec : list_codecs(hop)) {
    if (is_playable_codec(hop, codec) || is_event_codec(codec) || PayloadFormat{codec}.is_comfort_noise())
      continue;
    names.push_back((hop.is_encrypted() && !hop.has_srtp_keys() ? "encrypted " : "") +
                    (codec.empty() ? "audio of an unknown codec" : codec));
  }
  return names;
}

std::string get_playable_codec(const pb::MediaHop& hop) {
  for (const std::string& codec : list_codecs(hop)) {
    if (is_playable_codec(hop, codec)) return codec;
  }
  return "";
}

bool is_playable(const pb::MediaHop& hop) { return !get_playable_codec(hop).empty(); }

double get_loss_ratio(const pb::HopObservation& observation) {
  const auto lost_count = static_cast<double>(observation.network_lost_count());
  return lost_count == 0 ? 0 : lost_count / (lost_count + static_cast<double>(observation.packet_count()));
}

}  // namespace callcap

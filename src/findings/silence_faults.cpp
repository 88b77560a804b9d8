// Faults that show only as missing audio: a party sends none, or reports that it receives none.

#include <fmt/format.h>

#include <numeric>
#include <set>

#include "base/observation.h"
#include "findings/faults.h"
#include "findings/leg_roles.h"
#include "records/conversions.h"
#include "records/gap_reason.h"

namespace callcap::faults {
namespace {

// Silence suppression can leave a party without packets for this long from the answer.
constexpr Duration kMinSilentCallDuration = 2 * kSecond;
// The same for a party that sent audio before the answer or a hold.
constexpr Duration kMinSilentResumeDuration = 10 * kSecond;
// Nobody talks for this long without a pause, so a longer run of packets rules out silence suppression.
constexpr Duration kMaxTalkspurtDuration = 10 * kSecond;
// RFC 3550 randomizes an RTCP interval to at most 1.5 times its mean.
constexpr int kRtcpTimeoutFactor = 2;
constexpr Duration kSignalingTolerance = 500 * kMillisecond;

const char* get_opposite(std::string_view direction) {
  return direction == kCallerToCallee ? kCalleeToCaller : kCallerToCallee;
}

TimeRange get_second_half(TimeRange range) {
  return {std::midpoint(range.start, range.end), range.end - kSignalingTolerance};
}

// `stream` is not RTP. Fax takes the place of audio at any rate. Keepalives and control protocols do not.
bool may_replace_audio(const pb::StreamRecord& stream) {
  constexpr Duration kMaxMeanPacketInterval = 200 * kMillisecond;
  const Duration duration = stream.range().end() - stream.range().start();
  return stream.media_type() == "image" ||
         (stream.media_type().empty() &&
          duration < static_cast<int64_t>(stream.packet_count()) * kMaxMeanPacketInterval);
}

// Also includes the streams of all forks and unknown parties, and media that is not RTP, which could be this
// party's.
std::vector<TimeRange> list_media_ranges(const CallMedia& call, std::string_view direction) {
  constexpr uint64_t kMaxKeepAliveCount = 20;
  std::vector<TimeRange> ranges;
  for (const pb::MediaHop& hop : call.manifest.media_path()) {
    if (is_conversation_audio(hop) && !is_event_codec(hop.codec()) &&
        (hop.direction() == direction || hop.direction().empty())) {
      const RangeSet times = call.get_held_times(hop).get_complement(from_proto(hop.range()));
      ranges.insert(ranges.end(), times.get_ranges().begin(), times.get_ranges().end());
    }
  }
  for (const pb::Record& record : call.manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if ((stream.protocol() == "udp" || stream.protocol() == "tcp") &&
        stream.packet_count() > kMaxKeepAliveCount && (call.hops.empty() || may_replace_audio(stream)))
      ranges.push_back(from_proto(stream.range()));
  }
  return ranges;
}

bool may_send_media(const CallMedia& call, std::string_view direction, TimeRange period) {
  return std::ranges::any_of(list_media_ranges(call, direction), [&](const TimeRange& range) {
    return range.start < period.end && (range.start >= period.start - kSignalingTolerance ||
                                        range.end >= period.start + kSignalingTolerance);
  });
}

// Returns the nodes that are on the media path throughout the talk time, and have no gap in it.
std::vector<std::string> list_complete_nodes(const CallMedia& call) {
  const TimeRange range = get_enclosing_range(call.talk_times);
  const Timestamp middle = std::midpoint(range.start, range.end);
  const auto is_complete = [&](const std::string& node) {
    const auto has_media = [&](TimeRange part) {
      return std::ranges::any_of(call.manifest.streams(), [&](const pb::Record& record) {
        return record.node() == node && from_proto(record.stream().range()).overlaps(part);
      });
    };
    return has_media({range.start, middle}) && has_media({std::midpoint(middle, range.end), range.end}) &&
           get_gap_times(call.manifest, node).get_intersection(range).is_empty();
  };
  std::vector<std::string> nodes;
  for (const pb::ManifestLeg& leg : call.manifest.legs())
    std::ranges::copy_if(leg.state().media_nodes(), std::back_inserter(nodes), is_complete);
  return nodes;
}

// Returns the part of `range` in which every node captured. Withheld packets can be a party's even if their
// gaps are short, so they leave none of it.
RangeSet get_observed_times(const CallMedia& call, TimeRange range) {
  RangeSet times(range);
  std::set<std::string_view> storing_nodes;
  for (const pb::Record& record : call.manifest.fragments()) storing_nodes.insert(record.node());
  // A gap can be on every sniffer, but only those that stored packets have unreported times.
  std::set<std::string_view> unchecked_nodes = storing_nodes;
  for (const pb::ManifestGap& gap : call.manifest.gaps()) {
    if (gap.excludes_audio()) continue;
    const TimeRange gap_range = from_proto(gap.range());
    if (has_reason(gap, GapReason::kAmbiguous) && gap_range.overlaps({range.start + kSecond, range.end}))
      return {};
    times.remove_range(gap_range);
    if (unchecked_nodes.erase(gap.node()) != 0)
      times.remove_ranges(get_unreported_times(call.manifest, gap.node()));
  }
  for (const std::string_view node : storing_nodes)
    times.remove_ranges(get_uncounted_times(call.manifest, node));
  return times;
}

// `last_hop` ends in a relay that exchanges no RTP with the silent party. DTLS, STUN or RTCP can show that
// party's address, whose lowest port is the one for RTP.
void locate_party_behind_relay(const CallMedia& call, const pb::MediaHop& last_hop, pb::Finding& finding) {
  std::set<std::pair<Endpoint, Endpoint>> flows;
  for (const pb::Record& record : call.manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    Endpoint remote = decode_endpoint(stream.source());
    Endpoint local = decode_endpoint(stream.destination());
    if (stream.direction() == static_cast<uint32_t>(Direction::kEgress)) std::swap(remote, local);
    if (includes_node(finding.node(), record.node()) && stream.protocol() != "rtp" &&
        stream.media_type().empty() && stream.range().end() > finding.range().start() &&
        remote.address != get_address(last_hop.source()) &&
        local.port / 2 != decode_endpoint(last_hop.destination()).port / 2)
      flows.emplace(remote, local);
  }
  finding.set_source(flows.empty() ? "" : encode_endpoint(flows.begin()->first));
  finding.set_destination(flows.empty() ? "" : encode_endpoint(flows.begin()->second));
}

// The missing audio should have entered where the other party's audio leaves.
void locate_silent_party(const CallMedia& call, pb::Finding& finding) {
  const pb::MediaHop* last_hop = nullptr;
  for (const pb::MediaHop* hop : call.hops) {
    if (hop->direction() == finding.direction()) continue;
    const RangeSet times = call.get_held_times(*hop).get_complement(from_proto(hop->range()));
    if (!times.get_intersection({finding.range().start() + kSignalingTolerance, finding.range().end()})
             .is_empty())
      last_hop = hop;
  }
  const char* speaker = get_speaker_name(finding.direction());
  if (!last_hop) {
    finding.set_message(fmt::format("no RTP from the {} arrives at {}", speaker, finding.node()));
    return;
  }
  finding.set_node(last_hop->has_received() ? last_hop->received().node() : last_hop->sent().node());
  finding.set_source(last_hop->destination());
  finding.set_destination(last_hop->source());
  if (last_hop->has_received() && !last_hop->received().is_tapped()) {
    if (!call.has_relay_session(finding.node())) {
      finding.set_message(fmt::format(
          "{} ({}) sends no RTP to {}", finding.node(), describe_endpoint(finding.source()),
          last_hop->has_sent() ? last_hop->sent().node() : describe_endpoint(finding.destination())));
      return;
    }
    locate_party_behind_relay(call, *last_hop, finding);
  }
  finding.set_message(
      fmt::format("{} sees no RTP from the {}'s side{}", finding.node(), speaker,
                  finding.source().empty() ? "" : " (" + describe_endpoint(finding.source()) + ")"));
}

// Returns an empty name if the call's media bypasses all nodes.
std::string find_media_node(const pb::Manifest& manifest) {
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!leg.state().media_nodes().empty()) return leg.state().media_nodes(0);
  }
  // A tap owns no address, but RTCP or STUN shows that it is on the media path.
  for (const pb::Record& record : manifest.streams()) {
    if (record.stream().direction() == 0 && manifest.media_path().empty()) return record.node();
  }
  return "";
}

// True if the parties of `period` are connected by a leg that joined in mid-call and has no media node.
bool may_bypass_nodes(const CallMedia& call, TimeRange period) {
  const Timestamp middle = std::midpoint(period.start, period.end);
  const TimeRange join_range = {get_enclosing_range(call.talk_times).start + kSignalingTolerance, middle};
  return std::ranges::any_of(call.manifest.legs(), [&](const pb::ManifestLeg& leg) {
    const pb::LegRecord& state = leg.state();
    return (state.media_nodes().empty() || state.has_direct_media()) &&
           join_range.contains(state.answered_at()) && get_conversation_end(state, kMaxTimestamp) > middle &&
           !is_recording_leg(call.manifest, leg);
  });
}

// Finds whole talk periods without RTP. Gaps count only if `complete_node` is empty.
std::optional<Fault> find_silent_periods(const CallMedia& call, const char* direction,
                                         const std::string& complete_node) {
  const std::string media_node = complete_node.empty() ? find_media_node(call.manifest) : complete_node;
  RangeSet silence;
  bool may_have_sent = may_send_media(call, direction, {0, get_enclosing_range(call.talk_times).start});
  for (const TimeRange& period : call.talk_times.get_ranges()) {
    const RangeSet observed_times =
        complete_node.empty() ? get_observed_times(call, period) : RangeSet(period);
    const bool is_sending = may_send_media(call, direction, period);
    may_have_sent |= is_sending || !observed_times.contains_range(period);
    if (!is_sending && ((!media_node.empty() && !may_bypass_nodes(call, period)) ||
                        may_send_media(call, get_opposite(direction), get_second_half(period))))
      silence.add_ranges(observed_times);
  }
  const Duration duration = get_total_duration(silence);
  if (duration < (may_have_sent ? kMinSilentResumeDuration : kMinSilentCallDuration)) return std::nullopt;
  pb::Finding finding;
  finding.set_node(media_node);
  finding.set_direction(direction);
  *finding.mutable_range() = to_proto(get_enclosing_range(silence));
  finding.set_evidence(
      fmt::format("0 packets in {} without hold or capture gap", describe_duration(duration)));
  locate_silent_party(call, finding);
  if (finding.node().empty()) return std::nullopt;  // No node is known to be on the media path.
  return Fault{finding, duration};
}

std::optional<Fault> find_silent_party(const CallMedia& call, const char* direction) {
  std::optional<Fault> fault = find_silent_periods(call, direction, "");
  if (fault || call.manifest.gaps().empty()) return fault;
  // The gaps of other nodes cannot hide audio from the node at which it should enter.
  for (const std::string& node : list_complete_nodes(call)) {
    fault = find_silent_periods(call, direction, node);
    if (fault && includes_node(fault->finding.node(), node)) return fault;
  }
  return std::nullopt;
}

// The RTCP from one end of a hop to the other, over all its SSRCs and capture points.
struct HopRtcp {
  TimeRange range;
  Duration interval = 5 * kSecond;  // The mean time between packets, and at least that of RFC 3550.
  pb::RtcpSummary latest;           // The largest times and counts of reports.
};

HopRtcp summarize_rtcp(const CallMedia& call, const std::string& sender, const std::string& receiver) {
  HopRtcp result;
  pb::RtcpSummary& latest = result.latest;
  for (const pb::Record& record : call.manifest.streams()) {
    const pb::StreamRecord& stream = record.stream();
    if (!is_rtcp_between(stream, sender, receiver)) continue;
    const TimeRange range = from_proto(stream.range());
    result.range = enclose_ranges(result.range, range);
    if (stream.packet_count() > 1)
      result.interval =
          std::max<Duration>(result.interval, (range.end - range.start) / (stream.packet_count() - 1));
    latest.set_report_count(std::max(latest.report_count(), stream.rtcp().report_count()));
    latest.set_sending_time(std::max(latest.sending_time(), stream.rtcp().sending_time()));
    latest.set_reception_time(std::max(latest.reception_time(), stream.rtcp().reception_time()));
    // A stream can continue through several calls, and only `report_count` is limited to this one.
    latest.set_stalled_report_count(
        std::max(latest.stalled_report_count(),
                 std::min(stream.rtcp().stalled_report_count(), stream.rtcp().report_count())));
  }
  return result;
}

bool has_silence_suppression(const CallMedia& call, const pb::MediaHop& hop) {
  const Duration pause_duration =
      get_total_duration(call.talk_times.get_intersection(from_proto(hop.range())) - get_active_times(hop) -
                         get_gap_times(call.manifest, get_first_observation(hop).node()));
  const auto lost_count = static_cast<int64_t>(get_first_observation(hop).network_lost_count());
  return hop.suppresses_silence() || pause_duration - 2 * lost_count * kUsualPacketTime > kSecond;
}

bool ends_in_talkspurt(const CallMedia& call, const pb::MediaHop& hop) {
  const auto has_earlier_comfort_noise = [&](const pb::Record& last) {
    return std::ranges::any_of(call.manifest.streams(), [&](const pb::Record& record) {
      return record.stream().ssrc() == hop.ssrc() && record.stream().ends_in_talkspurt() &&
             is_handover(record, last);
    });
  };
  return std::ranges::any_of(call.manifest.streams(), [&](const pb::Record& record) {
    const pb::StreamRecord& stream = record.stream();
    // A lossy stream may have lost its last comfort noise.
    return stream.ssrc() == hop.ssrc() && stream.range().end() == hop.range().end() &&
           stream.lost_packet_count() == 0 &&
           (stream.ends_in_talkspurt() ||
            (!stream.suppresses_silence() && has_earlier_comfort_noise(record)));
  });
}

// `hop` is the stream that adjoins `silence`. Returns why its sender cannot merely have had nothing to say,
// or an empty string.
std::string rule_out_silence_suppression(const CallMedia& call, const pb::MediaHop& hop, TimeRange silence) {
  if (!hop.has_suppresses_silence()) return "";
  const HopRtcp rtcp = summarize_rtcp(call, hop.source(), hop.destination());
  if (rtcp.latest.sending_time() > hop.range().end() && silence.contains(rtcp.latest.sending_time()))
    return "the sender's RTCP states that it still sends";
  if (has_silence_suppression(call, hop)) {
    if (hop.range().start() < silence.start && ends_in_talkspurt(call, hop))
      return "no comfort noise precedes it, unlike the stream's pauses";
    const bool has_stopped =
        !rtcp.range.is_empty() && silence.end - rtcp.range.end > kRtcpTimeoutFactor * rtcp.interval;
    return has_stopped ? "the sender's RTCP stops too" : "";
  }
  const bool has_rtcp =
      rtcp.range.overlaps({silence.start + kSignalingTolerance, silence.end - kSignalingTolerance});
  // A voicemail server has nothing to send while it records, and its readable reports count no further
  // packet.
  const bool is_idle = rtcp.latest.report_count() != 0 && hop.range().start() < silence.start && has_rtcp &&
                       silence.end - rtcp.range.end <= kRtcpTimeoutFactor * rtcp.interval;
  if (!is_idle && get_total_duration(get_active_times(hop)) >= kMaxTalkspurtDuration)
    return "the stream has no other pause";
  const bool is_rtcp_due = silence.end - silence.start > rtcp.interval * 3 / 2;
  return has_rtcp || !is_rtcp_due || hop.range().start() >= silence.end
             ? ""
             : "there is no comfort noise, earlier pause or RTCP";
}

// True if the sender of `hop` can have chosen to send nothing in `silence`, as voicemail does after its
// greeting, and no RTCP shows whether it has.
bool may_be_recording(const CallMedia& call, const pb::MediaHop& hop, TimeRange silence) {
  const HopRtcp rtcp = summarize_rtcp(call, hop.source(), hop.destination());
  const bool has_unreadable_reports =
      rtcp.latest.report_count() == 0 && silence.end - rtcp.range.end <= kRtcpTimeoutFactor * rtcp.interval;
  return hop.range().start() < silence.start && !has_silence_suppression(call, hop) &&
         (rtcp.range.is_empty() || has_unreadable_reports) &&
         may_send_media(call, get_opposite(hop.direction()), get_second_half(silence));
}

// If both directions stop, a new offer may have moved the media to addresses that no node sees.
bool may_have_moved(const CallMedia& call, const char* direction, TimeRange silence) {
  if (may_send_media(call, get_opposite(direction), get_second_half(silence))) return false;
  Timestamp last_sdp_time = 0;
  for (const pb::ManifestLeg& leg : call.manifest.legs()) {
    if (leg.state().is_start_missed()) return true;
    last_sdp_time = std::max(last_sdp_time, leg.state().last_sdp_time());
  }
  return last_sdp_time == 0 || last_sdp_time > silence.start - kSecond;
}

// Returns the first hop of the stream that ends last before `silence` or starts first after it, or null.
const pb::MediaHop* find_adjacent_hop(const CallMedia& call, std::string_view direction, TimeRange silence) {
  const auto get_distance = [&](const pb::MediaHop& hop) {
    return std::max(silence.start - hop.range().end(), hop.range().start() - silence.end);
  };
  const pb::MediaHop* adjacent = nullptr;
  for (const pb::MediaHop* hop : call.hops) {
    if (hop->direction() != direction || get_distance(*hop) >= kMaxPathDelay) continue;
    if (!adjacent || (hop->sent().node() == adjacent->sent().node() &&
                      hop->received().node() == adjacent->received().node() &&
                      get_distance(*hop) < get_distance(*adjacent)))
      adjacent = hop;
  }
  return adjacent;
}

// Returns the times at which an answered party has nobody to talk to, because its B2BUA still calls the
// other.
RangeSet find_ringing_times(const pb::Manifest& manifest) {
  RangeSet times;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    const pb::LegRecord& state = leg.state();
    if (state.final_status() != 0)
      times.add_range({state.start(), state.answered_at() != 0 ? state.answered_at() : state.end()});
  }
  return times & find_unbridged_times(manifest);
}

// Finds a time within a talk period at which a party has stopped sending, or has not started.
std::optional<Fault> find_stopped_party(const CallMedia& call, const char* direction) {
  // A party stops before its BYE, which may need several retransmissions.
  constexpr Duration kMinStopDuration = 4 * kSecond;
  RangeSet silences = call.talk_times - find_ringing_times(call.manifest);
  for (const TimeRange& range : list_media_ranges(call, direction)) silences.remove_range(range);
  for (const TimeRange& silence : silences.get_ranges()) {
    const Duration duration = get_total_duration(get_observed_times(call, silence));
    if (duration < kMinStopDuration || !call.is_broken(duration)) continue;
    const pb::MediaHop* hop = find_adjacent_hop(call, direction, silence);
    if (!hop || may_have_moved(call, direction, silence)) continue;
    const std::string reason = rule_out_silence_suppression(call, *hop, silence);
    if (reason.empty()) continue;
    const std::string& node = get_first_observation(*hop).node();
    pb::Finding finding = make_hop_finding("", *hop, node, silence);
    finding.set_message(fmt::format("RTP from {} {} {} {}", describe_endpoint(finding.source()),
                                    hop->range().start() < silence.start ? "stops" : "is late in",
                                    hop->has_sent() ? "leaving" : "reaching", node));
    finding.set_evidence(
        fmt::format("0 packets in {} without hold or capture gap; {}", describe_duration(duration), reason));
    if (may_be_recording(call, *hop, silence)) {
      finding.set_is_uncertain(true);
      finding.set_message(finding.message() + ", which is no fault if its sender is voicemail that records");
    }
    return Fault{finding, duration};
  }
  return std::nullopt;
}

// Returns the time of the first RTCP from the receiver of `hop` on `node`, or kMaxTimestamp.
Timestamp find_first_report_time(const CallMedia& call, const pb::MediaHop& hop, const std::string& node) {
  Timestamp time = kMaxTimestamp;
  for (const pb::Record& record : call.manifest.streams()) {
    if (includes_node(node, record.node()) &&
        is_rtcp_between(record.stream(), hop.destination(), hop.source()))
      time = std::min(time, record.stream().range().start());
  }
  return time;
}

// SRTCP is unreadable, but a relay that passes it on in plaintext shows the reports on its input's ports.
// A relay's own reports have other times than the receiver's, except for the BYE at the end of the call.
HopRtcp summarize_receiver_rtcp(const CallMedia& call, const pb::MediaHop& hop) {
  constexpr Duration kMaxForwardingDelay = 20 * kMillisecond;
  for (const pb::MediaHop* input : call.hops) {
    if (!hop.is_encrypted() || input->is_encrypted() || input->ssrc() != hop.ssrc() ||
        !is_input_of(*input, hop))
      continue;
    const Timestamp report_time = find_first_report_time(call, hop, hop.sent().node());
    const Timestamp copy_time = find_first_report_time(call, *input, hop.sent().node());
    if (copy_time != kMaxTimestamp && report_time <= copy_time &&
        copy_time - report_time < kMaxForwardingDelay)
      return summarize_rtcp(call, input->destination(), input->source());
  }
  return summarize_rtcp(call, hop.destination(), hop.source());
}

// Finds audio that passes the last node, while its receiver's RTCP reports no new packet.
std::optional<Fault> find_unreceived_audio(const CallMedia& call, const char* direction) {
  for (auto position = call.hops.rbegin(); position != call.hops.rend(); ++position) {
    const pb::MediaHop& hop = **position;
    const bool is_forwarded =
        hop.has_received() && std::ranges::any_of(call.hops, [&](const pb::MediaHop* other) {
          return other->direction() == direction && other->sent().node() == hop.received().node();
        });
    if (hop.direction() != direction || is_forwarded) continue;
    const HopRtcp rtcp = summarize_receiver_rtcp(call, hop);
    const Timestamp reception_time = rtcp.latest.reception_time();
    if (rtcp.latest.stalled_report_count() < 2 || (reception_time != 0 && has_silence_suppression(call, hop)))
      continue;
    const RangeSet times = (get_active_times(hop) & call.get_hop_talk_times(hop))
                               .get_intersection({reception_time, rtcp.range.end});
    if (!call.is_broken(get_total_duration(times))) continue;
    const std::string& node = (hop.has_received() ? hop.received() : hop.sent()).node();
    pb::Finding finding = make_hop_finding("", hop, node, get_enclosing_range(times));
    const std::string destination = describe_endpoint(hop.destination());
    finding.set_message(
        hop.has_received() && !hop.received().is_tapped()
            ? fmt::format("the audio reaches {} at {}, but the RTCP from there reports that none arrives",
                          node, destination)
            : fmt::format("the audio passes {} on its way to {}, whose RTCP reports that none arrives", node,
                          destination));
    finding.set_evidence(fmt::format("{} consecutive reports without a new packet, in a stream of {} packets",
                                     rtcp.latest.stalled_report_count(),
                                     get_first_observation(hop).packet_count()));
    return Fault{finding, get_total_duration(times)};
  }
  return std::nullopt;
}

}  // namespace

std::optional<Fault> find_missing_sender(const CallMedia& call, const char* direction) {
  const std::optional<Fault> fault = find_silent_party(call, direction);
  return fault ? fault : find_stopped_party(call, direction);
}

std::optional<Fault> find_silence_fault(const CallMedia& call, const char* direction) {
  const std::optional<Fault> fault = find_missing_sender(call, direction);
  return fault ? fault : find_unreceived_audio(call, direction);
}

}  // namespace callcap::faults

// Faults in which packets that one capture point saw are missing at the next one.

#include <fmt/format.h>

#include <optional>

#include "base/address.h"
#include "findings/bursts.h"
#include "findings/leg_roles.h"
#include "findings/outages.h"
#include "findings/reported_loss.h"
#include "findings/stream_quality.h"
#include "records/conversions.h"
#include "records/quality_windows.h"

namespace callcap::faults {
namespace {

constexpr double kMinReportedLossRatio = 0.02;
constexpr int64_t kMinReportedLostCount = 5;
constexpr int64_t kMinSparseLostCount = 2;
// A pause of about 2 s can be listed in the records of only one capture point.
constexpr Duration kMaxUncertainPause = 3 * kSecond;

// `output` leaves the node that receives `hop`, and most of it can be that node's own audio, as after a
// queue. Returns the times at which it carries another party's audio instead.
RangeSet find_bridged_times(const CallMedia& call, const pb::MediaHop& hop, const pb::MediaHop& output) {
  RangeSet times;
  for (const pb::MediaHop* input : call.hops) {
    const pb::HopObservation& received = input->received();
    if (received.node() != output.sent().node() || input->direction() != output.direction() ||
        input->destination() == hop.destination())
      continue;
    const bool is_copied =
        2 * std::min(received.forwarded_packet_count(), output.sent().forwarded_packet_count()) >
        received.packet_count();
    // A transcoder makes no copies. A party that never gets a packet gets no prompt either.
    const bool is_converted =
        (input->codec() != output.codec() || input->is_encrypted() != output.is_encrypted()) &&
        call.manifest.legs_size() > 1 && std::ranges::none_of(call.hops, [&](const pb::MediaHop* other) {
          return is_reverse_hop(*other, *input);
        });
    if (is_copied || is_converted) times.add_ranges(get_active_times(received));
  }
  return fill_pauses(times, kMaxUncertainPause) & get_active_times(output.sent()) &
         call.get_hop_talk_times(output);
}

// True if the node that received `hop` should pass it on, unlike a gateway.
bool is_received_by_relay(const CallMedia& call, const pb::MediaHop& hop) {
  const std::string& node = hop.received().node();
  const RangeSet arrival_times = fill_pauses(call.collect_active_times([&](const pb::MediaHop& other) {
    return other.received().node() == node && other.direction() != hop.direction();
  }),
                                             kMaxUncertainPause);
  Duration relayed_duration = 0;
  Duration output_duration = 0;
  RangeSet output_times;
  bool receives_both_directions = false;
  for (const pb::MediaHop* other : call.hops) {
    if (other->sent().node() == node && is_reverse_hop(*other, hop)) {
      const RangeSet times = get_active_times(other->sent());
      output_duration += get_total_duration(times);
      output_times.add_ranges(times);
      if (!call.is_relayed(*other) &&
          call.is_sustained(get_total_duration(find_bridged_times(call, hop, *other))))
        return true;
      if (call.is_relayed(*other)) relayed_duration += get_total_duration(times & arrival_times);
    }
    if (other->received().node() != node) continue;
    // An echo has copies too, but they leave in the opposite direction.
    const auto continues_hop = [&](const pb::MediaHop* output) {
      return output->sent().node() == node && !is_reverse_hop(*output, *other) &&
             (output->direction().empty() || other->direction().empty() ||
              output->direction() == other->direction());
    };
    if (2 * other->received().forwarded_packet_count() > other->received().packet_count() &&
        std::ranges::any_of(call.hops, continues_hop))
      return true;
    receives_both_directions |=
        !other->direction().empty() && other->direction() != hop.direction() &&
        other->destination() != hop.destination() &&
        get_total_duration(get_active_times(*other) & call.talk_times) >= kMinSustainedDuration;
  }
  // A relay that plays an announcement can be the only other party.
  if (call.has_relay_session(node) &&
      get_total_duration(output_times & call.talk_times) < kMinSustainedDuration)
    return true;
  return 4 * relayed_duration > 3 * output_duration || (receives_both_directions && output_duration == 0);
}

// Returns the talk times at which `observation` of `hop` is active and the next capture point is not.
RangeSet find_missing_times(const CallMedia& call, const pb::MediaHop& hop,
                            const pb::HopObservation& observation, const RangeSet& downstream_times) {
  return (get_active_times(observation) & call.get_hop_talk_times(hop)) -
         fill_pauses(downstream_times, hop.suppresses_silence() ? kMaxUncertainPause : 0);
}

// A stream is active also while silence suppression pauses it, so the packet counts must confirm that about
// its share of packets went missing during `times`. Packets after the end of the call go missing
// legitimately.
bool is_confirmed_by_counts(const CallMedia& call, const pb::HopObservation& observation,
                            const RangeSet& times, uint64_t downstream_count) {
  constexpr double kMinShareOfMeanRate = 0.25;
  if (downstream_count + kMinReportedLostCount > observation.packet_count()) return false;
  if (get_total_duration((get_active_times(observation) & call.talk_times) - times) < kMinSustainedDuration)
    return true;
  const double share =
      static_cast<double>(get_total_duration(times)) / get_total_duration(get_active_times(observation));
  const Duration late_duration =
      get_enclosing_range(get_active_times(observation)).end - get_enclosing_range(call.talk_times).end;
  const int64_t missing_count = static_cast<int64_t>(observation.packet_count() - downstream_count) -
                                std::max<Duration>(0, late_duration) / kUsualPacketTime;
  return missing_count >=
         std::max<double>(kMinReportedLostCount, kMinShareOfMeanRate * share * observation.packet_count());
}

// True if the opposite direction passes through a relay at the destination of `hop`, and a tap sees both of
// that relay's sides while `hop` runs.
bool is_tapped_relay(const CallMedia& call, const pb::MediaHop& hop) {
  return std::ranges::any_of(call.hops, [&](const pb::MediaHop* output) {
    return output->source() == hop.destination() &&
           std::ranges::any_of(call.hops, [&](const pb::MediaHop* input) {
             return input->direction() == output->direction() && input->source() != output->source() &&
                    input->destination() != output->destination() &&
                    call.is_sustained(get_total_duration(get_active_times(*input) &
                                                         get_active_times(*output) & get_active_times(hop)));
           });
  });
}

bool joins_in_mid_call(const CallMedia& call, const pb::ManifestLeg& leg) {
  return leg.state().start() > call.manifest.legs(0).state().answered_at() &&
         !is_recording_leg(call.manifest, leg);
}

// Returns the times at which a B2BUA calls a further party, and may have disconnected the others for that.
RangeSet find_transfer_times(const CallMedia& call) {
  RangeSet times;
  for (const pb::ManifestLeg& leg : call.manifest.legs()) {
    const pb::LegRecord& state = leg.state();
    if (state.final_status() != 0 && joins_in_mid_call(call, leg))
      times.add_range({state.start(), state.answered_at() != 0 ? state.answered_at() : state.end()});
  }
  return times;
}

// Returns the times at which the B2BUA that receives `hop` plays its sender audio of its own, such as a
// ringback tone, and so is that party's endpoint.
RangeSet find_announcement_times(const CallMedia& call, const pb::MediaHop& hop) {
  // Without a transfer or a queue, such audio is itself a fault.
  if (std::ranges::none_of(call.manifest.legs(), std::bind_front(joins_in_mid_call, std::cref(call))))
    return {};
  const std::string& node = hop.received().node();
  const auto collect_output_times = [&](bool is_relayed) {
    return call.collect_active_times([&](const pb::MediaHop& other) {
      return other.sent().node() == node && is_reverse_hop(other, hop) &&
             call.is_relayed(other) == is_relayed && std::ranges::count(call.hops, &other) != 0;
    });
  };
  const RangeSet arrival_times = call.collect_active_times([&](const pb::MediaHop& other) {
    return other.received().node() == node && other.direction() != hop.direction();
  });
  // The announcement can have the SSRC of the relayed stream.
  const RangeSet relayed_times = collect_output_times(true);
  RangeSet times = collect_output_times(false) - relayed_times;
  for (const pb::MediaHop* output : call.hops) {
    if (output->sent().node() == node && is_reverse_hop(*output, hop))
      times.remove_ranges(find_bridged_times(call, hop, *output));
  }
  times.add_ranges(relayed_times - fill_pauses(arrival_times, kMaxUncertainPause));
  return times;
}

// True if, for most of `times`, the relay that receives `hop` has a party of this call to send it to.
bool has_listener(const CallMedia& call, const pb::MediaHop& hop, const RangeSet& times) {
  const RangeSet arrival_times = call.collect_active_times([&](const pb::MediaHop& other) {
    return other.received().node() == hop.received().node() && other.direction() != hop.direction();
  });
  const RangeSet relayed_times = call.collect_active_times(
      [&](const pb::MediaHop& other) { return is_reverse_hop(other, hop) && call.is_relayed(other); });
  return 2 * get_total_duration(times & arrival_times & relayed_times) > get_total_duration(times);
}

// A transcoder's packets are no copies, and it drops most comfort noise. The copies of a relay that stalled
// come too late to be recognized.
uint64_t count_forwarded_packets(const CallMedia& call, const pb::MediaHop& hop,
                                 const RangeSet& missing_times) {
  constexpr uint64_t kMaxComfortNoiseCount = 20;
  const TimeRange range = {hop.range().start(), get_enclosing_range(call.talk_times).end};
  uint64_t output_count = 0;
  uint64_t copy_count = 0;
  for (const pb::MediaHop* other : call.hops) {
    if (other->sent().node() != hop.received().node() || other->direction() != hop.direction() ||
        !from_proto(other->range()).overlaps(range))
      continue;
    copy_count += other->sent().forwarded_packet_count();
    const bool is_transcoded =
        other->codec() != hop.codec() && from_proto(other->range()).overlaps(from_proto(hop.range()));
    if (is_transcoded || other->ssrc() == hop.ssrc()) output_count += other->sent().packet_count();
    if (is_transcoded && hop.suppresses_silence()) output_count += kMaxComfortNoiseCount;
  }
  // The input's count includes the copies for a recorder, which can be in another call.
  const uint64_t forwarded_count = hop.received().forwarded_packet_count();
  const bool is_recorded = std::ranges::any_of(call.manifest.media_path(), &pb::MediaHop::is_recording) ||
                           has_listener(call, hop, missing_times);
  return std::max(output_count, is_recorded ? std::min(copy_count, forwarded_count) : forwarded_count);
}

std::optional<Outage> find_unforwarded_media(const CallMedia& call, const pb::MediaHop& hop) {
  if (!hop.has_received() || hop.direction().empty()) return std::nullopt;
  const std::string& node = hop.received().node();
  const bool is_tap = std::ranges::any_of(call.hops, [&](const pb::MediaHop* other) {
    return other->received().node() == node && other->received().is_tapped();
  });
  const RangeSet sending_times = call.collect_active_times([&](const pb::MediaHop& other) {
    return (is_tap ? other.destination() != hop.destination() : other.sent().node() == node) &&
           (other.direction().empty() || other.direction() == hop.direction());
  });
  const RangeSet times = find_missing_times(call, hop, hop.received(), sending_times) -
                         get_gap_times(call.manifest, node) - find_unbridged_times(call.manifest) -
                         find_announcement_times(call, hop) - find_transfer_times(call);
  if (get_total_duration(times) < kMinOutageDuration) return std::nullopt;
  const uint64_t forwarded_count = count_forwarded_packets(call, hop, times);
  if (!is_confirmed_by_counts(call, hop.received(), times, forwarded_count)) return std::nullopt;
  if (is_tap ? !is_tapped_relay(call, hop) : !is_received_by_relay(call, hop)) return std::nullopt;
  pb::Finding finding = make_hop_finding("media_not_forwarded", hop, node, get_enclosing_range(times));
  finding.set_message(fmt::format("the {}'s audio enters {} and does not leave it",
                                  get_speaker_name(hop.direction()),
                                  is_tap ? "the relay at " + describe_endpoint(hop.destination()) : node));
  finding.set_evidence(fmt::format("{} packets from {} arrived at {}, and {} were forwarded",
                                   hop.received().packet_count(), describe_endpoint(hop.source()),
                                   describe_endpoint(hop.destination()),
                                   std::min(forwarded_count, hop.received().forwarded_packet_count())));
  return Outage{finding, &hop.received(), times};
}

// Returns an empty name if no node is known to use the destination address of `hop`.
std::string find_destination_node(const CallMedia& call, const pb::MediaHop& hop) {
  if (hop.has_received()) return hop.received().node();
  const IpAddress address = decode_endpoint(hop.destination()).address;
  for (const pb::MediaHop* other : call.hops) {
    if (other->has_sent() && decode_endpoint(other->source()).address == address) return other->sent().node();
  }
  return "";
}

std::optional<Outage> find_undelivered_media(const CallMedia& call, const pb::MediaHop& hop) {
  const std::string receiver = hop.has_sent() ? find_destination_node(call, hop) : "";
  if (receiver.empty()) return std::nullopt;
  // A NAT can change any address and port, so each arrival of the stream counts.
  RangeSet arrival_times = call.collect_active_times([&](const pb::MediaHop& other) {
    return !other.has_sent() && other.received().node() == receiver && other.ssrc() == hop.ssrc() &&
           other.direction() == hop.direction();
  });
  arrival_times.add_ranges(get_active_times(hop.received()));
  const RangeSet times =
      find_missing_times(call, hop, hop.sent(), arrival_times) - get_gap_times(call.manifest, receiver);
  if (get_total_duration(times) < kMinOutageDuration) return std::nullopt;
  if (!is_confirmed_by_counts(call, hop.sent(), times, hop.received().packet_count())) return std::nullopt;
  pb::Finding finding =
      make_hop_finding("media_lost_between_nodes", hop, receiver, get_enclosing_range(times));
  finding.set_message(fmt::format("the {}'s audio leaves {} and does not reach {}",
                                  get_speaker_name(hop.direction()), hop.sent().node(), receiver));
  finding.set_evidence(fmt::format("{} packets were sent to {}, and {} arrived", hop.sent().packet_count(),
                                   describe_endpoint(hop.destination()), hop.received().packet_count()));
  return Outage{finding, &hop.sent(), times};
}

// Counts the packets of the direction of `hop` that pass the node of `observation` in the same way.
uint64_t count_captured_packets(const CallMedia& call, const pb::MediaHop& hop,
                                const pb::HopObservation& observation) {
  uint64_t count = 0;
  for (const pb::MediaHop* other : call.hops) {
    const pb::HopObservation& end = &observation == &hop.sent() ? other->sent() : other->received();
    if (other->direction() == hop.direction() && end.node() == observation.node())
      count += end.packet_count();
  }
  return count;
}

// Reports the packets that are missing at `observation` but not at `upstream`, which may be empty.
std::optional<Fault> find_added_loss(const CallMedia& call, const pb::MediaHop& hop,
                                     const pb::HopObservation& upstream,
                                     const pb::HopObservation& observation, const std::string& location) {
  const auto lost_count =
      static_cast<int64_t>(observation.network_lost_count() - upstream.network_lost_count());
  const uint64_t expected_count = observation.packet_count() + observation.network_lost_count();
  const double ratio = static_cast<double>(lost_count) / static_cast<double>(expected_count);
  if (get_total_duration(call.talk_times.get_intersection(from_proto(hop.range()))) < kMinSustainedDuration)
    return std::nullopt;
  // An outage counts by its duration, however long the call is.
  const RangeSet interruptions =
      call.talk_times.get_intersection(from_proto(hop.range())) - get_active_times(observation);
  const Duration outage_duration =
      hop.suppresses_silence() || &observation == &hop.reported()
          ? 0
          : std::min(get_total_duration(interruptions - get_gap_times(call.manifest, observation.node())),
                     lost_count * 2 * kUsualPacketTime);
  // Silence suppression can leave a whole conversation with few packets.
  const bool is_sparse =
      hop.suppresses_silence() &&
      lost_count >= 2 * kMinReportedLossRatio * count_captured_packets(call, hop, observation) &&
      get_total_duration(call.talk_times) >= kMinConversationDuration;
  if (lost_count < (is_sparse ? kMinSparseLostCount : kMinReportedLostCount)) return std::nullopt;
  std::optional<Burst> burst = find_burst(call, hop, upstream, observation, Damage::kLost);
  const Duration lost_duration = lost_count * get_packet_time(hop, observation);
  // The windows of a relay's inputs do not explain as much as its totals do.
  if (burst && burst->duration > 2 * lost_duration) burst.reset();
  if (ratio < kMinReportedLossRatio && !call.is_sustained(outage_duration) && !burst) return std::nullopt;
  // A gap hides how much was already missing upstream.
  const bool is_located =
      get_total_duration(get_active_times(hop) & get_gap_times(call.manifest, upstream.node())) == 0;
  pb::Finding finding = make_hop_finding("packet_loss", hop, observation.node(), from_proto(hop.range()));
  finding.set_message(fmt::format("{:.1f}% of the {}'s audio is lost {}", 100 * ratio,
                                  get_speaker_name(hop.direction()),
                                  is_located ? location : "before " + observation.node()));
  finding.set_evidence(fmt::format("{} of {} sequence numbers are missing at {}/{}, outside capture gaps",
                                   lost_count, expected_count, observation.node(), observation.interface()));
  if (&observation == &hop.reported()) {
    finding.set_evidence(
        fmt::format("the RTCP from {} reports {} of {} packets as lost that passed {} before its last report",
                    describe_endpoint(hop.destination()), lost_count, expected_count, observation.node()));
    finding.mutable_range()->set_end(get_enclosing_range(get_active_times(observation)).end);
  }
  if (burst && burst->worst_ratio >= 2 * ratio) {
    finding.set_message(fmt::format("{}, and up to {:.0f}% in {}", finding.message(),
                                    100 * burst->worst_ratio, describe_duration(kQualityWindowDuration)));
    if (ratio < kMinReportedLossRatio || 2 * burst->duration > lost_duration)
      *finding.mutable_range() = to_proto(burst->range);
  }
  constexpr double kUnintelligibleLossRatio = 0.5;
  const Duration duration = get_total_duration(call.talk_times.get_intersection(from_proto(hop.range())));
  return Fault{finding,
               ratio < kUnintelligibleLossRatio ? outage_duration : static_cast<Duration>(ratio * duration)};
}

std::optional<Fault> find_network_loss(const CallMedia& call, const pb::MediaHop& hop) {
  if (hop.received().network_lost_count() == 0) return std::nullopt;
  return find_added_loss(call, hop, hop.sent(), hop.received(), describe_network(hop));
}

std::optional<Fault> find_reported_loss(const CallMedia& call, const pb::MediaHop& hop) {
  if (!hop.has_reported()) return std::nullopt;
  const pb::HopObservation last = get_reported_part(hop);
  return find_added_loss(call, hop, last, hop.reported(),
                         fmt::format("between {} and {}", last.node(), describe_endpoint(hop.destination())));
}

// Returns how many packets of `hop`'s stream may be absent from it although its relay worked: those that went
// to another destination, and those that arrived after the call.
uint64_t count_diverted_packets(const CallMedia& call, const pb::MediaHop& hop) {
  const TimeRange range = from_proto(hop.range());
  const Timestamp talk_end = std::clamp(get_enclosing_range(call.talk_times).end, range.start, range.end);
  uint64_t count = (hop.sent().packet_count() + hop.sent().network_lost_count()) * (range.end - talk_end) /
                   std::max<Duration>(1, range.end - range.start);
  for (const pb::MediaHop* other : call.hops) {
    if (other != &hop && other->sent().node() == hop.sent().node() && other->ssrc() == hop.ssrc() &&
        other->direction() == hop.direction() && range.contains(other->range().end() - 1)) {
      count += other->sent().packet_count();
    }
  }
  return count;
}

// Returns how many more packets of the direction of `hop` enter its relay during the call than leave it. A
// relay may renumber a stream without dropping any.
uint64_t count_dropped_packets(const CallMedia& call, const pb::MediaHop& hop) {
  const auto count_packets = [&](const pb::HopObservation& observation) -> int64_t {
    if (observation.node() != hop.sent().node()) return 0;
    const RangeSet times = get_active_times(observation);
    return observation.packet_count() * get_total_duration(times & call.talk_times) /
           std::max<Duration>(1, get_total_duration(times));
  };
  int64_t count = 0;
  int64_t total_count = 0;  // Exact, unlike the share of the talk time.
  for (const pb::MediaHop& other : call.manifest.media_path()) {
    if (other.direction() != hop.direction() || !is_conversation_audio(other)) continue;
    count += count_packets(other.received()) - count_packets(other.sent());
    if (other.received().node() == hop.sent().node()) total_count += other.received().packet_count();
    if (other.sent().node() == hop.sent().node()) total_count -= other.sent().packet_count();
  }
  return std::max<int64_t>(0, std::min(count, total_count));
}

std::optional<Fault> find_relay_loss(const CallMedia& call, const pb::MediaHop& hop) {
  const pb::HopObservation& output = hop.sent();
  if (output.network_lost_count() == 0 || !call.is_relayed(hop)) return std::nullopt;
  uint64_t explained_count = count_diverted_packets(call, hop);
  uint64_t unforwarded_count = 0;
  for (const pb::MediaHop* other : call.hops) {
    const pb::HopObservation& input = other->received();
    if (input.node() != output.node() || other->direction() != hop.direction()) continue;
    explained_count += input.network_lost_count();
    unforwarded_count +=
        input.packet_count() - std::min(input.packet_count(), input.forwarded_packet_count());
  }
  unforwarded_count = std::min(unforwarded_count, count_dropped_packets(call, hop));
  pb::HopObservation baseline = merge_input_windows(call, hop);
  baseline.set_network_lost_count(
      std::max(explained_count,
               output.network_lost_count() - std::min(output.network_lost_count(), unforwarded_count)));
  return find_added_loss(call, hop, baseline, output, "inside " + output.node());
}

std::optional<Fault> find_sender_loss(const CallMedia& call, const pb::MediaHop& hop) {
  const pb::HopObservation& output = hop.sent();
  if (output.network_lost_count() == 0 || call.is_relayed(hop)) return std::nullopt;
  // A relay's announcement is not the party's audio.
  if (2 * output.packet_count() < count_captured_packets(call, hop, output) &&
      std::ranges::any_of(call.hops, [&](const pb::MediaHop* other) {
        return other->source() == hop.source() && call.is_relayed(*other);
      }))
    return std::nullopt;
  return find_added_loss(call, hop, {}, output, "before it leaves " + output.node());
}

}  // namespace

void find_loss_faults(const CallMedia& call, std::vector<Fault>& faults) {
  std::vector<Outage> outages;
  for (const pb::MediaHop* hop : call.hops) {
    for (const auto rule : {find_unforwarded_media, find_undelivered_media}) {
      if (std::optional<Outage> outage = rule(call, *hop)) outages.push_back(*std::move(outage));
    }
    for (const auto rule : {find_network_loss, find_relay_loss, find_sender_loss, find_reported_loss}) {
      if (std::optional<Fault> fault = rule(call, *hop)) faults.push_back(*std::move(fault));
    }
  }
  confirm_outages(call, outages, faults);
}

}  // namespace callcap::faults

// Faults in which packets that one capture point saw are missing at the next one.

#include <fmt/format.h>

#include <optional>
#include <ranges>
#include <set>

#include "base/address.h"
#include "findings/faults.h"
#include "findings/stream_quality.h"
#include "records/conversions.h"

namespace callcap::faults {
namespace {

constexpr double kMinReportedLossRatio = 0.02;
constexpr int64_t kMinReportedLostCount = 5;

// True if the node that received `hop` should pass it on, unlike a gateway.
bool is_received_by_relay(const CallMedia& call, const pb::MediaHop& hop) {
  return std::ranges::any_of(call.hops, [&](const pb::MediaHop* other) {
    if (other->received().node() != hop.received().node()) return false;
    return other->received().forwarded_packet_count() * 2 > other->received().packet_count() ||
           (!other->direction().empty() && other->direction() != hop.direction() &&
            other->destination() != hop.destination());
  });
}

// A stream is active also while silence suppression pauses it, so the packet counts must confirm that about
// its share of packets went missing during `times`. Packets after the end of the call go missing
// legitimately.
bool is_confirmed_by_counts(const CallMedia& call, const pb::HopObservation& observation,
                            const RangeSet& times, uint64_t downstream_count) {
  constexpr double kMinShareOfMeanRate = 0.25;
  const double share =
      static_cast<double>(get_total_duration(times)) / get_total_duration(get_active_times(observation));
  const Duration late_duration =
      get_enclosing_range(get_active_times(observation)).end - get_enclosing_range(call.talk_times).end;
  const int64_t missing_count = static_cast<int64_t>(observation.packet_count() - downstream_count) -
                                std::max<Duration>(0, late_duration) / kUsualPacketTime;
  return missing_count >=
         std::max<double>(kMinReportedLostCount, kMinShareOfMeanRate * share * observation.packet_count());
}

// A tap reports packets in both directions as received.
bool has_capture_directions(const pb::Manifest& manifest, const std::string& node) {
  return std::ranges::none_of(manifest.streams(), [&](const pb::Record& record) {
    return record.node() == node && record.stream().direction() == 0;
  });
}

// True if the opposite direction passes through a relay at the destination of `hop`, and a tap sees both of
// that relay's sides.
bool is_tapped_relay(const CallMedia& call, const pb::MediaHop& hop) {
  return std::ranges::any_of(call.hops, [&](const pb::MediaHop* output) {
    return output->source() == hop.destination() &&
           std::ranges::any_of(call.hops, [&](const pb::MediaHop* input) {
             return input->direction() == output->direction() && input->source() != output->source() &&
                    input->destination() != output->destination() &&
                    call.is_sustained(
                        get_total_duration(get_active_times(*input) & get_active_times(*output)));
           });
  });
}

TimeRange get_answered_range(const pb::LegRecord& leg) {
  if (leg.answered_at() == 0) return {};
  return {leg.answered_at(), leg.end() == 0 ? kMaxTimestamp : leg.end()};
}

// Returns the times at which a B2BUA has answered a leg and has no other to bridge it to, as in a menu or a
// queue.
RangeSet find_unbridged_times(const pb::Manifest& manifest) {
  std::set<std::string_view> parent_call_ids;
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    if (!leg.state().attempts().empty() && !leg.parent_call_id().empty() && leg.evidence() != "replaces")
      parent_call_ids.insert(leg.parent_call_id());
  }
  RangeSet unbridged_times;
  RangeSet later_answered_times;
  for (const pb::ManifestLeg& leg : std::views::reverse(manifest.legs())) {
    const TimeRange range = get_answered_range(leg.state());
    const bool is_last = &leg == &*manifest.legs().rbegin();
    if (!is_last && parent_call_ids.contains(leg.state().call_id()))
      unbridged_times.add_ranges(later_answered_times.get_complement(range));
    later_answered_times.add_range(range);
  }
  return unbridged_times;
}

std::optional<Fault> find_unforwarded_media(const CallMedia& call, const pb::MediaHop& hop) {
  if (!hop.has_received() || hop.direction().empty()) return std::nullopt;
  const std::string& node = hop.received().node();
  const bool is_tap = !has_capture_directions(call.manifest, node);
  const RangeSet sending_times = call.collect_active_times([&](const pb::MediaHop& other) {
    return (is_tap ? other.destination() != hop.destination() : other.sent().node() == node) &&
           (other.direction().empty() || other.direction() == hop.direction());
  });
  const RangeSet times = (get_active_times(hop.received()) & call.talk_times) - sending_times -
                         get_gap_times(call.manifest, node) - find_unbridged_times(call.manifest);
  if (!call.is_sustained(get_total_duration(times))) return std::nullopt;
  if (!is_confirmed_by_counts(call, hop.received(), times, hop.received().forwarded_packet_count()))
    return std::nullopt;
  if (is_tap ? !is_tapped_relay(call, hop) : !is_received_by_relay(call, hop)) return std::nullopt;
  pb::Finding finding = make_hop_finding("media_not_forwarded", hop, node, get_enclosing_range(times));
  finding.set_message(fmt::format("the {}'s audio enters {} and does not leave it",
                                  get_speaker_name(hop.direction()),
                                  is_tap ? "the relay at " + describe_endpoint(hop.destination()) : node));
  finding.set_evidence(fmt::format("{} packets from {} arrived at {}, and {} were forwarded",
                                   hop.received().packet_count(), describe_endpoint(hop.source()),
                                   describe_endpoint(hop.destination()),
                                   hop.received().forwarded_packet_count()));
  return Fault{finding, get_total_duration(times)};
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

std::optional<Fault> find_undelivered_media(const CallMedia& call, const pb::MediaHop& hop) {
  const std::string receiver = hop.has_sent() ? find_destination_node(call, hop) : "";
  if (receiver.empty()) return std::nullopt;
  const RangeSet times = (get_active_times(hop.sent()) & call.talk_times) - get_active_times(hop.received()) -
                         get_gap_times(call.manifest, receiver);
  if (!call.is_sustained(get_total_duration(times))) return std::nullopt;
  if (!is_confirmed_by_counts(call, hop.sent(), times, hop.received().packet_count())) return std::nullopt;
  pb::Finding finding =
      make_hop_finding("media_lost_between_nodes", hop, receiver, get_enclosing_range(times));
  finding.set_message(fmt::format("the {}'s audio leaves {} and does not reach {}",
                                  get_speaker_name(hop.direction()), hop.sent().node(), receiver));
  finding.set_evidence(fmt::format("{} packets were sent to {}, and {} arrived", hop.sent().packet_count(),
                                   describe_endpoint(hop.destination()), hop.received().packet_count()));
  return Fault{finding, get_total_duration(times)};
}

// Reports the packets that are missing at `observation` but not at `upstream`, which may be empty.
std::optional<Fault> find_added_loss(const CallMedia& call, const pb::MediaHop& hop,
                                     const pb::HopObservation& upstream,
                                     const pb::HopObservation& observation, const std::string& location) {
  const auto lost_count =
      static_cast<int64_t>(observation.network_lost_count() - upstream.network_lost_count());
  const uint64_t expected_count = observation.packet_count() + observation.network_lost_count();
  const double ratio = static_cast<double>(lost_count) / static_cast<double>(expected_count);
  if (lost_count < kMinReportedLostCount || ratio < kMinReportedLossRatio) return std::nullopt;
  // A gap hides how much was already missing upstream.
  const bool is_located =
      get_total_duration(get_active_times(hop) & get_gap_times(call.manifest, upstream.node())) == 0;
  pb::Finding finding = make_hop_finding("packet_loss", hop, observation.node(), from_proto(hop.range()));
  finding.set_message(fmt::format("{:.1f}% of the {}'s audio is lost {}", 100 * ratio,
                                  get_speaker_name(hop.direction()),
                                  is_located ? location : "before " + observation.node()));
  finding.set_evidence(fmt::format("{} of {} sequence numbers are missing at {}/{}, outside capture gaps",
                                   lost_count, expected_count, observation.node(), observation.interface()));
  constexpr double kUnintelligibleLossRatio = 0.5;
  const Duration duration = get_total_duration(get_active_times(hop) & call.talk_times);
  return Fault{finding, ratio < kUnintelligibleLossRatio ? 0 : static_cast<Duration>(ratio * duration)};
}

std::optional<Fault> find_network_loss(const CallMedia& call, const pb::MediaHop& hop) {
  if (hop.received().network_lost_count() == 0) return std::nullopt;
  const std::string sender = hop.has_sent() ? hop.sent().node() : describe_endpoint(hop.source());
  return find_added_loss(call, hop, hop.sent(), hop.received(),
                         fmt::format("between {} and {}", sender, hop.received().node()));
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

std::optional<Fault> find_relay_loss(const CallMedia& call, const pb::MediaHop& hop) {
  const pb::HopObservation& output = hop.sent();
  if (output.network_lost_count() == 0 || output.forwarded_packet_count() == 0) return std::nullopt;
  uint64_t explained_count = count_diverted_packets(call, hop);
  uint64_t unforwarded_count = 0;
  for (const pb::MediaHop* other : call.hops) {
    const pb::HopObservation& input = other->received();
    if (input.node() != output.node() || other->direction() != hop.direction()) continue;
    explained_count += input.network_lost_count();
    unforwarded_count +=
        input.packet_count() - std::min(input.packet_count(), input.forwarded_packet_count());
  }
  pb::HopObservation baseline;
  baseline.set_node(output.node());
  baseline.set_network_lost_count(
      std::max(explained_count,
               output.network_lost_count() - std::min(output.network_lost_count(), unforwarded_count)));
  return find_added_loss(call, hop, baseline, output, "inside " + output.node());
}

}  // namespace

void find_loss_faults(const CallMedia& call, std::vector<Fault>& faults) {
  for (const pb::MediaHop* hop : call.hops) {
    for (const auto rule :
         {find_unforwarded_media, find_undelivered_media, find_network_loss, find_relay_loss}) {
      if (std::optional<Fault> fault = rule(call, *hop)) faults.push_back(*std::move(fault));
    }
  }
}

}  // namespace callcap::faults

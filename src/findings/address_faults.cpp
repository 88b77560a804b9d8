// Faults in which audio goes to an address where nobody receives it.

#include <fmt/format.h>

#include <optional>
#include <set>

#include "base/address.h"
#include "findings/forks.h"
#include "findings/outages.h"
#include "records/conversions.h"
#include "records/icmp_sampling.h"

namespace callcap::faults {
namespace {

// ICMP errors for at most this long can come from a port that is not open yet.
constexpr Duration kMaxTransientDuration = 3500 * kMillisecond;
constexpr Duration kMaxTeardownDelay = 500 * kMillisecond;

bool is_signaling_address(const pb::Manifest& manifest, const IpAddress& address) {
  for (const pb::ManifestLeg& leg : manifest.legs()) {
    for (const pb::Attempt& attempt : leg.state().attempts()) {
      if (get_address(attempt.source()) == address || get_address(attempt.destination()) == address)
        return true;
    }
  }
  return false;
}

bool reports_no_reception(const pb::MediaHop& hop) {
  // The first report can precede the first packet.
  return hop.receiver_rtcp().report_count() > 1 && hop.receiver_rtcp().report_block_count() == 0;
}

bool is_explained(const pb::MediaHop& hop, const std::vector<Fault>& faults) {
  return std::ranges::any_of(faults, [&](const Fault& fault) {
    return fault.lost_audio > 0 && fault.finding.source() == hop.source() &&
           fault.finding.destination() == hop.destination();
  });
}

// Rate limits can confine a destination's ICMP errors to an earlier stream. Returns `hop` if no hop has any.
const pb::MediaHop& find_quoted_hop(const CallMedia& call, const pb::MediaHop& hop) {
  const auto& hops = call.manifest.media_path();
  const auto quoted = std::ranges::find_if(hops, [&](const pb::MediaHop& other) {
    return other.icmp_error_count() != 0 && other.destination() == hop.destination();
  });
  return hop.icmp_error_count() != 0 || quoted == hops.end() ? hop : *quoted;
}

// Returns the times at which errors about `hop` recur, ignoring the errors from `end` on.
RangeSet find_recurring_errors(const pb::MediaHop& hop, Timestamp end) {
  // A host's rate limit applies to all streams from one sender together.
  constexpr Duration kMaxErrorInterval = 5 * kSecond;
  const auto& times = hop.icmp_times();
  RangeSet result;
  for (int index = 1, run_start_index = 0; index < times.size() && times[index] < end; ++index) {
    const Duration interval = times[index] - times[index - 1];
    if (interval > kMaxErrorInterval + get_icmp_sampling_interval(times[0], times[index - 1]))
      run_start_index = index;
    if (times[index] - times[run_start_index] > kMaxTransientDuration)
      result.add_range({times[run_start_index], times[index] + std::min(interval, kMaxErrorInterval)});
  }
  return result;
}

// Errors at the start and end of a stream are normal, because the ports do not open and close at once.
RangeSet get_unreachable_times(const CallMedia& call, const pb::MediaHop& hop) {
  const pb::MediaHop& quoted = find_quoted_hop(call, hop);
  if (quoted.icmp_times().empty()) return {};
  const Timestamp first_error_time = quoted.icmp_times(0);
  const RangeSet sending_times = get_active_times(hop) & call.get_hop_talk_times(hop);
  const TimeRange period = get_enclosing_range(sending_times);
  // The counts include the packets of a sender that outlasts the call.
  const bool starts_at_teardown =
      first_error_time > std::max(period.start + kMaxTeardownDelay, period.end - kMaxTeardownDelay);
  if (!starts_at_teardown &&
      hop.icmp_error_count() * 10 >= std::max(hop.sent().packet_count(), hop.received().packet_count()) * 9)
    return sending_times;
  const RangeSet open_times = call.collect_active_times([&](const pb::MediaHop& other) {
    return get_address(other.source()) == get_address(hop.destination()) ||
           (hop.has_received() && other.sent().node() == hop.received().node());
  });
  // Rate limits can suppress all further errors.
  if (open_times.get_intersection({first_error_time + kMaxTeardownDelay, kMaxTimestamp}).is_empty())
    return RangeSet({first_error_time, kMaxTimestamp}) & sending_times;
  if (*quoted.icmp_times().rbegin() < period.start) return {};
  const TimeRange steady_period = {hop.range().start() + kMaxTransientDuration,
                                   period.end - kMaxTeardownDelay};
  // Loss and rate limits can leave single errors. They suffice if the receiver's RTCP confirms them.
  const bool is_confirmed =
      hop.receiver_rtcp().report_count() > 0 && hop.receiver_rtcp().report_block_count() == 0 &&
      std::ranges::any_of(hop.icmp_times(), [&](Timestamp time) { return steady_period.contains(time); });
  return is_confirmed ? sending_times : find_recurring_errors(quoted, steady_period.end) & sending_times;
}

std::string describe_sender(const pb::MediaHop& hop) {
  return hop.has_sent() ? hop.sent().node() : describe_endpoint(hop.source());
}

std::string describe_misdirection(const CallMedia& call, const pb::MediaHop& hop) {
  const pb::HopObservation& observation = get_first_observation(hop);
  std::string evidence = fmt::format("{} packets from {} to {}", observation.packet_count(),
                                     describe_endpoint(hop.source()), describe_endpoint(hop.destination()));
  if (const uint64_t error_count = find_quoted_hop(call, hop).icmp_error_count()) {
    evidence += fmt::format("; {} ICMP error{}", error_count, error_count == 1 ? "" : "s");
  }
  if (reports_no_reception(hop))
    evidence += fmt::format("; the {}'s RTCP reports no received stream", get_listener_name(hop.direction()));
  std::set<std::string_view> flags;
  for (const pb::Record& record : call.manifest.events()) {
    if (record.event().kind() == "relay_flag") flags.insert(record.event().message());
  }
  if (!flags.empty()) evidence += fmt::format("; relay control set the flag {}", fmt::join(flags, ", "));
  return evidence;
}

// A party may send from another address than the one in its SDP, so NAT needs further evidence.
bool is_behind_nat(const CallMedia& call, const pb::MediaHop& hop, const pb::MediaHop& reverse) {
  const IpAddress announced = get_address(hop.destination());
  const IpAddress actual = get_address(reverse.source());
  const pb::RtcpSummary& rtcp = hop.receiver_rtcp();
  // The reports may describe another call's stream. Release 0.3.0 did not record which.
  const bool is_received =
      rtcp.report_block_count() > 1 && (rtcp.reported_ssrc() == hop.ssrc() || rtcp.reported_ssrc() == 0);
  if (announced == actual || is_received) return false;
  return (announced.is_private() && !actual.is_private()) || reports_no_reception(hop) ||
         call.is_sustained(get_total_duration(get_unreachable_times(call, hop))) ||
         (is_signaling_address(call.manifest, actual) && !is_signaling_address(call.manifest, announced));
}

// Returns the time at which the stream of `hop` moved to `destination` for the rest of the call, or
// kMaxTimestamp. The range of `hop` can extend beyond it, because a relay forwards a sender that outlasts the
// call to the peer of the port's next call.
Timestamp find_move_time(const CallMedia& call, const pb::MediaHop& hop, const std::string& destination) {
  const Duration late_duration =
      std::max<Duration>(0, hop.range().end() - get_enclosing_range(call.talk_times).end);
  for (const pb::MediaHop* other : call.hops) {
    const Duration early_duration = other->range().start() - hop.range().start();
    if (other->destination() != destination || other->ssrc() != hop.ssrc() || early_duration < 0) continue;
    const Duration audio_duration =
        static_cast<Duration>(get_first_observation(hop).packet_count() * kUsualPacketTime);
    if (!call.is_sustained(audio_duration - early_duration - late_duration)) return other->range().start();
  }
  return kMaxTimestamp;
}

// True if `hop` goes to the SDP address of the sender of `reverse`. A stream that precedes its SDP does not
// have that address, but a relay knows no other one from which it never received.
bool is_sdp_address_of(const CallMedia& call, const pb::MediaHop& hop, const pb::MediaHop& reverse) {
  if (!reverse.sdp_address().empty()) return hop.destination() == reverse.sdp_address();
  return reverse.range().start() < hop.range().start() &&
         std::ranges::none_of(
             call.hops, [&](const pb::MediaHop* other) { return other->source() == hop.destination(); });
}

// True if the sender of `reverse` used the destination of `hop` until it announced another address in SDP.
bool is_replaced_in_sdp(const CallMedia& call, const pb::MediaHop& hop, const pb::MediaHop& reverse) {
  return std::ranges::any_of(call.hops, [&](const pb::MediaHop* previous) {
    if (previous->source() != hop.destination()) return false;
    // Without NAT, a stream has no sdp_address, because that equals its source.
    return previous->sdp_address().empty()
               ? reverse.sdp_address().empty()
               : !reverse.sdp_address().empty() && previous->sdp_address() != reverse.sdp_address();
  });
}

// A party that changes only its source port may still receive on the old one.
bool may_still_receive(const CallMedia& call, const pb::MediaHop& hop, const pb::MediaHop& reverse,
                       const RangeSet& times) {
  constexpr Duration kMaxRtcpInterval = 7500 * kMillisecond;
  const bool has_errors =
      hop.icmp_error_count() != 0 &&
      (hop.icmp_times().empty() || hop.icmp_times(0) < get_enclosing_range(times).end - kMaxTeardownDelay);
  if (get_address(hop.destination()) != get_address(reverse.source()) || has_errors) return false;
  return (get_total_duration(times) < 10 * kSecond && !is_replaced_in_sdp(call, hop, reverse)) ||
         hop.receiver_rtcp().reception_time() > get_enclosing_range(times).start + kMaxRtcpInterval;
}

// `reverse` arrives at the sender of `hop`, which sends elsewhere during `unanswered_times`.
std::optional<Outage> check_destination(const CallMedia& call, const pb::MediaHop& hop,
                                        const pb::MediaHop& reverse, const RangeSet& unanswered_times) {
  const bool is_latest = std::ranges::none_of(call.hops, [&](const pb::MediaHop* other) {
    return other->direction() == reverse.direction() &&
           (other->range().start() > reverse.range().end() - kMaxPathDelay ||
            (other->received().node() == reverse.received().node() &&
             other->range().end() > reverse.range().end()));
  });
  // A party keeps its address while it is silent.
  const RangeSet overlap = is_latest && reverse.suppresses_silence()
                               ? unanswered_times.get_intersection({reverse.range().start(), kMaxTimestamp})
                               : unanswered_times & get_active_times(reverse);
  if (get_total_duration(overlap) < kMinOutageDuration) return std::nullopt;
  const bool is_sent_to_sdp_address = is_sdp_address_of(call, hop, reverse);
  const RangeSet times = overlap.get_intersection({0, find_move_time(call, hop, reverse.source())}) -
                         call.collect_active_times([&](const pb::MediaHop& other) {
                           return other.destination() == reverse.source() ||
                                  (!is_sent_to_sdp_address && other.destination() == reverse.sdp_address());
                         });
  if (get_total_duration(times) < kMinOutageDuration) return std::nullopt;
  if (is_sent_to_sdp_address ? !is_behind_nat(call, hop, reverse)
                             : !hop.has_sent() || may_still_receive(call, hop, reverse, times))
    return std::nullopt;

  const std::string& node = get_first_observation(hop).node();
  pb::Finding finding =
      make_hop_finding(is_sent_to_sdp_address ? "media_to_private_address" : "media_to_wrong_address", hop,
                       node, get_enclosing_range(times));
  finding.set_message(fmt::format("{} sends audio to {}{}, but the {} sends from {}", describe_sender(hop),
                                  is_sent_to_sdp_address ? "the private SDP address " : "",
                                  describe_endpoint(hop.destination()), get_listener_name(hop.direction()),
                                  describe_endpoint(reverse.source())));
  finding.set_evidence(describe_misdirection(call, hop));
  return Outage{finding, &get_first_observation(hop), times};
}

void find_misdirections(const CallMedia& call, const pb::MediaHop& hop, std::vector<Outage>& outages) {
  if (hop.has_sent() && hop.has_received()) return;
  RangeSet unanswered_times = get_active_times(hop) & call.get_hop_talk_times(hop);
  for (const pb::MediaHop* other : call.hops) {
    if (other->source() == hop.destination()) unanswered_times.remove_range(from_proto(other->range()));
  }
  for (const pb::MediaHop* reverse : call.hops) {
    // After a fork, a relay can send from another port than the one on which it receives the party.
    const bool is_same_party = hop.has_sent() && reverse->received().node() == hop.sent().node() &&
                               reverse->sdp_address() == hop.destination() &&
                               reverse->direction() != hop.direction();
    if (reverse->destination() != hop.source() && !is_same_party) continue;
    if (std::optional<Outage> outage = check_destination(call, hop, *reverse, unanswered_times))
      outages.push_back(*std::move(outage));
  }
}

// A relay follows the latest answer, even if the caller has accepted an earlier one.
std::optional<Outage> find_audio_to_wrong_fork(const CallMedia& call, const pb::MediaHop& hop) {
  if (hop.direction().empty() || !is_unacknowledged_fork(call.manifest, hop.destination()))
    return std::nullopt;
  const RangeSet times = (get_active_times(hop) & call.get_hop_talk_times(hop)) -
                         call.collect_active_times([&](const pb::MediaHop& other) {
                           const bool has_same_sender =
                               hop.has_sent() ? other.sent().node() == hop.sent().node()
                                              : get_address(other.source()) == get_address(hop.source());
                           return has_same_sender && other.direction() == hop.direction() &&
                                  !is_unacknowledged_fork(call.manifest, other.destination());
                         });
  if (get_total_duration(times) < kMinOutageDuration) return std::nullopt;
  const pb::HopObservation& observation = get_first_observation(hop);
  pb::Finding finding =
      make_hop_finding("media_to_wrong_address", hop, observation.node(), get_enclosing_range(times));
  finding.set_message(fmt::format("{} sends the {}'s audio only to {}, a fork whose answer got no ACK",
                                  describe_sender(hop), get_speaker_name(hop.direction()),
                                  describe_endpoint(hop.destination())));
  finding.set_evidence(describe_misdirection(call, hop));
  return Outage{finding, &observation, times};
}

std::optional<Outage> find_icmp_errors(const CallMedia& call, const pb::MediaHop& hop) {
  const RangeSet times = get_unreachable_times(call, hop);
  if (get_total_duration(times) < kMinOutageDuration) return std::nullopt;
  const pb::HopObservation& observation = get_first_observation(hop);
  pb::Finding finding =
      make_hop_finding("icmp_unreachable", hop, observation.node(), get_enclosing_range(times));
  finding.set_message(fmt::format("{} sends the {}'s audio to {}, which ICMP reports as unreachable",
                                  describe_sender(hop), get_speaker_name(hop.direction()),
                                  describe_endpoint(hop.destination())));
  finding.set_evidence(describe_misdirection(call, hop));
  return Outage{finding, &observation, times};
}

}  // namespace

void find_address_faults(const CallMedia& call, std::vector<Fault>& faults) {
  std::vector<Outage> outages;
  for (const pb::MediaHop* hop : call.hops) {
    if (!is_explained(*hop, faults)) find_misdirections(call, *hop, outages);
    for (const auto rule : {find_audio_to_wrong_fork, find_icmp_errors}) {
      if (std::optional<Outage> outage = rule(call, *hop)) outages.push_back(*std::move(outage));
    }
  }
  confirm_outages(call, outages, faults);
}

}  // namespace callcap::faults

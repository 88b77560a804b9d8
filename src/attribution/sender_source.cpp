#include <algorithm>

#include "attribution/range_source.h"

namespace callcap {
namespace {

bool is_related_stream(const RangeContext& context, const BindingMatches& matches, const StreamHistory& rtp,
                       bool compares_destination) {
  const StreamKey& key = context.key;
  if (rtp.key.kind != StreamKind::kRtp || rtp.last_time + kRelatedStreamTimeout < context.start ||
      rtp.first_time > context.start + kRelatedStreamTimeout) {
    return false;
  }
  const bool is_rtcp = key.kind == StreamKind::kRtcp;
  const bool has_same_parties =
      is_rtcp ? rtp.key.source.address == key.source.address &&
                    (compares_destination ? rtp.key.destination.address == key.destination.address
                                          : (rtp.key.source.port | 1) == (key.source.port | 1))
              : rtp.key.has_same_addresses(key);
  return has_same_parties && (rtp.first_time <= context.start + kTimeTolerance ||
                              is_holder(matches, rtp.ranges.front().verdict.get_ownership()));
}

// Returns the streams with the SSRC of an RTCP range on its ports, the ports below them, and the RTP ports of
// their bindings.
StreamList list_reported_streams(const RangeContext& context, const BindingMatches& matches) {
  absl::InlinedVector<Endpoint, 6> endpoints;
  const auto add_endpoint = [&](const Endpoint& endpoint) {
    if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(endpoint);
  };
  for (const Endpoint& endpoint : {context.key.source, context.key.destination}) {
    add_endpoint(endpoint);
    add_endpoint({endpoint.address, static_cast<uint16_t>(endpoint.port - 1)});
  }
  for (const BindingMatch& match : matches) {
    if (match.has_local_address()) add_endpoint(match.binding->local);
  }
  StreamList streams;
  for (const Endpoint& endpoint : endpoints)
    std::ranges::copy(context.streams.list_streams(endpoint, context.key.ssrc), std::back_inserter(streams));
  return streams;
}

// True if `endpoint` is `rtp_endpoint` or its default RTCP address.
bool is_in_port_pair(const Endpoint& endpoint, const Endpoint& rtp_endpoint) {
  return endpoint.address == rtp_endpoint.address &&
         (endpoint.port == rtp_endpoint.port || endpoint.port == rtp_endpoint.port + 1);
}

// True for RTCP, such as a BYE, that directly follows the last packet of `rtp` to the same ports, if no call
// has obtained one of its addresses since. `range_index` is that of the packet.
bool is_last_report(const RangeContext& context, const BindingMatches& matches, const StreamHistory& rtp,
                    size_t range_index) {
  const Timestamp end = rtp.get_run_end(range_index);
  const auto starts_at_end = [&](const BindingMatch& match) {
    return TimeRange{end - kTimeTolerance, context.run_end + kTimeTolerance}.contains(
        match.binding->range.start);
  };
  return context.key.kind == StreamKind::kRtcp && end == rtp.last_time &&
         context.run_end < end + kTimeTolerance &&
         is_in_port_pair(context.key.destination, rtp.key.destination) &&
         std::ranges::none_of(matches, starts_at_end);
}

// RTCP, STUN, DTLS and T.38 accompany the RTP that runs between the same parties.
RangeSource find_related_source(const RangeContext& context, const BindingMatches& matches,
                                bool compares_destination) {
  const bool is_rtcp = context.key.kind == StreamKind::kRtcp;
  RangeSource running{.has_other_destination = true};
  RangeSource stopped{
      .allows_takeover = !is_rtcp, .identifies_sender = is_rtcp, .has_other_destination = true};
  const StreamList streams = is_rtcp ? list_reported_streams(context, matches) : context.list_flow_streams();
  for (const StreamHistory* rtp : streams) {
    const auto replaces_stream = [&](const StreamHistory* other) {
      return other->key.kind == StreamKind::kRtp && other->key.has_same_addresses(rtp->key) &&
             other->first_time > rtp->last_time && other->first_time <= context.start;
    };
    if (!is_related_stream(context, matches, *rtp, compares_destination) ||
        std::ranges::any_of(streams, replaces_stream))
      continue;
    const size_t index = rtp->find_range_index(context.start);
    const bool is_running =
        rtp->get_run_end(index) >= context.start || is_last_report(context, matches, *rtp, index);
    RangeSource& source = is_running ? running : stopped;
    source.add_range(is_running ? SourceKind::kSamePackets : SourceKind::kSameSender,
                     Evidence::kRelatedStream, rtp->ranges[index]);
    source.has_other_destination &= !is_in_port_pair(context.key.destination, rtp->key.destination);
    // Another socket can be that of the host's next call, with the same SSRC.
    const auto is_announced_source = [&](const BindingMatch& match) {
      return match.binding->has_address(context.key.source) && match.binding->has_address(rtp->key.source);
    };
    source.identifies_sender &= context.stream.first_time <= rtp->last_time + kSecond ||
                                is_in_port_pair(context.key.source, rtp->key.source) ||
                                std::ranges::any_of(matches, is_announced_source);
  }
  // A sender that moves to its next call can still report to the ports of the previous one.
  if (running.exists() && running.has_other_destination && !stopped.has_other_destination)
    running.add_ownership(SourceKind::kSamePackets, Evidence::kRelatedStream, stopped.ownership);
  return running.exists() ? running : stopped;
}

// Some parties use the default RTCP port despite "a=rtcp" or "a=rtcp-mux", with any SSRC. The call on the
// port below is only a candidate, because the report can be of a call that has the port, or will announce it.
RangeSource find_default_port_source(const RangeContext& context, const BindingMatches& matches) {
  RangeSource source;
  const Endpoint& local = context.stream.get_local_endpoint();
  const Endpoint& remote = context.stream.get_remote_endpoint();
  const Endpoint rtp_local{local.address, static_cast<uint16_t>(local.port - 1)};
  const auto bindings = context.bindings.find_bindings(rtp_local);
  const auto is_rtp_of_flow = [&](const StreamHistory* other) {
    return other->key.kind == StreamKind::kRtp && other->key.has_same_addresses(context.key);
  };
  if (bindings.size() > kMaxUnsharedCount || has_current_pair(matches) ||
      std::ranges::any_of(context.list_flow_streams(), is_rtp_of_flow))
    return source;
  for (const MediaBinding* binding : bindings) {
    const auto has_port = [&](const BindingMatch& match) {
      return match.is_current() && match.has_local_address() &&
             match.binding->call.is_same_call(binding->call);
    };
    if (binding->local != rtp_local || binding->local_rtcp == local || std::ranges::any_of(matches, has_port))
      continue;
    const auto has_remote_host = [&](const StreamHistory* rtp) {
      return rtp->key.kind == StreamKind::kRtp && rtp->get_local_endpoint() == rtp_local &&
             rtp->get_remote_endpoint().address == remote.address &&
             TimeRange{rtp->first_time - kSecond, rtp->last_time + kSecond}.contains(context.start) &&
             rtp->find_range(context.start).verdict.is_attributed_to(binding->call);
    };
    if ((binding->range.contains(context.start) && binding->is_peer_host(remote.address)) ||
        std::ranges::any_of(list_binding_streams(context.streams, *binding), has_remote_host))
      source.add_ownership(SourceKind::kSamePackets, Evidence::kRelatedStream,
                           {.kind = Ownership::Kind::kAmbiguous, .candidates = {binding->call.leg}});
  }
  return source;
}

// A relay's own reports have another SSRC. On ports that no SDP names, the RTP beside them gives a candidate.
RangeSource find_adjacent_source(const RangeContext& context, const BindingMatches& matches) {
  RangeSource source;
  const auto holds_port = [](const BindingMatch& match) {
    return match.is_current() && match.has_local_address();
  };
  if (context.key.kind != StreamKind::kRtcp || std::ranges::any_of(matches, holds_port)) return source;
  StreamKey key = context.key;
  key.source.port &= ~1U;
  if (!context.stream.is_sent || context.streams.count_streams(key.source) > kMaxUnsharedCount) return source;
  // The last report follows the last RTP packet.
  const Duration max_delay = matches.empty() ? kSecond : 0;
  for (const StreamHistory* rtp : context.streams.list_streams(key.source)) {
    if (rtp->key.kind != StreamKind::kRtp || rtp->key.source != key.source ||
        !TimeRange{rtp->first_time, rtp->last_time + max_delay}.contains(context.start))
      continue;
    const StreamRange& range = rtp->find_range(context.start);
    if (is_holder(matches, range.verdict.get_ownership())) continue;
    source.add_range(SourceKind::kSamePackets, Evidence::kRelatedStream, range);
    if (source.ownership.is_attributed()) source.ownership.set_ambiguous();
  }
  return source;
}

// After a long interruption almost any sequence number fits, so the RTP clock must have kept time.
bool has_kept_time(const RangeContext& context, uint64_t earlier_prefix, Timestamp earlier_time) {
  const auto is_clock_rate = [&](int64_t rate) {
    const auto expected =
        static_cast<uint32_t>(earlier_prefix + (context.start - earlier_time) / kMillisecond * rate / 1000);
    return std::abs(int64_t{get_timestamp_delta(expected, context.range.first_prefix)}) < rate / 2;
  };
  return std::ranges::any_of(std::array{8000, 16000, 32000, 44100, 48000, 90000}, is_clock_rate);
}

// True if RTP resumes in a later call than `previous` with a clock that did not run in the pause. That call
// can repeat the RTP of the earlier one, with a numbering that fits by chance.
bool can_be_repeated_rtp(const RangeContext& context, const BindingMatches& matches,
                         const Ownership& previous) {
  const TimeRange pause = {context.range.previous_packet_time, context.start};
  const auto starts_in_pause = [&](const BindingMatch& match) {
    return match.address >= AddressMatch::kHost && pause.contains(match.binding->range.start) &&
           !previous.is_attributed_to(match.binding->call);
  };
  const StreamRange& first = context.stream.find_range(context.run_start);
  return context.is_rtp() && previous.is_attributed() && pause.end > pause.start + kSecond &&
         !is_holder(matches, previous) && std::ranges::any_of(matches, starts_in_pause) &&
         !has_kept_time(context, first.first_prefix, first.start);
}

// STUN and DTLS precede a call's RTP, and the party of a port's next call can send them from the socket of
// the previous one.
void add_next_call_candidates(const RangeContext& context, const BindingMatches& matches,
                              RangeSource& source) {
  if ((context.key.kind != StreamKind::kStun && context.key.kind != StreamKind::kDtls) ||
      source.kind != SourceKind::kSameSender)
    return;
  // The party of a call that has just ended closes its session.
  for (const BindingMatch& match : matches) {
    if (source.evidence != Evidence::kRelatedStream || is_holder(matches, match.get_call()) ||
        !TimeRange{context.start - kSecond, context.start + 1}.contains(match.binding->range.end))
      continue;
    source.allows_takeover = false;
    if (!source.ownership.is_attributed()) source.ownership.add_candidate(match.binding->call.leg);
  }
  if (!source.ownership.is_attributed() || is_holder(matches, source.ownership)) return;
  const CallReference previous = source.ownership.call;
  for (const BindingMatch& match : matches) {
    const bool is_later_call =
        match.binding->range.start > previous.time && !match.binding->call.is_same_call(previous);
    if (!match.is_current() && !is_later_call) continue;
    if (source.ownership.is_attributed()) source.ownership.set_ambiguous();
    source.ownership.add_candidate(match.binding->call.leg);
  }
}

// STUN or DTLS between the end of one call and the first message of the next can be the former's last packet,
// or the latter's first if the clocks differ.
RangeSource find_source_between_calls(const RangeContext& context, const BindingMatches& matches) {
  RangeSource source;
  if (context.key.kind != StreamKind::kStun && context.key.kind != StreamKind::kDtls) return source;
  for (const BindingMatch& later : matches) {
    const Timestamp call_start = context.bindings.find_call_start(*later.binding);
    if (later.address < AddressMatch::kOffer || context.start >= call_start) continue;
    const TimeRange end_times = {context.start - kSecond, call_start + kTimeTolerance};
    for (const BindingMatch& earlier : matches) {
      if (earlier.has_same_call(later) || !earlier.has_local_address() ||
          !end_times.contains(earlier.binding->range.end))
        continue;
      source.kind = SourceKind::kUnknown;
      for (const BindingMatch* match : {&earlier, &later})
        source.ownership.add_candidate(match->binding->call.leg);
    }
  }
  return source;
}

// A sender continues its SSRC, sequence number and timestamp when one address of its stream changes.
RangeSource find_predecessor_source(const RangeContext& context) {
  RangeSource paused{.allows_takeover = true, .identifies_sender = true};
  RangeSource adjacent = paused;  // Calls with identical RTP can leave several streams that fit.
  for (const Endpoint& endpoint : {context.key.source, context.key.destination}) {
    for (const StreamHistory* other : context.streams.list_streams(endpoint, context.key.ssrc)) {
      if (!is_successor(*other, context.stream, context.range_index)) continue;
      const bool is_adjacent = other->last_time > context.start - kTimeTolerance;
      RangeSource& source = is_adjacent ? adjacent : paused;
      source.add_range(SourceKind::kSameSender, Evidence::kContinuity, other->ranges.back());
      source.has_other_destination |= other->key.destination != context.key.destination;
      // Another socket can be that of another call, whose RTP continues the numbering or fits by chance.
      source.identifies_sender &= other->key.source == context.key.source &&
                                  (other->last_time > context.start - kMaxStaleTime ||
                                   has_kept_time(context, other->last_prefix, other->last_time));
      // A relay does not continue a forwarded stream by itself, so a loss or a shed filter hides the
      // original.
      const StreamRange& last = other->ranges.back();
      source.allows_takeover &=
          last.state != StreamRange::State::kPending && last.verdict.evidence != Evidence::kTranscodedCopy;
      // A relay's output follows the SDP of its session, whichever call its input belongs to.
      source.allows_takeover &= !last.is_relayed || last.verdict.is_attributed() || other->is_received;
      const bool was_forwarded =
          !other->is_received && other->counters.forwarded_packet_count > other->counters.packet_count / 2;
      source.allows_takeover &=
          !was_forwarded || context.stream.is_received || !context.range.origins.empty();
    }
  }
  return adjacent.exists() ? adjacent : paused;
}

// RTP that directly follows another stream on its 5-tuple can be the same sender with a new SSRC. That
// sender's call stays a candidate, unless a holder has a party on the sender's host and matches at least as
// well.
RangeSource find_replaced_source(const RangeContext& context, const BindingMatches& matches) {
  RangeSource source;
  const AddressMatch required_address = std::ranges::any_of(matches, &BindingMatch::has_both_addresses)
                                            ? AddressMatch::kBoth
                                            : AddressMatch::kHost;
  const auto has_sender = [&](const BindingMatch& match) {
    return match.is_current() && match.address >= required_address;
  };
  if (std::ranges::none_of(matches, &BindingMatch::is_current) || std::ranges::any_of(matches, has_sender))
    return source;
  const TimeRange lead = {context.start - kTimeTolerance, context.start};
  for (const StreamHistory* other : context.list_flow_streams()) {
    const Verdict& verdict = other->ranges.back().verdict;
    if (other->key.kind != StreamKind::kRtp || !other->key.has_same_addresses(context.key) ||
        !lead.contains(other->last_time) || !verdict.is_attributed() ||
        is_holder(matches, verdict.get_call()))
      continue;
    source.add_range(SourceKind::kSameSender, Evidence::kContinuity, other->ranges.back());
    source.ownership.set_ambiguous();
  }
  return source;
}

}  // namespace

RangeSource find_sender_source(const RangeContext& context, const BindingMatches& matches) {
  const bool has_ssrc = context.key.has_ssrc();
  if (RangeSource source = find_source_between_calls(context, matches); source.exists()) return source;
  // Without an SSRC, packets have only their addresses in common with earlier ones.
  if (!has_ssrc && has_current_pair(matches)) return {};
  RangeSource source = context.is_rtp() ? RangeSource{} : find_related_source(context, matches, true);
  // A relay learns the public addresses of RTP and RTCP separately.
  if (!source.exists() && context.key.kind == StreamKind::kRtcp && context.stream.is_sent)
    source = find_related_source(context, matches, false);
  add_next_call_candidates(context, matches, source);
  if (source.exists()) return source;
  const StreamRange* previous = context.find_previous_range();
  if (context.key.kind == StreamKind::kRtcp && !(previous && previous->verdict.is_attributed())) {
    if (source = find_default_port_source(context, matches); source.exists()) return source;
  }
  if (!previous) {
    if (!context.is_rtp()) return find_adjacent_source(context, matches);
    source = find_predecessor_source(context);
    return source.exists() ? source : find_replaced_source(context, matches);
  }
  const StreamRange& first = context.stream.find_range(context.run_start);
  const bool is_uninterrupted = context.range.previous_packet_time > context.start - kMaxStaleTime;
  source = {
      .allows_takeover = context.is_rtp() || !previous->verdict.is_attributed(),
      .identifies_sender = is_uninterrupted
                               ? has_ssrc
                               : context.is_rtp() && has_kept_time(context, first.first_prefix, first.start)};
  source.add_range(SourceKind::kSameSender, Evidence::kContinuity, *previous);
  if (can_be_repeated_rtp(context, matches, source.ownership)) source.ownership.set_ambiguous();
  add_next_call_candidates(context, matches, source);
  return source;
}

}  // namespace callcap

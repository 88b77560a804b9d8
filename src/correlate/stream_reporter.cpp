#include "correlate/stream_reporter.h"

#include <algorithm>

#include "correlate/stream_sweeper.h"
#include "protocol/payload_format.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kEventIdleTimeout = 2 * kSecond;
constexpr size_t kMaxEventCount = 4096;
constexpr std::string_view kWrongLatch = "wrong_latch";

Party get_bound_sender(const BindingMatch& match) {
  return (match.binding->peer_party == Party::kCaller) != match.is_source ? Party::kCaller : Party::kCallee;
}

// True if the local address of `stream` serves only the leg and party of `match` in its call. That identifies
// a party behind NAT.
bool is_only_party(const Stream& stream, const StreamRange& range, const BindingMatch& match,
                   const BindingMatches& matches) {
  return stream.is_sent != stream.is_received && std::ranges::all_of(matches, [&](const BindingMatch& other) {
           return !range.verdict.is_attributed_to(other.get_call()) ||
                  (other.binding->call.leg == match.binding->call.leg && other.is_source == stream.is_sent &&
                   other.binding->peer_party == match.binding->peer_party &&
                   other.binding->peer_party != Party::kUnknown);
         });
}

void set_descriptor(Stream& stream, StreamRange& range, const BindingMatch& match,
                    const BindingMatches& matches) {
  const MediaBinding& binding = *match.binding;
  range.descriptor.media_type = binding.media_type;
  range.descriptor.is_encrypted = binding.is_encrypted;
  range.descriptor.is_signaled = match.has_both_addresses() && !match.is_superseded;
  if (!match.has_both_addresses()) {
    range.descriptor.sdp_address = stream.key.kind == StreamKind::kRtcp ? binding.peer_rtcp : binding.peer;
  }
  range.descriptor.is_source = match.is_source;
  range.descriptor.leg = binding.call.leg;
  range.descriptor.sender = range.descriptor.is_signaled || is_only_party(stream, range, match, matches)
                                ? get_bound_sender(match)
                                : Party::kUnknown;
  if (stream.key.kind != StreamKind::kRtp) return;
  range.descriptor.rtp_maps = binding.rtp_maps;
  const PayloadFormat format =
      find_payload_format(binding.rtp_maps, get_payload_type(stream.last_prefix), match.is_source);
  if (format.clock_rate != 0) stream.set_tick_duration(get_tick_duration(format.clock_rate));
}

// Returns the binding of the range's own call that describes the range best, or null.
const BindingMatch* find_own_match(const Stream& stream, const StreamRange& range,
                                   const BindingMatches& matches) {
  const Verdict& verdict = range.verdict;
  const auto get_rank = [&](const BindingMatch& match) {
    return std::tuple(match.has_both_addresses(), match.binding->has_peer(), match.phase,
                      has_payload_type(match.binding->rtp_maps, match.binding->media_type,
                                       get_payload_type(range.first_prefix)),
                      match.binding->range.start);
  };
  const BindingMatch* best = nullptr;
  for (const BindingMatch& match : matches) {
    // Audio can use a port before the SDP that gives the port to fax.
    if (stream.key.kind == StreamKind::kRtp && match.phase == BindingMatch::Phase::kUpcoming &&
        match.binding->media_type == "image")
      continue;
    if (verdict.is_attributed_to(match.get_call()) && (!best || get_rank(match) > get_rank(*best)))
      best = &match;
  }
  return best;
}

// True if `later` announced the port while the call of `own`, which owns the range, had it, and the stream
// stopped when a message ended `own`. A port that serves several calls looks like that.
bool is_port_shared_with(const MediaBinding& own, const MediaBinding& later, const Stream& stream,
                         size_t range_index) {
  return own.range.end != kMaxTimestamp && own.range.end > later.range.start &&
         stream.get_run_end(range_index) < own.range.end + kTimeTolerance;
}

// True if Attributor::split_range may have created `range`, with estimated start counters.
bool is_remainder(const StreamRange& range) { return range.previous_packet_time == range.start - 1; }

const char* get_protocol_name(StreamKind kind) {
  static constexpr std::array kNames = {"rtp", "rtcp", "stun", "dtls", "zrtp", "udp", "icmp", "tcp"};
  return kNames.at(static_cast<size_t>(kind));
}

}  // namespace

void StreamReporter::add_verdict(Stream& stream, size_t range_index, BindingMatches matches) {
  matches.erase(std::remove_if(matches.begin(), matches.end(), std::not_fn(&BindingMatch::has_local_address)),
                matches.end());
  StreamRange& range = stream.ranges[range_index];
  const Verdict& verdict = range.verdict;
  const BindingMatch* own_match = find_own_match(stream, range, matches);
  if (own_match) set_descriptor(stream, range, *own_match, matches);
  // The record at the end of the range follows the coverage of its packets.
  if (verdict.is_captured() && stream.key.kind != StreamKind::kIcmp)
    report_unsignaled_receiver(stream, range_index);
  if (stream.key.kind != StreamKind::kRtp) return;

  if (verdict.is_captured() && stream.is_sent && !(own_match && own_match->has_both_addresses()) &&
      holds_address(verdict.get_call(), stream.key) && is_sent_to_foreign_sender(stream, range)) {
    start_event(kWrongLatch, stream, range, verdict.get_call());
  }
  // On a shared port, a stream can get its owner only after it has stopped with that call.
  const Timestamp hold_time = std::min(state_.now, stream.get_run_end(range_index) - kTimeTolerance);
  const bool is_owner_current = std::ranges::any_of(matches, [&](const BindingMatch& match) {
    return match.is_current() && match.binding->range.end > hold_time &&
           verdict.is_attributed_to(match.get_call());
  });
  if (is_owner_current || (!verdict.is_attributed() && verdict.get_kind() != Verdict::Kind::kForeign)) return;
  for (const BindingMatch& match : matches) {
    const MediaBinding& binding = *match.binding;
    const auto shares_port = [&](const BindingMatch& own) {
      return verdict.is_attributed_to(own.get_call()) &&
             is_port_shared_with(*own.binding, binding, stream, range_index) && !own.is_reassigned;
    };
    if (match.phase == BindingMatch::Phase::kEnded || binding.is_shed ||
        std::ranges::any_of(matches, shares_port) || verdict.is_attributed_to(binding.call) ||
        (own_match && own_match->binding->range.start > binding.range.start) ||
        stream.get_run_end(range_index) < binding.range.start) {
      continue;
    }
    start_event(match.is_source ? "foreign_stream_forwarded" : "foreign_stream", stream, range, binding.call);
  }
}

bool StreamReporter::is_sent_to_foreign_sender(const Stream& stream, const StreamRange& range) const {
  bool has_foreign_sender = false;
  for (const uint32_t index : state_.streams.find_slots(stream.key.destination)) {
    const Stream& reverse = state_.streams.get_slot(index);
    if (reverse.key.kind != StreamKind::kRtp || reverse.key.destination != stream.key.source ||
        reverse.last_time < range.start - kEventIdleTimeout) {
      continue;
    }
    const Verdict& verdict = reverse.ranges.front().verdict;
    if (reverse.first_time > range.start || verdict.has_same_owner(range.verdict)) return false;
    has_foreign_sender |= verdict.is_attributed();
  }
  return has_foreign_sender;
}

bool StreamReporter::has_reverse_range(const Stream& stream,
                                       absl::FunctionRef<bool(const StreamRange&)> predicate) const {
  return std::ranges::any_of(state_.streams.list_flow_streams(stream.key), [&](const StreamHistory* reverse) {
    return reverse->key.kind == StreamKind::kRtp && reverse->key.source == stream.key.destination &&
           reverse->key.destination == stream.key.source && std::ranges::any_of(reverse->ranges, predicate);
  });
}

bool StreamReporter::holds_address(const CallReference& call, const StreamKey& key) const {
  const auto is_open = [&](const MediaBinding* binding) {
    return binding->range.end > state_.now && binding->call.is_same_call(call);
  };
  return std::ranges::any_of(state_.bindings.find_bindings(key.source), is_open) ||
         std::ranges::any_of(state_.bindings.find_bindings(key.destination), is_open);
}

void StreamReporter::start_event(std::string_view kind, const Stream& stream, const StreamRange& range,
                                 const CallReference& call) {
  const bool is_started = std::ranges::any_of(events_, [&](const Event& event) {
    return event.stream == stream.id && event.kind == kind && event.affected_call.is_same_call(call);
  });
  if (is_started || events_.size() >= kMaxEventCount) return;
  events_.push_back({std::string(kind), stream.id, call, range.start, range.start_counters.packet_count});
}

void StreamReporter::report_events(bool is_final) {
  std::erase_if(events_, [&](const Event& event) {
    const Stream* stream = state_.streams.find_stream(event.stream);
    if (!stream) return true;
    if (!is_final && stream->last_time + kEventIdleTimeout > state_.now &&
        holds_address(event.affected_call, stream->key)) {
      return false;
    }
    if (event.kind == kWrongLatch) {
      // The supposed foreign sender may have continued into the affected call.
      const auto can_be_own = [&](const StreamRange& range) {
        return range.verdict.is_attributed_to(event.affected_call) ||
               std::ranges::any_of(range.verdict.get_affected_legs(),
                                   [&](const LegId& leg) { return event.affected_call.has_leg(leg); });
      };
      const auto is_pending = [](const StreamRange& range) {
        return range.state == StreamRange::State::kPending;
      };
      if (has_reverse_range(*stream, can_be_own)) return true;
      if (!is_final && has_reverse_range(*stream, is_pending)) return false;
    }
    pb::EventRecord& record = *state_.add_record(event.affected_call.leg, event.start).mutable_event();
    record.set_kind(event.kind);
    record.set_message((event.kind == kWrongLatch ? "This call's RTP went to another call's sender, from "
                                                  : "Another call's RTP used this call's port, from ") +
                       format_addresses(stream->key));
    *record.mutable_range() = to_proto(TimeRange{event.start, stream->last_time + 1});
    record.set_source(encode_endpoint(stream->key.source));
    record.set_destination(encode_endpoint(stream->key.destination));
    record.set_packet_count(stream->counters.packet_count - event.start_packet_count);
    return true;
  });
}

void StreamReporter::report_unsignaled_receiver(const Stream& stream, size_t range_index) {
  const StreamRange& range = stream.ranges[range_index];
  const std::string* receiver = state_.find_remote_owner(stream.key.destination.address, range.start);
  if (!receiver || !stream.is_sent || range.descriptor.is_signaled) return;
  pb::ExpectationRecord& record =
      *state_.add_record(range.verdict.get_call().leg, range.start).mutable_expectation();
  record.set_expected_node(*receiver);
  record.set_binding_key(get_receipt_key(stream.key));
  *record.mutable_range() = to_proto(
      TimeRange{range.start - kTimeTolerance, stream.get_last_packet_time(range_index) + kTimeTolerance});
}

std::vector<pb::Record> StreamReporter::preview_records(Stream stream, std::span<const LegId> legs,
                                                        TimeRange call_range) {
  std::vector<pb::Record> output = std::exchange(state_.output.records, {});
  for (size_t index = 0; index < stream.ranges.size(); ++index) {
    while (stream.merge_next_range(index)) continue;
    const StreamRange& range = stream.ranges[index];
    const CallReference& call = range.verdict.get_call();
    if (!range.is_reported && std::ranges::count(legs, call.leg) != 0 && range.start >= call_range.start &&
        call.call_start < call_range.end)
      report_range(stream, index);
  }
  return std::exchange(state_.output.records, std::move(output));
}

void StreamReporter::report_range(const Stream& stream, size_t range_index) {
  const StreamRange& range = stream.ranges[range_index];
  const bool is_last = stream.ranges.size() == range_index + 1;
  const StreamCounters& counters = is_last ? stream.counters : stream.ranges[range_index + 1].start_counters;
  const ErrorCounters& errors = is_last ? stream.errors : stream.ranges[range_index + 1].start_errors;
  const uint32_t packet_count = counters.packet_count - range.start_counters.packet_count;
  if (!range.verdict.is_captured() || stream.key.kind == StreamKind::kIcmp || packet_count == 0) return;
  // The stream on the public side of the NAT describes the same hop.
  if (std::ranges::any_of(range.origins, &Origin::is_translated)) return;

  report_unsignaled_receiver(stream, range_index);
  pb::StreamRecord& record = *state_.add_record(range.verdict.get_call().leg, range.start).mutable_stream();
  record.set_interface(state_.options.interfaces[stream.key.interface_index].name);
  if (stream.is_sent != stream.is_received) {
    record.set_direction(static_cast<uint32_t>(stream.is_sent ? Direction::kEgress : Direction::kIngress));
  }
  const auto is_own_endpoint = [&](const Endpoint& endpoint) {
    return std::ranges::count(state_.topology->get_history(endpoint.address), state_.options.node,
                              &AddressOwner::node) != 0;
  };
  record.set_is_passing(stream.is_received && !is_own_endpoint(stream.key.source) &&
                        !is_own_endpoint(stream.key.destination));
  record.set_source(encode_endpoint(stream.key.source));
  record.set_destination(encode_endpoint(stream.key.destination));
  record.set_ssrc(stream.key.ssrc);
  record.set_protocol(get_protocol_name(stream.key.kind));
  *record.mutable_range() = to_proto(TimeRange{range.start, stream.get_last_packet_time(range_index) + 1});
  record.set_packet_count(packet_count);
  record.set_has_exact_count(!is_remainder(range) &&
                             (is_last || !is_remainder(stream.ranges[range_index + 1])));
  record.set_byte_count(counters.byte_count - range.start_counters.byte_count);
  record.set_forwarded_packet_count(
      std::min(packet_count, counters.forwarded_packet_count - range.start_counters.forwarded_packet_count));
  record.set_icmp_error_count(errors.icmp_error_count - range.start_errors.icmp_error_count);
  if (record.icmp_error_count() > 0)
    record.mutable_icmp_times()->Add(stream.icmp_times.begin(), stream.icmp_times.end());
  record.set_evidence(std::string(get_evidence_name(range.verdict.evidence)));
  // An echo is a copy of the other party's packet, so the signaled addresses take precedence.
  // Within one leg, the origin of an unsignaled stream is better evidence than the port at which it arrives.
  const bool has_party = range.descriptor.sender != Party::kUnknown;
  const bool has_other_leg = range.descriptor.leg != range.verdict.get_call().leg;
  const bool uses_binding = has_party && (range.descriptor.is_signaled || has_other_leg || stream.is_sent);
  record.set_sender(
      static_cast<pb::StreamRecord::Party>(uses_binding ? range.descriptor.sender : range.verdict.sender));
  if (has_party && (has_other_leg || !range.descriptor.is_signaled))
    *record.mutable_sdp_leg() = to_proto(range.descriptor.leg);
  record.set_is_encrypted(range.descriptor.is_encrypted);
  record.set_media_type(range.descriptor.media_type);
  if (range.descriptor.sdp_address.port != 0)
    record.set_sdp_address(encode_endpoint(range.descriptor.sdp_address));
  if (stream.key.kind == StreamKind::kRtp) {
    const CallReference& call = range.verdict.get_call();
    if (range.start > call.call_start + kStreamIdleTimeout)
      record.set_first_sequence_number(static_cast<uint16_t>(range.first_prefix >> 32));
    if (is_last && holds_address(call, stream.key))
      record.set_last_sequence_number(static_cast<uint16_t>(stream.last_prefix >> 32));
    record.set_jitter(stream.scaled_jitter / 16);
    record.set_duplicate_packet_count(errors.duplicate_packet_count -
                                      range.start_errors.duplicate_packet_count);
    RtpStatistics statistics = stream.rtp_statistics;
    statistics.end_payload_run(get_payload_type(stream.last_prefix), stream.counters.packet_count,
                               stream.last_time);
    statistics.get_windows().confirm_stall({stream.last_time, static_cast<uint32_t>(stream.last_prefix)},
                                           stream.tick_duration);
    statistics.fill_record(range.descriptor.rtp_maps, range.descriptor.is_source,
                           errors.lost_packet_count - range.start_errors.lost_packet_count, record);
  } else if (stream.key.kind == StreamKind::kRtcp) {
    pb::RtcpSummary& rtcp = *record.mutable_rtcp();
    rtcp.set_report_count(errors.report_count - range.start_errors.report_count);
    rtcp.set_report_block_count(errors.report_block_count - range.start_errors.report_block_count);
    stream.rtcp_statistics.fill_summary(from_proto(record.range()), rtcp);
  } else if (stream.key.kind == StreamKind::kUdp) {
    pb::FaxSummary fax;
    fax.set_lost_packet_count(std::max(0, errors.lost_packet_count - range.start_errors.lost_packet_count));
    stream.fax_statistics.fill_summary(from_proto(record.range()), fax);
    // Other UDP can look like UDPTL, but not like a T.30 frame.
    if (record.media_type() == "image" || fax.signals().find_first_not_of('\xff') != std::string::npos)
      *record.mutable_fax() = std::move(fax);
  }
}

}  // namespace callcap

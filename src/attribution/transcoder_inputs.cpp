#include "attribution/transcoder_inputs.h"

#include <algorithm>

namespace callcap {
namespace {

// A relay keeps forwarding for a moment after the end of a call.
constexpr Duration kMaxDeleteDelay = 2 * kSecond;

// Returns the call's bindings for the other party's side of the same media on the same relay, one per port.
BindingList list_opposite_bindings(const RangeContext& context, const MediaBinding& binding) {
  // A tap has the bindings of every host, and cannot tell which addresses belong to one machine.
  const bool is_tapped = context.stream.is_sent && context.stream.is_received;
  const BindingList bindings = context.bindings.list_call_bindings(binding.call);
  // A gateway that calls itself has both parties' ports, and forwards nothing between them.
  const auto is_caller = [](const MediaBinding* other) {
    return other->is_originated && other->call.leg == other->call.root;
  };
  BindingList result;
  if (!is_tapped && !binding.is_relay_port && std::ranges::any_of(bindings, is_caller)) return result;
  Timestamp time = binding.range.end > context.start ? context.start : binding.range.end - kTimeTolerance;
  // A relay still receives on a port that a later SDP has replaced. Only RTP has a numbering that shows it.
  if (!context.is_rtp()) time -= kMaxStaleTime;
  for (const MediaBinding* other : bindings) {
    if (other->peer_party == binding.peer_party || !other->has_local() || other->range.end <= time ||
        other->local == binding.local || other->local == binding.peer ||
        other->media_type != binding.media_type ||
        std::ranges::count(result, other->local, &MediaBinding::local) > 0) {
      continue;
    }
    if (!is_tapped ||
        (other->local.address == binding.local.address && other->call.leg == binding.call.leg) ||
        (other->is_relay_port && binding.is_relay_port))
      result.push_back(other);
  }
  return result;
}

bool is_copied_to(const RangeContext& context, const StreamHistory& input, const Endpoint& port) {
  return std::ranges::any_of(input.dependents, [&](StreamId id) {
    const StreamHistory* copy = context.streams.find_history(id);
    return copy && copy->key.ssrc != context.key.ssrc && copy->key.kind == StreamKind::kRtp &&
           copy->key.source == port && copy->last_time >= context.start;
  });
}

// Random UDP can look like one RTP packet.
bool is_rtp_input(const StreamHistory& stream) {
  return stream.key.kind == StreamKind::kRtp && stream.is_received && stream.counters.packet_count > 1;
}

bool is_foreign_input(const RangeContext& context, const StreamHistory& input, const CallReference& call) {
  const bool is_input = context.is_rtp() ? is_rtp_input(input) : input.key.has_ssrc() && input.is_received;
  if (!is_input || input.first_time > context.start || input.last_time + kTimeTolerance <= context.start)
    return false;
  const StreamRange& range = input.find_range(context.start);
  // On a tap, the supposed input can be a later hop of the range itself.
  if (input.is_sent && (!range.origins.empty() || !range.verdict.is_attributed())) return false;
  return !range.verdict.is_attributed_to(call) &&
         !(context.is_rtp() && is_copied_to(context, input, context.key.source));
}

// True if each packet of `input` causes one of the stream: their counts are equal, and the first and the last
// packets of both have the same short delay.
bool is_driven_by(const StreamHistory& stream, const StreamHistory& input) {
  constexpr Duration kMaxDelay = kMillisecond;
  constexpr Duration kMaxDelayVariation = 250;
  const Duration first_delay = stream.first_time - input.first_time;
  const Duration last_delay = stream.last_time - input.last_time;
  return is_rtp_input(input) && input.counters.packet_count == stream.counters.packet_count &&
         TimeRange{0, kMaxDelay}.contains(first_delay) && last_delay >= 0 &&
         std::abs(last_delay - first_delay) < kMaxDelayVariation;
}

// Returns the ports from which the calls that best match the range's source can forward to it.
BindingList list_input_ports(const RangeContext& context, const BindingMatches& matches) {
  const bool follows_call = !context.is_rtp() && std::ranges::none_of(matches, &BindingMatch::is_current);
  const auto is_output = [&](const BindingMatch& match) {
    return match.is_source &&
           (match.is_current() || (follows_call && !match.is_superseded &&
                                   match.binding->range.end > context.start - kMaxDeleteDelay));
  };
  AddressMatch best_address = AddressMatch::kNone;
  for (const BindingMatch& match : matches) {
    if (is_output(match)) best_address = std::max(best_address, match.address);
  }
  BindingList ports;
  for (const BindingMatch& match : matches) {
    if (is_output(match) && match.address == best_address)
      std::ranges::copy(list_opposite_bindings(context, *match.binding), std::back_inserter(ports));
  }
  return ports;
}

// True if the call that owns `input` still has the port at which it arrives.
bool arrives_in_own_call(const RangeContext& context, const StreamHistory& input) {
  const Verdict& verdict = input.find_range(context.start).verdict;
  return std::ranges::any_of(
      context.bindings.find_bindings(input.key.destination), [&](const MediaBinding* binding) {
        return binding->range.contains(context.start) && verdict.is_attributed_to(binding->call);
      });
}

bool is_stale_input(const RangeContext& context, const StreamHistory& input) {
  return input.first_time < context.run_start - kTimeTolerance && !arrives_in_own_call(context, input);
}

bool has_random_timestamp(const RangeContext& context) {
  constexpr uint32_t kMinRandomTimestamp = 1 << 24;
  return static_cast<uint32_t>(context.range.first_prefix) >= kMinRandomTimestamp &&
         context.range.numbering_sources.size() == 1;
}

// True if equal numbering identifies `input`, although it arrives on none of the range's input ports.
bool is_input_without_port(const RangeContext& context, const BindingMatches& matches, bool has_input_ports,
                           const StreamHistory& input) {
  const auto is_offer_of_owner = [&](const BindingMatch& match) {
    return match.is_current() && match.binding->is_offer() &&
           input.find_range(context.start).verdict.is_attributed_to(match.binding->call);
  };
  if (has_random_timestamp(context) && !has_current_pair(matches) &&
      std::ranges::any_of(matches, is_offer_of_owner))
    return true;
  // A standby relay has not seen the control of the sessions that it takes over.
  const bool is_taken_over = has_random_timestamp(context) &&
                             has_just_taken_over_address(context, context.run_start - kTimeTolerance / 2);
  return !context.stream.is_received &&
         (is_taken_over || has_relay_control(context, matches, input) ||
          (has_input_ports ? input.key.ssrc == context.key.ssrc || is_stale_input(context, input)
                           : matches.empty() && has_random_timestamp(context)));
}

// A transcoded stream that a binding has split keeps its input for as long as that runs.
std::vector<StreamId> list_numbering_sources(const RangeContext& context) {
  const StreamRange* range = &context.range;
  if (!range->numbering_sources.empty()) return range->numbering_sources;
  while (range->numbering_sources.empty() && range->is_continuous && range != context.stream.ranges.data() &&
         range[-1].verdict.evidence == Evidence::kTranscodedCopy)
    --range;
  std::vector<StreamId> sources = range->numbering_sources;
  std::erase_if(sources, [&](StreamId id) {
    const StreamHistory* input = context.streams.find_history(id);
    return !input || input->last_time < context.start + kTimeTolerance;
  });
  return sources;
}

// Senders that start at fixed values or share a clock have equal numbering too, so it counts only on a relay.
// A relay also receives on ports that are in no current SDP.
RangeSource find_numbering_source(const RangeContext& context, const BindingMatches& matches,
                                  const BindingList& ports, SplitRequests& splits) {
  RangeSource source;
  for (const bool requires_port : {true, false}) {
    for (const StreamId id : list_numbering_sources(context)) {
      const StreamHistory* input = context.streams.find_history(id);
      if (!input || input->ranges.front().start > context.start) {
        if (ports.empty()) continue;
        return {SourceKind::kSamePackets, Evidence::kTranscodedCopy, context.range.verdict.get_ownership()};
      }
      const bool is_plausible =
          requires_port ? std::ranges::count(ports, input->key.destination, &MediaBinding::local) > 0
                        : is_input_without_port(context, matches, !ports.empty(), *input);
      if (!is_plausible || is_copied_to(context, *input, context.key.source)) continue;
      const size_t index = input->find_range_index(context.start);
      source.add_range(SourceKind::kSamePackets, Evidence::kTranscodedCopy, input->ranges[index]);
      // Fixed numbering can equal that of another running call by chance. A fixed SSRC shows such a sender
      // too.
      const bool is_fixed = !has_random_timestamp(context) || input->key.ssrc == context.key.ssrc;
      if (!requires_port && is_fixed && arrives_in_own_call(context, *input) &&
          std::ranges::any_of(matches, &BindingMatch::is_current) && !is_holder(matches, source.ownership))
        source.ownership.set_ambiguous();
      if (index + 1 < input->ranges.size() && input->ranges[index + 1].start <= context.stream.last_time)
        splits.push_back({context.stream.id, input->ranges[index + 1].start});
    }
    if (source.exists()) break;
  }
  return source;
}

// A relay that sends another call's RTP between the addresses of an RTCP range can send its reports there
// too, whichever port they arrive on.
std::optional<Ownership> find_foreign_output(const RangeContext& context, const BindingMatches& matches) {
  std::optional<Ownership> result;
  if (context.stream.is_received) return result;
  for (const BindingMatch& match : matches) {
    if (!match.is_source || match.address < AddressMatch::kHost || match.is_superseded) continue;
    for (const StreamHistory* output : list_binding_streams(context.streams, *match.binding)) {
      if (output->key.kind != StreamKind::kRtp || output->key.source != match.binding->local ||
          output->first_time > context.start ||
          output->last_time < std::max(match.binding->range.start, context.start - kMaxDeleteDelay))
        continue;
      const Verdict& verdict = output->find_range(context.start).verdict;
      if (verdict.is_attributed_to(match.binding->call)) continue;
      if (!result) result.emplace();
      result->add_candidates(verdict.get_ownership());
    }
  }
  return result;
}

// True if the range is an exact copy of `input`, for which no call is a candidate and no binding is delayed.
// Its input is then known, and find_origin_source has weighed it.
bool is_unclaimed_original(const RangeContext& context, const StreamHistory& input) {
  const auto& origins = context.range.origins;
  return origins.size() == 1 && origins[0].stream == input.id && origins[0].has_equal_header &&
         !context.coverage.has_silent_source(context.start) &&
         input.find_range(context.start).verdict.get_kind() == Ownership::Kind::kUnknown;
}

// True if `copy` equals an input of `call`, and its addresses show another call. That can be an unlinked leg
// of a B2BUA, or have the same announcement, music or test pattern. Relay control excludes both for equal
// headers.
bool is_copy_in_other_call(const RangeContext& context, const StreamHistory& copy, const StreamHistory& input,
                           const CallReference& call) {
  const StreamRange& range = copy.find_range(context.start);
  if (std::ranges::any_of(range.origins, &Origin::has_equal_header) && has_relay_control(context, {}, input))
    return false;
  if (range.verdict.is_attributed()) return !range.verdict.is_attributed_to(call);
  return std::ranges::any_of(
      context.bindings.find_bindings(copy.key.source), [&](const MediaBinding* binding) {
        return binding->range.overlaps({context.start, context.start + kEarlyMediaTime}) &&
               binding->is_party(copy.key.destination) && !binding->call.is_same_call(call);
      });
}

// A relay receives on the port from which it forwards the opposite direction, even if no SDP has that port.
std::optional<Ownership> find_undisclosed_input(const RangeContext& context) {
  std::optional<Ownership> result;
  if (context.stream.is_received) return result;
  for (const StreamHistory* reverse : context.list_flow_streams()) {
    const Verdict& verdict = reverse->find_range(context.start).verdict;
    if (reverse->key.destination != context.key.source || reverse->key.source != context.key.destination ||
        !is_rtp_input(*reverse) || !verdict.is_attributed())
      continue;
    for (const StreamId id : reverse->dependents) {
      const StreamHistory* copy = context.streams.find_history(id);
      if (!copy || copy->key.kind != StreamKind::kRtp || copy->last_time < context.start ||
          context.streams.count_streams(copy->key.source) > kMaxUnsharedCount ||
          !context.bindings.list_call_bindings(verdict.get_call(), copy->key.source).empty() ||
          is_copy_in_other_call(context, *copy, *reverse, verdict.get_call()))
        continue;
      for (const StreamHistory* input : context.streams.list_streams(copy->key.source)) {
        if (input->key.destination != copy->key.source || is_unclaimed_original(context, *input) ||
            !is_foreign_input(context, *input, verdict.get_call()))
          continue;
        if (!result) result.emplace();
        result->add_candidates(input->find_range(context.start).verdict.get_ownership());
      }
    }
  }
  return result;
}

// Equal timing can be a coincidence. On a port that another call holds, it names only a candidate.
RangeSource weigh_inferred_source(RangeSource source, const BindingMatches& matches) {
  const auto is_other_holder = [&](const BindingMatch& match) {
    return match.is_current() && !source.ownership.is_attributed_to(match.binding->call);
  };
  if (source.ownership.is_attributed() && std::ranges::any_of(matches, is_other_holder)) {
    source.kind = SourceKind::kSameSender;
    source.identifies_sender = true;
  }
  return source;
}

}  // namespace

TranscoderInputs find_transcoder_inputs(const RangeContext& context, const BindingMatches& matches,
                                        SplitRequests& splits) {
  if (!context.stream.is_sent || matches.size() > kMaxUnsharedCount) return {};
  const BindingList ports = list_input_ports(context, matches);
  TranscoderInputs inputs = {!ports.empty(), find_numbering_source(context, matches, ports, splits)};
  if (inputs.source.exists()) return {true, inputs.source};
  inputs.foreign_input =
      context.is_rtp() ? find_undisclosed_input(context) : find_foreign_output(context, matches);
  Timestamp end = 0;
  RangeSource driver;
  for (const MediaBinding* port : ports) {
    StreamList streams = list_binding_streams(context.streams, *port);
    if (!context.is_rtp())
      std::ranges::copy(context.streams.list_streams(port->local_rtcp), std::back_inserter(streams));
    for (const StreamHistory* input : streams) {
      if (!port->is_local(input->key.destination)) continue;
      if (is_driven_by(context.stream, *input))
        driver.add_range(SourceKind::kSamePackets, Evidence::kTranscodedCopy,
                         input->find_range(context.start));
      if (!is_foreign_input(context, *input, port->call)) continue;
      if (!inputs.foreign_input) inputs.foreign_input.emplace();
      inputs.foreign_input->add_candidates(input->find_range(context.start).verdict.get_ownership());
      end =
          std::max(end, input->get_last_packet_time(input->find_range_index(context.start)) + kTimeTolerance);
    }
  }
  if (inputs.foreign_input && driver.exists()) return {true, weigh_inferred_source(driver, matches)};
  if (end != 0 && end <= context.stream.last_time && context.has_elapsed(end + kSecond))
    splits.push_back({context.stream.id, end});
  return inputs;
}

void split_transcoder_outputs(const RangeContext& context, const BindingMatches& matches,
                              const Ownership& ownership, SplitRequests& splits) {
  if (!is_rtp_input(context.stream) || matches.size() > kMaxUnsharedCount) return;
  for (const BindingMatch& match : matches) {
    if (match.is_source || !match.is_current() || ownership.is_attributed_to(match.binding->call)) continue;
    for (const MediaBinding* port : list_opposite_bindings(context, *match.binding)) {
      for (const StreamHistory* output : list_binding_streams(context.streams, *port)) {
        if (output->key.kind == StreamKind::kRtp && output->key.source == port->local &&
            output->last_time >= context.start && output->find_range(context.start).origins.empty()) {
          splits.push_back({output->id, context.start});
        }
      }
    }
  }
}

}  // namespace callcap

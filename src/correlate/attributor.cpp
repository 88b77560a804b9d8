#include "correlate/attributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

using State = StreamRange::State;

// Ages of a range.
constexpr Duration kMinEvaluationAge = kSecond;
constexpr Duration kRequestAge = 1800 * kMillisecond;
constexpr Duration kMaxProvisionalAge = kMaxPendingTime + 2 * kSecond;
constexpr Duration kSpeculativeAge = kMinute;

// In a sender's backlog, the end of a binding arrives within this time after its start. The binding's receipt
// is published later.
constexpr Duration kBacklogTime = kAttributionDelay - 2 * kTickInterval;
// A periodic sender whose watermark is older than this is silent.
constexpr Duration kSilenceTimeout = 3 * kSecond;
// Bounds the chains of forwarded copies that one change or one final evaluation follows.
constexpr int kMaxHopCount = 8;

bool has_ssrc(const Stream& stream) {
  return stream.key.kind == StreamKind::kRtp || stream.key.kind == StreamKind::kRtcp;
}

// True if a stream that is no longer known could have prevented the verdict of `evaluation`.
bool needs_lost_evidence(const Stream& stream, size_t range_index, const Evaluation& evaluation) {
  const StreamRange& range = stream.ranges[range_index];
  const Verdict& verdict = evaluation.verdict;
  if (verdict.evidence == Evidence::kUpstream) return false;
  if (!verdict.is_attributed() || (range.is_continuous && range_index == 0)) return true;
  // With weaker evidence, a rival that the same call owns shows that this range is a second sender.
  const bool is_strong =
      verdict.evidence == Evidence::kBothAddresses || verdict.evidence == Evidence::kRelatedStream;
  if (is_strong && (!range.has_lost_rival || verdict.call.has_leg(range.rival_owner))) return false;
  if (verdict.evidence == Evidence::kSignalingAddress && !range.has_lost_rival) return false;
  if (range.has_lost_origin) return true;
  if (verdict.evidence == Evidence::kForwardedCopy || verdict.evidence == Evidence::kQuotedPacket)
    return false;
  if (range.is_continuous && verdict.has_same_owner(stream.ranges[range_index - 1].verdict)) return false;
  return std::ranges::none_of(evaluation.matches, [&](const BindingMatch& match) {
    return match.binding->call.leg == range.unconfirmed_owner &&
           verdict.is_attributed_to(match.binding->call);
  });
}

bool has_undecided_origin(const EngineState& state, const StreamRange& range) {
  return std::ranges::any_of(range.origins, [&](const Origin& origin) {
    const Stream* source = state.streams.find_stream(origin.stream);
    if (!source) return false;
    // Requiring an earlier start excludes cycles.
    const StreamRange& original = source->find_range(range.start);
    return original.state != State::kFinal && original.start < range.start;
  });
}

// Replaces the upstream node's reference to a call by this node's.
void localize_call(CallReference& call, const BindingMatches& matches) {
  const auto get_rank = [&](const BindingMatch& match) {
    const CallReference& other = match.binding->call;
    return std::tuple(call.is_same_call(other), other.call_start <= call.time + kTimeTolerance,
                      other.call_start);
  };
  const auto best = std::ranges::max_element(matches, {}, get_rank);
  if (best == matches.end() || !call.is_same_call(best->binding->call)) return;
  const Timestamp time = call.time;
  call = best->binding->call;
  call.time = time;
  call.call_start = std::min(call.call_start, time);
}

// True if another node gives the packets of a range to the previous range's call until it learns otherwise.
bool is_verdict_urgent(const EngineState& state, const Stream& stream, size_t range_index) {
  return range_index > 0 && stream.is_sent && stream.ranges[range_index].is_continuous &&
         stream.ranges[range_index - 1].verdict.is_attributed() &&
         state.find_remote_owner(stream.key.destination.address, state.now);
}

// Replaces the verdict of `evaluation` by that of `range`, with the legs of both as candidates.
void withhold_range(const StreamRange& range, Evaluation& evaluation) {
  const Verdict unsafe = std::exchange(evaluation.verdict, range.verdict);
  evaluation.is_final = false;
  if (range.verdict.kind != Verdict::Kind::kForeign) return evaluation.verdict.add_candidates(unsafe);
  for (const LegId& leg : unsafe.get_affected_legs()) {
    const auto is_holder = [&](const BindingMatch& match) {
      return match.is_current() && match.binding->call.has_leg(leg);
    };
    if (std::ranges::none_of(evaluation.matches, is_holder)) evaluation.verdict.insert_candidate(leg);
  }
}

// True if the packets of an unattributed range are worth keeping for a binding that is delayed.
bool can_binding_arrive(const EngineState& state, const Stream& stream, const StreamRange& range,
                        Duration age) {
  if (state.peers.has_silent_sender(std::max(range.start, state.now - kSilenceTimeout))) return true;
  if (!has_ssrc(stream) && range.verdict.kind == Verdict::Kind::kUnknown) return age < kAttributionDelay;
  // A node that has sent no binding recently is not known to be silent.
  const bool has_spare_memory = state.deferred_byte_count < state.options.memory_limit / 64;
  // A restarted engine can read its backlog before its peers deliver their bindings again.
  if (has_spare_memory && state.now < state.delayed_until + kSilenceTimeout + kAttributionDelay) return true;
  return age < (has_spare_memory ? kSpeculativeAge : kMaxProvisionalAge);
}

void trace_verdict(const EngineState& state, const Stream& stream, const StreamRange& range) {
  if (!spdlog::should_log(spdlog::level::trace)) return;
  std::vector<uint16_t> legs;
  for (const LegId& leg : range.verdict.get_affected_legs()) legs.push_back(leg.tag_hash);
  spdlog::trace("{} at {}: {} ssrc={:08x} from {}: {} evidence={} legs={:04x} final={} lost_evidence={}",
                state.options.node, format_time(state.now), format_addresses(stream.key), stream.key.ssrc,
                format_time(range.start), pb::AttributedRange::Kind_Name(to_proto(range).kind()),
                get_evidence_name(range.verdict.evidence), fmt::join(legs, ","), range.state == State::kFinal,
                range.has_lost_evidence);
}

void trace_binding(const EngineState& state, const MediaBinding& binding) {
  if (!spdlog::should_log(spdlog::level::trace)) return;
  spdlog::trace(
      "{} at {}: binding {} peer={} from {} to {} call_start={} leg={:04x} root={:04x} sender={} shed={}",
      state.options.node, format_time(state.now), format_endpoint(binding.local),
      format_endpoint(binding.peer), format_time(binding.range.start),
      binding.range.end == kMaxTimestamp ? "open" : format_time(binding.range.end),
      format_time(binding.call_start), binding.call.leg.tag_hash & 0xffff,
      binding.call.root.tag_hash & 0xffff, binding.sender, binding.is_shed);
}

}  // namespace

void Attributor::add_binding(MediaBinding binding) {
  trace_binding(state_, binding);
  binding.call.reuse_time = state_.bindings.find_reuse_time(binding.call);
  const std::optional<MediaBinding> previous = state_.bindings.store_binding(binding, state_.now);
  const bool is_new = !previous;
  if (!is_new && (previous->call.root != binding.call.root || previous->is_shed != binding.is_shed)) {
    update_identity(*previous, binding);
  }
  const bool is_duplicate =
      is_new &&
      std::ranges::any_of(state_.bindings.find_bindings(binding.local), [&](const MediaBinding* other) {
        return other->id != binding.id && other->peer == binding.peer &&
               other->local_rtcp == binding.local_rtcp && other->call.is_same_call(binding.call) &&
               std::abs(other->range.start - binding.range.start) < kTimeTolerance;
      });
  const bool has_ended = binding.range.end < (previous ? previous->range.end : kMaxTimestamp);
  const Timestamp earliest_media_time = binding.get_earliest_media_time();
  for (const Endpoint& endpoint : {binding.local, binding.local_rtcp}) {
    if (has_ended) changes_.push_back({binding.range.end, 0, endpoint, binding.call, true});
    if (is_new) {
      changes_.push_back(
          {binding.range.start, earliest_media_time, endpoint, binding.call, false, is_duplicate});
    }
    if (is_new && !binding.is_shed) {
      filters_.capture_endpoint(endpoint, binding.call.leg, earliest_media_time);
      if (!find_discards(binding, endpoint).is_empty())
        late_bindings_.push_back({state_.now + kBacklogTime, binding.id, endpoint});
    }
    if (binding.local == binding.local_rtcp) break;
  }
  if (!is_new) return;
  for (const uint32_t index : state_.streams.find_slots(binding.local)) {
    Stream& stream = state_.streams.get_slot(index);
    if (!stream.ranges.back().verdict.is_attributed_to(binding.call))
      filters_.yield_shed_filter(stream, binding);
  }
}

TimeRange Attributor::find_discards(const MediaBinding& binding, const Endpoint& endpoint) const {
  return discards_.find_overlap(
      endpoint, {binding.get_earliest_media_time(), binding.range.end},
      [&](const Discard& discard) { return !binding.call.has_leg(discard.known_call); });
}

void Attributor::report_late_bindings(Timestamp time) {
  std::erase_if(late_bindings_, [&](const LateBinding& late) {
    if (late.report_time > time) return false;
    for (const MediaBinding* binding : state_.bindings.find_bindings(late.endpoint)) {
      if (binding->id == late.id)
        report_discarded_packets(binding->call.leg, late.endpoint, find_discards(*binding, late.endpoint));
    }
    return true;
  });
}

void Attributor::report_discarded_packets(const LegId& leg, const Endpoint& endpoint, const TimeRange& range,
                                          const Verdict& earlier_verdict) {
  if (range.is_empty()) return;
  pb::GapRecord& gap = state_.add_gap(
      leg, range, "late_binding",
      "Packets on " + format_endpoint(endpoint) + " were discarded before their call was known");
  if (earlier_verdict.is_captured()) *gap.mutable_holder() = to_proto(earlier_verdict.call.leg);
}

void Attributor::report_released_packets(const Stream& stream, size_t range_index, const Verdict& verdict) {
  const StreamRange& range = stream.ranges[range_index];
  // A pending range's released packets had the verdict of the range that it was split from.
  const Verdict& replaced =
      stream.ranges[range_index - (range.state == State::kPending && range_index > 0)].verdict;
  TimeRange released = range.released;
  for (const StreamRange& next : std::span(stream.ranges).subspan(range_index + 1)) {
    if (next.state != State::kPending || next.released.is_empty()) break;
    released = enclose_ranges(released, next.released);
  }
  if (released.is_empty() || (verdict.is_attributed() && verdict.has_same_owner(replaced))) return;
  for (const LegId& leg : verdict.get_affected_legs()) {
    if (std::ranges::count(replaced.get_affected_legs(), leg) == 0)
      report_discarded_packets(leg, stream.get_local_endpoint(), released, replaced);
  }
}

void Attributor::link_ended_bindings(const LegIdentity& identity) {
  for (MediaBinding& binding : state_.bindings.list_leg_bindings(identity.leg)) {
    if (binding.range.end == kMaxTimestamp || binding.range.end <= identity.call_start ||
        binding.call.root != identity.leg || identity.root == identity.leg)
      continue;
    binding.call.root = identity.root;
    add_binding(binding);
    for (const Endpoint& endpoint : {binding.local, binding.local_rtcp}) {
      for (const uint32_t index : state_.streams.find_slots(endpoint))
        reopen_ranges(state_.streams.get_slot(index));
    }
  }
}

void Attributor::update_identity(const MediaBinding& previous, const MediaBinding& binding) {
  for (const Endpoint& endpoint : {binding.local, binding.local_rtcp}) {
    for (const uint32_t index : state_.streams.find_slots(endpoint)) {
      Stream& stream = state_.streams.get_slot(index);
      for (StreamRange& range : stream.ranges) {
        if (!range.verdict.is_attributed_to(previous.call)) continue;
        stream.needs_shed_filter |= binding.is_shed;
        range.verdict.call.root = binding.call.root;
        range.verdict.is_shed |= binding.is_shed;
      }
    }
  }
}

void Attributor::apply_change(const BindingChange& change) {
  for (const uint32_t index : state_.streams.find_slots(change.endpoint)) {
    Stream& stream = state_.streams.get_slot(index);
    // A callee's bindings do not name the root, and those of a partitioned B2BUA arrive after the verdict.
    for (StreamRange& range : stream.ranges) {
      if (range.verdict.is_attributed() && !range.verdict.is_attributed_to(change.call))
        range.verdict.call.root = state_.bindings.find_root(range.verdict.call);
    }
    if (change.is_end) {
      // Without an SSRC, nothing would distinguish the next call's first packets.
      if (!has_ssrc(stream)) split_range(stream, change.time);
      if (stream.has_shed_filter) filters_.update_shed_filter(stream);
    } else if (change.is_duplicate) {
      reopen_ranges(stream);
    } else if (!stream.find_range(change.time).verdict.is_attributed_to(change.call)) {
      const size_t range_index = stream.find_range_index(change.time);
      const bool is_running = stream.key.kind == StreamKind::kRtp &&
                              stream.get_last_packet_time(range_index) >= change.time &&
                              stream.get_run_start(range_index) < change.earliest_media_time;
      split_range(stream, is_running ? change.earliest_media_time : change.time);
      // The early split has no effect if a later range already exists.
      if (is_running && stream.find_range(change.time).start != change.earliest_media_time) {
        split_range(stream, change.time);
      }
      reopen_ranges(stream);
    }
  }
}

void Attributor::split_range(Stream& stream, Timestamp time) {
  if (time > stream.last_time) {
    if (std::exchange(stream.needs_new_range, true)) return;
  } else {
    const size_t index = stream.find_range_index(time);
    const StreamRange& range = stream.ranges[index];
    if (time <= range.start || time > stream.get_last_packet_time(index)) return;
    const bool is_last = index + 1 == stream.ranges.size();
    StreamRange remainder{
        .start = time,
        .previous_packet_time = time - 1,
        .first_prefix = range.first_prefix,
        .start_counters = is_last ? stream.counters : stream.ranges[index + 1].start_counters,
        .start_errors = is_last ? stream.errors : stream.ranges[index + 1].start_errors,
        .is_continuous = true,
        .is_mixed = range.is_mixed,
        .origins = range.origins,
        .released = intersect_ranges(range.released, {time, kMaxTimestamp})};
    stream.ranges[index].released = intersect_ranges(range.released, {0, time});
    stream.ranges.insert(stream.ranges.begin() + index + 1, std::move(remainder));
    state_.streams.queue_stream(stream);
  }
  for (const StreamId id : stream.dependents) {
    if (Stream* dependent = state_.streams.find_stream(id)) split_range(*dependent, time);
  }
}

void Attributor::reopen_ranges(Stream& stream, int depth) {
  bool has_reopened = false;
  for (StreamRange& range : stream.ranges) {
    if (range.verdict.is_attributed()) continue;
    has_reopened |= range.state == State::kFinal;
    if (range.state == State::kFinal) range.state = State::kProvisional;
    range.next_evaluation_time = 0;
    state_.streams.queue_stream(stream);
  }
  if (!has_reopened || depth == kMaxHopCount) return;
  for (const StreamId id : stream.dependents) {
    if (Stream* dependent = state_.streams.find_stream(id)) reopen_ranges(*dependent, depth + 1);
  }
}

void Attributor::evaluate_ranges() {
  report_late_bindings(state_.now);
  std::erase_if(changes_, [&](const BindingChange& change) {
    if (change.time > state_.now) return false;
    apply_change(change);
    return true;
  });
  // A forwarded copy depends on the verdict of the received stream.
  std::vector<Stream*> sent_streams;
  for (const StreamId id : state_.streams.take_queued_streams()) {
    Stream& stream = *state_.streams.find_stream(id);
    if (stream.is_received) {
      evaluate_stream(stream, 0);
    } else {
      sent_streams.push_back(&stream);
    }
  }
  for (Stream* stream : sent_streams) evaluate_stream(*stream, 0);
}

void Attributor::finalize_ranges() {
  report_late_bindings(kMaxTimestamp);
  evaluate_ranges();
  for (const Duration minimum_age : {kMinEvaluationAge, kMaxPendingTime}) {
    for (int pass = 0; pass < kMaxHopCount; ++pass) {
      for (const StreamId id : state_.streams.take_queued_streams()) {
        evaluate_stream(*state_.streams.find_stream(id), minimum_age);
      }
    }
  }
}

void Attributor::evaluate_stream(Stream& stream, Duration minimum_age) {
  std::optional<size_t> first_changed_index;
  for (size_t index = 0; index < stream.ranges.size(); ++index) {
    const StreamRange& range = stream.ranges[index];
    if (range.state == State::kFinal) continue;
    const Duration age = std::max(state_.now - range.start, minimum_age);
    const bool is_due =
        age >= kMinEvaluationAge && (range.next_evaluation_time <= state_.now || minimum_age > 0);
    // The receiver does not wait for the verdict of unrelated UDP.
    if (is_due && update_range(stream, index, age) && !first_changed_index &&
        (has_ssrc(stream) || range.verdict.kind != Verdict::Kind::kUnknown)) {
      first_changed_index = index;
    }
    if (range.state != State::kFinal) state_.streams.queue_stream(stream);
  }
  if (!first_changed_index || !stream.is_sent || stream.key.kind == StreamKind::kIcmp) return;
  if (const std::string* receiver = state_.find_remote_owner(stream.key.destination.address, state_.now)) {
    send_attribution(stream, *first_changed_index, *receiver);
  }
}

bool Attributor::update_range(Stream& stream, size_t range_index, Duration age) {
  StreamRange& range = stream.ranges[range_index];
  Evaluation evaluation = evaluate_range(state_, stream, range_index);
  // A node that lags behind this one cannot answer yet, so the request is repeated at doubling intervals.
  range.needs_request |= range.state == State::kProvisional &&
                         std::has_single_bit(static_cast<uint64_t>(age / kEvaluationInterval));
  if (evaluation.awaited_node && age >= kRequestAge && std::exchange(range.needs_request, false)) {
    range.has_sent_request = true;
    send_request(stream, range, *evaluation.awaited_node);
  }
  if (!range.has_lost_evidence) {
    range.unconfirmed_owner = evaluation.unconfirmed_owner.value_or(LegId{});
  } else if (needs_lost_evidence(stream, range_index, evaluation)) {
    withhold_range(range, evaluation);
  }
  const bool was_pending = range.state == State::kPending;
  if (was_pending && !evaluation.is_final && evaluation.verdict.kind == Verdict::Kind::kAmbiguous &&
      age < kMaxPendingTime && !is_verdict_urgent(state_, stream, range_index)) {
    return false;
  }
  const bool is_changed = was_pending || !evaluation.verdict.has_same_owner(range.verdict);
  if (is_changed) set_verdict(stream, range_index, evaluation);
  const bool can_change = evaluation.awaited_node || evaluation.expects_revision ||
                          has_undecided_origin(state_, range) ||
                          can_binding_arrive(state_, stream, range, age);
  range.state = evaluation.is_final || !can_change ? State::kFinal : State::kProvisional;
  range.next_evaluation_time = state_.now + kEvaluationInterval;
  if (is_changed || range.state == State::kFinal) trace_verdict(state_, stream, range);
  return is_changed;
}

void Attributor::set_verdict(Stream& stream, size_t range_index, Evaluation& evaluation) {
  StreamRange& range = stream.ranges[range_index];
  Verdict& verdict = evaluation.verdict;
  if (verdict.is_attributed()) {
    if (verdict.evidence == Evidence::kUpstream) localize_call(verdict.call, evaluation.matches);
    verdict.call = state_.bindings.select_media_leg(verdict.call);
  }

  report_released_packets(stream, range_index, verdict);
  const bool was_provisional = range.state == State::kProvisional;
  range.verdict = std::move(verdict);
  stream.needs_shed_filter |= range.verdict.is_shed;
  reporter_.add_verdict(stream, range_index, evaluation.matches);
  if (range.verdict.is_captured() && !range.is_continuous && stream.key.kind != StreamKind::kIcmp) {
    const bool has_own_binding = std::ranges::any_of(evaluation.matches, [&](const BindingMatch& match) {
      return range.verdict.is_attributed_to(match.binding->call);
    });
    filters_.capture_endpoint(stream.get_local_endpoint(), range.verdict.call.leg,
                              range.start - (has_own_binding ? 0 : kEarlyMediaTime));
  }
  if (!was_provisional) return;
  for (const StreamId id : stream.dependents) {
    if (Stream* dependent = state_.streams.find_stream(id)) reopen_ranges(*dependent);
  }
}

}  // namespace callcap

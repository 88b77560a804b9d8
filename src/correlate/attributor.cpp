#include "correlate/attributor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "attribution/call_end.h"
#include "attribution/dialog_route.h"
#include "attribution/evidence_text.h"
#include "attribution/late_bindings.h"
#include "attribution/scope_evidence.h"
#include "base/partition_limit.h"
#include "correlate/translated_bindings.h"
#include "records/conversions.h"

namespace callcap {
namespace {

using State = StreamRange::State;

// Ages of a range.
constexpr Duration kRequestAge = 1800 * kMillisecond;
constexpr Duration kSpeculativeAge = kMinute;
// A contested range stays provisional for up to this time after its last packet.
constexpr Duration kMaxContestedTime = 5 * kMinute;

// In a sender's backlog, the end of a binding arrives within this time after its start. The binding's receipt
// is published later.
constexpr Duration kBacklogTime = kAttributionDelay - 2 * kTickInterval;
// A periodic sender whose watermark is older than this is silent.
constexpr Duration kSilenceTimeout = 3 * kSecond;
// The bindings of a silent sender arrive at once, and a range can be evaluated before the one that it depends
// on. The longest such chain is RTCP, its received RTP, and the forwarded copy of that.
constexpr uint8_t kEvaluationCountAfterSilence = 3;
// Bounds the chains of forwarded copies that one change or one final evaluation follows.
constexpr int kMaxHopCount = 8;
// Lets the end of a wait reach the last range of that longest chain, at the longest interval.
constexpr Duration kUpstreamWaitMargin = (kEvaluationCountAfterSilence + 1) * kMaxEvaluationInterval;
// From the end of a slice until the watermarks for kCallEndCheckDelay are requested.
constexpr Duration kCallEndRequestDelay = kTimeTolerance + kTickInterval;
// Of other UDP that looks like one RTP stream.
constexpr uint32_t kMaxChanceRtpPacketCount = 2;

void set_root(Verdict& verdict, const LegId& root) {
  CallReference call = verdict.get_call();
  call.root = root;
  verdict.refine_call(call);
}

// Interpolates the counters of `stream` at `time`, which is inside the given range.
StreamCounters estimate_counters(const Stream& stream, size_t range_index, Timestamp time) {
  const StreamRange& range = stream.ranges[range_index];
  const StreamCounters& first = range.start_counters;
  const StreamCounters& last = range_index + 1 < stream.ranges.size()
                                   ? stream.ranges[range_index + 1].start_counters
                                   : stream.counters;
  const double share = static_cast<double>(time - range.start) /
                       static_cast<double>(stream.get_last_packet_time(range_index) + 1 - range.start);
  const auto interpolate_count = [&]<typename Count>(Count start, Count end) {
    return start + static_cast<Count>(static_cast<double>(end - start) * share);
  };
  return {interpolate_count(first.byte_count, last.byte_count),
          interpolate_count(first.packet_count, last.packet_count),
          interpolate_count(first.forwarded_packet_count, last.forwarded_packet_count)};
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

// Returns this node's reference to the call that another node names `call`.
CallReference localize_call(CallReference call, const BindingMatches& matches) {
  const auto get_rank = [&](const BindingMatch& match) {
    const CallReference& other = match.binding->call;
    return std::tuple(call.is_same_call(other), other.call_start <= call.time + kTimeTolerance,
                      other.call_start);
  };
  const auto best = std::ranges::max_element(matches, {}, get_rank);
  if (best == matches.end() || !call.is_same_call(best->binding->call)) return call;
  const Timestamp time = call.time;
  call = best->binding->call;
  call.time = time;
  call.call_start = std::min(call.call_start, time);
  return call;
}

// The gateway after a failover reports a later call start, like a reuse of the LegId. A proxy that has missed
// nothing since the real start knows that the call has continued.
Timestamp find_reuse_time(const EngineState& state, const MediaBinding& binding) {
  const Timestamp time = state.bindings.find_reuse_time(binding.call);
  const Timestamp latest_start = binding.call_start + kTimeTolerance;
  if (time <= latest_start || binding.call_start == 0 || binding.sender.empty() || binding.hep.is_copy())
    return time;
  MediaBinding setup = binding;
  setup.range = {binding.call_start, binding.range.start};
  setup.call.time = latest_start;
  return state.coverage.covers_binding(setup, setup.range) ? state.bindings.find_reuse_time(setup.call)
                                                           : time;
}

// True if another node gives the packets of a range to their previous owner until it learns otherwise.
bool is_verdict_urgent(const EngineState& state, const Stream& stream, size_t range_index) {
  return stream.is_sent && stream.ranges[range_index].previous_owner != LegId{} &&
         state.find_remote_owner(stream.key.destination.address, state.now);
}

// True if this node got `address` from another one so recently that an isolated proxy may not know that yet.
bool is_new_owner(const EngineState& state, const IpAddress& address) {
  const std::vector<AddressOwner>& history = state.topology->get_history(address);
  return std::ranges::any_of(history, [&](const AddressOwner& owner) {
    const auto is_predecessor = [&](const AddressOwner& other) {
      return other.node != owner.node && other.range.start < owner.range.start;
    };
    return owner.node == state.options.node && state.now < owner.range.start + kMaxContestedTime &&
           std::ranges::any_of(history, is_predecessor);
  });
}

// T.38, ICMP errors and single RTP packets are like unrelated traffic, so they count only on a port of RTP.
bool may_be_media(const StreamTable& streams, const Stream& stream) {
  const StreamKind kind = stream.key.kind;
  if (kind != StreamKind::kRtp && kind != StreamKind::kUdp && kind != StreamKind::kIcmp) return true;
  const auto slots = streams.find_slots(stream.get_local_endpoint());
  const auto is_rtp = [](const Stream& other) {
    return other.key.kind == StreamKind::kRtp && other.counters.packet_count > kMaxChanceRtpPacketCount;
  };
  return is_rtp(stream) ||
         std::ranges::any_of(slots.last(std::min(slots.size(), kMaxUnsharedCount)),
                             [&](uint32_t index) { return is_rtp(streams.get_slot(index)); });
}

// A forwarded or transcoded copy, and the RTCP of a stream, get their verdict only after the stream itself.
// Inheriting a time, and not a state, lets ranges that are evidence for each other become final.
Timestamp find_upstream_wait_time(const EngineState& state, const StreamRange& range, bool awaits_upstream) {
  if (awaits_upstream && state.now > range.start + kMaxProvisionalAge) return state.now;
  Timestamp time = range.upstream_wait_time;
  for (const StreamVersion& version : range.evidence_streams)
    time = std::max(time, state.streams.find_stream(version.id)->find_range(range.start).upstream_wait_time);
  return time;
}

// True if the packets of an unattributed range are worth keeping for a binding that is delayed.
bool can_binding_arrive(const EngineState& state, const Stream& stream, const StreamRange& range,
                        Duration age) {
  if (range.remaining_evaluation_count > 0) return true;
  // A node that has sent no binding recently is not known to be silent.
  const bool has_spare_memory = state.deferred_byte_count < state.options.memory_limit / 64;
  const bool is_unknown = range.verdict.get_kind() == Verdict::Kind::kUnknown;
  if (state.is_isolated() && age < kMaxPartitionDuration && (range.may_be_media || !is_unknown)) return true;
  if (!stream.key.has_ssrc() && is_unknown) return age < kAttributionDelay;
  // A restarted engine can read its backlog before its peers deliver their bindings again.
  if (has_spare_memory && state.now < state.delayed_until + kSilenceTimeout + kAttributionDelay) return true;
  // The evaluations of the range have requested this watermark.
  if ((has_spare_memory || !range.verdict.candidates.empty()) && age < kMaxPartitionDuration &&
      state.coverage.has_silent_idle_source(range.start + kTimeTolerance))
    return true;
  if (has_spare_memory && age >= kSpeculativeAge)
    return is_new_owner(state, stream.get_local_endpoint().address);
  return age < (has_spare_memory ? kSpeculativeAge : kMaxProvisionalAge);
}

// A node that lags behind this one cannot answer yet, so requests are repeated whenever the age has doubled.
bool has_age_doubled(const StreamRange& range, Duration age) {
  const auto get_exponent = [](Duration value) {
    return std::bit_width(static_cast<uint64_t>(std::max<Duration>(value, 0) / kEvaluationInterval));
  };
  return get_exponent(age) > get_exponent(range.evaluation_time - range.start);
}

void retain_evidence_streams(StreamTable& streams, const StreamRange& range, Timestamp next_evaluation_time) {
  for (const StreamVersion& version : range.evidence_streams) {
    Timestamp& needed_until = streams.find_stream(version.id)->needed_until;
    needed_until = std::max(needed_until, next_evaluation_time + kEvaluationInterval);
  }
}

// Returns the fields of a range on which the handling of its deferred tracks depends, besides its owner.
auto get_track_conditions(const StreamRange& range) {
  return std::tuple(range.state, range.verdict.has_unknown_candidate, range.may_be_media);
}

// The removal of a stream that eliminated an ended call does not make that call a candidate again.
void remove_eliminated_candidates(const StreamRange& range, Evaluation& evaluation) {
  const bool has_new_evidence = range.state == State::kPending || range.next_evaluation_time == 0;
  if (!range.has_lost_evidence || has_new_evidence) return;
  for (const BindingMatch& match : evaluation.matches) {
    const CallReference& call = match.binding->call;
    const auto is_leg_of_call = [&](const LegId& leg) { return call.has_leg(leg); };
    if (match.phase == BindingMatch::Phase::kEnded &&
        std::ranges::none_of(range.verdict.candidates, is_leg_of_call) &&
        !is_holder(evaluation.matches, call))
      std::erase_if(evaluation.verdict.candidates, is_leg_of_call);
  }
}

void trace_verdict(const EngineState& state, const Stream& stream, const StreamRange& range,
                   const RangeEvidence& evidence) {
  if (!spdlog::should_log(spdlog::level::trace)) return;
  std::vector<uint16_t> legs;
  for (const LegId& leg : range.verdict.get_affected_legs()) legs.push_back(leg.tag_hash);
  spdlog::trace("{} at {}: {} ssrc={:08x} from {}: {} evidence={} legs={:04x} final={} lost_evidence={} {}",
                state.options.node, format_time(state.now), format_addresses(stream.key), stream.key.ssrc,
                format_time(range.start), pb::AttributedRange::Kind_Name(to_proto(range).kind()),
                get_evidence_name(range.verdict.evidence), fmt::join(legs, ","), range.state == State::kFinal,
                range.has_lost_evidence, format_evidence(evidence));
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
  for (const Endpoint& endpoint : {binding.local, binding.local_rtcp, binding.peer, binding.peer_rtcp})
    filters_.prefetch_filter(endpoint);
  state_.streams.prefetch_slots(binding.local);
  state_.streams.prefetch_slots(binding.local_rtcp);
  state_.coverage.add_binding_source(binding.sender);
  binding.is_tapped = state_.topology->get_sites().empty();
  if (std::optional<MediaBinding> translated = update_translated_binding(state_.bindings, binding))
    add_binding(*std::move(translated));
  binding.call.reuse_time = find_reuse_time(state_, binding);
  const std::optional<MediaBinding> previous = state_.bindings.store_binding(binding, state_.now);
  const bool is_new = !previous;
  if (!is_new && (previous->call.root != binding.call.root || previous->is_shed != binding.is_shed)) {
    update_identity(*previous, binding);
  }
  const bool is_duplicate =
      is_new &&
      std::ranges::any_of(state_.bindings.list_call_bindings(binding.call, binding.local),
                          [&](const MediaBinding* other) {
                            return other->id != binding.id && other->peer == binding.peer &&
                                   other->local_rtcp == binding.local_rtcp &&
                                   std::abs(other->range.start - binding.range.start) < kTimeTolerance;
                          });
  const bool has_ended = binding.range.end < (previous ? previous->range.end : kMaxTimestamp);
  for (const Endpoint& endpoint : binding.list_endpoints()) {
    BindingChange change = make_change(binding, endpoint);
    change.is_duplicate = is_duplicate;
    if (has_ended && binding.has_local()) {
      BindingChange& end = changes_.emplace_back(change);
      end.time = binding.range.end;
      end.is_end = true;
    }
    if (is_new) changes_.push_back(change);
    if (!is_new || binding.is_shed) continue;
    if (binding.has_local())
      filters_.capture_endpoint(endpoint, binding.call.leg, change.earliest_media_time);
    if (!find_discards(binding, endpoint).is_empty())
      late_bindings_.push_back({state_.now + kBacklogTime, binding.id, endpoint});
  }
  // Media of the peer can also use a local port that no SDP announced.
  if (is_new && !binding.is_shed && binding.has_local() && binding.has_peer()) {
    for (const Endpoint& endpoint : {binding.peer, binding.peer_rtcp})
      filters_.capture_endpoint(endpoint, binding.call.leg, binding.get_earliest_media_time());
  }
  if (is_new && !binding.is_shed && binding.hep.is_copy() && binding.has_local() && binding.has_peer())
    report_media_before_copy(binding);
  if (is_new && !binding.is_shed && binding.hep.is_copy() && !binding.has_local())
    check_media_before_offer(binding);
  if (has_ended && !binding.has_local()) filters_.add_unannounced_port(binding, binding.range);
  if (!is_new || !binding.has_local()) return;
  for (const uint32_t index : find_affected_slots(make_change(binding, binding.local))) {
    Stream& stream = state_.streams.get_slot(index);
    if (!stream.ranges.back().verdict.is_attributed_to(binding.call))
      filters_.yield_shed_filter(stream, binding);
  }
}

void Attributor::check_media_before_offer(const MediaBinding& offer) {
  const TimeRange window = {offer.get_capture_time() - offer.hep.get_max_delay(),
                            offer.call_start - kTimeTolerance};
  for (const uint32_t slot : state_.streams.find_undecided_slots(offer.peer)) {
    const Stream& stream = state_.streams.get_slot(slot);
    const StreamRange& range = stream.ranges.front();
    // A range that stays pending after its first evaluation has a candidate.
    const bool has_candidate = range.state == State::kPending
                                   ? state_.now > range.start + kMinEvaluationAge + kTickInterval
                                   : range.verdict.get_kind() != Verdict::Kind::kUnknown;
    if (stream.key.kind == StreamKind::kRtp && window.contains(stream.first_time) && !has_candidate)
      state_.coverage.add_hidden_hep_delay({window.start, state_.now + kMinute});
  }
}

void Attributor::report_media_before_copy(const MediaBinding& binding) {
  const TimeRange window = {binding.get_capture_time() - binding.hep.get_max_delay(),
                            binding.call_start - kTimeTolerance};
  if (window.is_empty()) return;
  // Only further media can show that later copies are as late.
  const TimeRange outage = {window.start, state_.now + kMinute};
  const auto has_no_call = [](const Discard& discard) { return discard.known_call == LegId{}; };
  TimeRange range = discards_.find_overlap(binding.local, window, has_no_call);
  // The port of a party behind a NAT is in no SDP.
  if (!binding.is_nat_of_peer(binding.signaling_address) || binding.signaling_address.is_unspecified())
    range = intersect_ranges(range, discards_.find_overlap(binding.peer, window, has_no_call));
  bool has_no_other_call = !range.is_empty();
  Timestamp start = range.is_empty() ? kMaxTimestamp : range.start;
  const Timestamp copy_time = std::max(binding.range.start, binding.call_start);
  for (const uint32_t slot : find_affected_slots(make_change(binding, binding.local))) {
    const Stream& stream = state_.streams.get_slot(slot);
    if (stream.key.kind != StreamKind::kRtp ||
        (!binding.is_party(stream.key.source) && !binding.is_party(stream.key.destination)))
      continue;
    for (size_t index = 0; index < stream.ranges.size(); ++index) {
      const Timestamp run_start = stream.get_run_start(index);
      // A caller cannot send to a port before the answer has announced it.
      if (binding.peer_party == Party::kCaller && binding.is_local(stream.key.destination) &&
          TimeRange{window.end, binding.range.start - kTimeTolerance}.contains(run_start) &&
          std::ranges::all_of(state_.bindings.find_bindings(binding.local), [&](const MediaBinding* other) {
            return other->id == binding.id || other->range.start > run_start ||
                   other->range.end + kTimeTolerance < run_start;
          })) {
        state_.coverage.add_hidden_hep_delay(outage);
        // The gap for its first packets would go to the previous call with the LegId.
        if (run_start < binding.call_start) start = std::min(start, run_start);
      }
      if (!window.contains(run_start)) continue;
      const Verdict& verdict = stream.ranges[index].verdict;
      // Only the other leg of a B2BUA has named the call of such media.
      if (verdict.evidence == Evidence::kForwardedOriginal) state_.coverage.add_hidden_hep_delay(outage);
      if (verdict.is_attributed()) continue;
      const bool is_outside = is_outside_other_calls(state_.bindings, binding, run_start);
      has_no_other_call |= is_outside;
      if (is_outside || binding.hep.is_late || state_.coverage.may_hide_hep_delay(state_.now)) {
        start = std::min(start, stream.ranges[index].start);
      } else {
        earlier_runs_.push_back({stream.id, stream.ranges[index].start, binding.call.leg, copy_time});
      }
    }
  }
  if (has_no_other_call) state_.coverage.add_hidden_hep_delay(outage);
  if (start != kMaxTimestamp) add_late_copy_gap(binding.call.leg, binding.local, start, copy_time);
}

void Attributor::add_late_copy_gap(const LegId& leg, const Endpoint& local, Timestamp start,
                                   Timestamp copy_time) {
  // A sender that is older than its call is attributed only from shortly after the answer. The previous call
  // with the LegId gets the gap of a slice that begins in its time.
  state_.add_gap(leg, {start, copy_time + kSecond + kSliceDuration}, "late_copy",
                 "Packets on " + format_endpoint(local) + " preceded the HEP copy of their SDP");
  state_.output.records.back().set_time(copy_time);
}

void Attributor::report_earlier_runs(Timestamp time) {
  std::erase_if(earlier_runs_, [&](const EarlierRun& run) {
    const Stream* stream = state_.streams.find_stream(run.stream);
    if (!stream || stream->find_range(run.start).verdict.is_attributed()) return true;
    if (time < run.copy_time + kAssumedHepDelay + kEvaluationInterval) return false;
    add_late_copy_gap(run.leg, stream->get_local_endpoint(), run.start, run.copy_time);
    return true;
  });
}

Attributor::BindingChange Attributor::make_change(const MediaBinding& binding, const Endpoint& endpoint) {
  return {
      .time = binding.range.start,
      .earliest_media_time = binding.has_local() ? binding.get_earliest_media_time() : binding.range.start,
      .endpoint = endpoint,
      .peer = !binding.has_local()        ? Endpoint{}
              : endpoint == binding.local ? binding.peer
                                          : binding.peer_rtcp,
      .nat_address = binding.is_offer() || binding.signaling_address == binding.peer.address
                         ? IpAddress{}
                         : binding.signaling_address,
      .call = binding.call,
      .earliest_affected_time =
          binding.call_start - kMaxStaleTime - (binding.hep.is_copy() ? binding.hep.get_max_delay() : 0),
      .has_remote_clock = binding.has_remote_clock()};
}

StreamTable::Slots Attributor::find_affected_slots(const BindingChange& change) const {
  const StreamTable& streams = state_.streams;
  if (const auto all = streams.find_slots(change.endpoint); all.size() <= kMaxUnsharedCount)
    return {all.begin(), all.end()};
  // An address that many calls share does not make the call a candidate for a stream that has an owner.
  StreamTable::Slots slots = streams.find_undecided_slots(change.endpoint);
  std::ranges::copy(streams.find_slots(change.peer), std::back_inserter(slots));
  if (!change.nat_address.is_unspecified())
    std::ranges::copy(streams.find_slots(change.endpoint, change.nat_address), std::back_inserter(slots));
  return slots;
}

TimeRange Attributor::find_discards(const MediaBinding& binding, const Endpoint& endpoint) const {
  // The call's last RTCP can start after its end, and a sender can outlast it.
  const auto is_new_evidence = [&](const Discard& discard) {
    return !binding.call.has_leg(discard.known_call) ||
           std::max(binding.range.start, discard.range.start) < discard.known_since - kTimeTolerance;
  };
  return discards_.find_overlap(endpoint,
                                {binding.get_earliest_media_time(), binding.range.end + kTimeTolerance},
                                is_new_evidence, kMaxTrailDuration);
}

void Attributor::report_late_bindings(Timestamp time) {
  std::erase_if(late_bindings_, [&](const LateBinding& late) {
    if (late.report_time > time) return false;
    if (const MediaBinding* binding = state_.bindings.find_binding(late.id))
      report_discarded_packets(binding->call.leg, late.endpoint, find_discards(*binding, late.endpoint));
    return true;
  });
}

void Attributor::report_discarded_packets(const LegId& leg, const Endpoint& endpoint, const TimeRange& range,
                                          const Verdict& earlier_verdict, bool is_ambiguous) {
  if (range.is_empty()) return;
  pb::GapRecord& gap = state_.add_gap(
      leg, range, is_ambiguous ? "ambiguous" : "late_binding",
      "Packets on " + format_endpoint(endpoint) + " were discarded before their call was known");
  if (earlier_verdict.is_captured()) *gap.mutable_holder() = to_proto(earlier_verdict.get_call().leg);
  if (earlier_verdict.is_attributed()) return;
  // An earlier candidate has the packets or a gap, and can be another leg of the same call.
  for (const LegId& candidate : earlier_verdict.get_affected_legs()) {
    const auto joins_legs = [&](const MediaBinding* binding) {
      return binding->call.has_leg(leg) && binding->call.has_leg(candidate);
    };
    if (!gap.has_holder() || std::ranges::any_of(state_.bindings.find_bindings(endpoint), joins_legs))
      *gap.mutable_holder() = to_proto(candidate);
  }
}

void Attributor::report_released_packets(const Stream& stream, size_t range_index, const Verdict& verdict) {
  const StreamRange& range = stream.ranges[range_index];
  // A pending range's released packets had the verdict of the range that it was split from.
  size_t replaced_index = range_index;
  while (replaced_index > 0 && stream.ranges[replaced_index].state == State::kPending) --replaced_index;
  const Verdict& replaced = stream.ranges[replaced_index].verdict;
  TimeRange released = range.released;
  for (const StreamRange& next : std::span(stream.ranges).subspan(range_index + 1)) {
    if (next.state != State::kPending || next.released.is_empty()) break;
    released = enclose_ranges(released, next.released);
  }
  if (released.is_empty() || (verdict.is_attributed() && verdict.has_same_owner(replaced))) return;
  for (const LegId& leg : verdict.get_affected_legs()) {
    if (std::ranges::count(replaced.get_affected_legs(), leg) == 0)
      report_discarded_packets(leg, stream.get_local_endpoint(), released, replaced,
                               replaced.is_captured() && !verdict.is_attributed());
  }
}

void Attributor::link_ended_bindings(const LegIdentity& identity) {
  for (MediaBinding& binding : state_.bindings.list_leg_bindings(identity.leg)) {
    if (binding.range.end == kMaxTimestamp || binding.range.end <= identity.call_start ||
        binding.call.root != identity.leg || identity.root == identity.leg)
      continue;
    binding.call.root = identity.root;
    add_binding(binding);
    for (const Endpoint& endpoint : binding.list_endpoints()) {
      for (const uint32_t index : state_.streams.find_undecided_slots(endpoint))
        reopen_ranges(state_.streams.get_slot(index), 0);
    }
  }
}

void Attributor::update_identity(const MediaBinding& previous, const MediaBinding& binding) {
  for (const Endpoint& endpoint : binding.list_endpoints()) {
    for (const uint32_t index : state_.streams.find_slots(endpoint)) {
      Stream& stream = state_.streams.get_slot(index);
      for (StreamRange& range : stream.ranges) {
        if (!range.verdict.is_attributed_to(previous.call)) continue;
        if (binding.is_shed) state_.streams.request_shed_filter(stream);
        set_root(range.verdict, binding.call.root);
        range.verdict.is_shed |= binding.is_shed;
      }
    }
  }
}

void Attributor::apply_change(const BindingChange& change) {
  const bool is_shared = state_.streams.count_streams(change.endpoint) > kMaxUnsharedCount;
  for (const uint32_t index : find_affected_slots(change)) {
    Stream& stream = state_.streams.get_slot(index);
    // Every call on a shared address would otherwise add a range to each undecided stream of the others.
    if (is_shared && !change.has_party(stream.key.source) && !change.has_party(stream.key.destination)) {
      if (!change.is_end && stream.ranges.back().start >= change.earliest_affected_time)
        reopen_ranges(stream, change.earliest_affected_time);
      continue;
    }
    if (stream.last_time < change.earliest_affected_time && stream.needs_new_range && !stream.has_shed_filter)
      continue;
    // A callee's bindings do not name the root, and those of a partitioned B2BUA arrive after the verdict.
    for (StreamRange& range : stream.ranges) {
      if (range.verdict.is_attributed() && !range.verdict.is_attributed_to(change.call))
        set_root(range.verdict, state_.bindings.find_root(range.verdict.get_call()));
    }
    if (change.is_end) {
      // Without an SSRC, nothing would distinguish the next call's first packets.
      if (!stream.key.has_ssrc()) split_range(stream, change.time);
      if (stream.has_shed_filter) filters_.update_shed_filter(stream);
      reopen_ranges(stream, change.earliest_affected_time);
    } else if (change.is_duplicate) {
      reopen_ranges(stream, change.earliest_affected_time);
    } else if (!stream.find_range(change.time).verdict.is_attributed_to(change.call)) {
      const size_t range_index = stream.find_range_index(change.time);
      const bool is_running = stream.key.kind == StreamKind::kRtp &&
                              stream.get_last_packet_time(range_index) >= change.time &&
                              stream.get_run_start(range_index) < change.earliest_media_time;
      if (is_running) split_range(stream, change.earliest_media_time);
      if (!stream.key.has_ssrc() && change.has_remote_clock)
        split_range(stream, change.time - kTimeTolerance);
      split_range(stream, change.time);
      reopen_ranges(stream, change.earliest_affected_time);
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
    StreamRange remainder{.start = time,
                          .previous_packet_time = time - 1,
                          .first_prefix = range.first_prefix,
                          .start_counters = estimate_counters(stream, index, time),
                          .start_errors = is_last ? stream.errors : stream.ranges[index + 1].start_errors,
                          .is_continuous = true,
                          .is_mixed = range.is_mixed,
                          .origins = range.origins,
                          .numbering_sources = range.numbering_sources,
                          .has_lost_evidence = range.has_lost_evidence && !range.verdict.is_attributed(),
                          .is_reported = range.is_reported,
                          .released = intersect_ranges(range.released, {time, kMaxTimestamp})};
    stream.ranges[index].released = intersect_ranges(range.released, {0, time});
    stream.ranges.insert(stream.ranges.begin() + index + 1, std::move(remainder));
    state_.streams.queue_stream(stream);
  }
  revoke_copies(stream, time);
}

void Attributor::revoke_copies(const Stream& stream, Timestamp time) {
  for (const StreamId id : stream.dependents) {
    Stream* dependent = state_.streams.find_stream(id);
    if (!dependent) continue;
    split_range(*dependent, time);
    for (StreamRange& range : dependent->ranges) {
      if (range.start >= time && std::ranges::count(range.origins, stream.id, &Origin::stream) > 0)
        revoke_verdict(*dependent, range);
    }
  }
}

void Attributor::revoke_verdict(Stream& stream, StreamRange& range) {
  if (!range.verdict.is_attributed() || get_slice(range.start) < get_slice(state_.now - kAttributionDelay))
    return;
  range.previous_owner = range.verdict.get_call().root;
  range.verdict = {};
  range.state = State::kPending;
  range.next_evaluation_time = 0;
  state_.streams.queue_stream(stream);
}

void Attributor::apply_splits() {
  for (const auto& [id, time] : std::exchange(splits_, {})) {
    Stream& stream = *state_.streams.find_stream(id);
    // The sweeper has merged older ranges that got the same owner.
    if (time > state_.now - kStreamIdleTimeout || !stream.find_range(time).verdict.is_attributed())
      split_range(stream, time);
  }
}

EvidenceSources Attributor::get_evidence_sources() const {
  return {state_.streams,          state_.bindings,     state_.peers,           state_.coverage,
          *state_.topology,        state_.options.node, state_.find_dialog_end, state_.now,
          state_.last_packet_time, is_input_finished_};
}

std::vector<ChangedRange> Attributor::list_packets_after_end(const TimeRange& times) const {
  const EvidenceSources sources = get_evidence_sources();
  std::vector<ChangedRange> result;
  for (uint32_t slot = 0; slot < state_.streams.get_slot_count(); ++slot) {
    const Stream& stream = state_.streams.get_slot(slot);
    if (stream.last_time < times.start || stream.key.kind != StreamKind::kRtp) continue;
    for (size_t index = stream.find_range_index(times.start); index < stream.ranges.size(); ++index) {
      const Verdict& verdict = stream.ranges[index].verdict;
      // A copy follows the verdict of its original.
      if (!verdict.is_captured() || verdict.evidence == Evidence::kForwardedCopy ||
          verdict.evidence == Evidence::kUpstream)
        continue;
      const TimeRange packets = find_packets_after_end(sources, stream, index, verdict.get_call(), times);
      if (!packets.is_empty()) result.push_back({stream.id, packets});
    }
  }
  return result;
}

void Attributor::check_call_ends() {
  const Duration delay = state_.now % kSliceDuration;
  const TimeRange slice = get_slice_range(get_slice(state_.now) - 1);
  if (delay < kCallEndRequestDelay || delay > kCallEndCheckDelay ||
      !may_hide_next_call(state_.coverage, slice))
    return;
  if (delay == kCallEndRequestDelay && !list_packets_after_end(slice).empty())
    call_end_watermark_ = slice.end + kTimeTolerance;
  // The request is repeated, because it is not sent within a second of another.
  if (call_end_watermark_ > slice.end) state_.coverage.request_all_watermarks(call_end_watermark_);
  if (delay < kCallEndCheckDelay) return;
  for (const auto& [id, packets] : list_packets_after_end(slice)) {
    if (!may_hide_next_call(state_.coverage, packets)) continue;
    Stream& stream = *state_.streams.find_stream(id);
    split_range(stream, packets.start);
    for (StreamRange& range : stream.ranges) {
      if (range.start >= packets.start) revoke_verdict(stream, range);
    }
    revoke_copies(stream, packets.start);
  }
}

void Attributor::reopen_ranges(Stream& stream, Timestamp start, int depth) {
  if (stream.last_time < start) return;
  bool has_reopened = false;
  for (StreamRange& range : std::span(stream.ranges).subspan(stream.find_range_index(start))) {
    if (range.verdict.is_attributed()) continue;
    has_reopened |= range.state == State::kFinal;
    if (range.state == State::kFinal) range.state = State::kProvisional;
    range.next_evaluation_time = 0;
    state_.streams.queue_stream(stream);
  }
  if (!has_reopened || depth == kMaxHopCount) return;
  for (const StreamId id : stream.dependents) {
    if (Stream* dependent = state_.streams.find_stream(id)) reopen_ranges(*dependent, start, depth + 1);
  }
}

void Attributor::evaluate_ranges() {
  report_late_bindings(state_.now);
  std::erase_if(changes_, [&](const BindingChange& change) {
    if (change.time > state_.now) return false;
    apply_change(change);
    return true;
  });
  if (state_.coverage.has_silent_source(state_.now - kSilenceTimeout)) state_.late_evidence_time = state_.now;
  if (state_.now % kEvaluationInterval == 0) apply_coverage_extension();
  check_call_ends();
  evaluate_due_streams();
  apply_splits();
  report_earlier_runs(state_.now);
  send_watermark_requests();
}

void Attributor::finalize_ranges() {
  report_late_bindings(kMaxTimestamp);
  evaluate_ranges();
  is_input_finished_ = true;
  for (const Duration minimum_age : {kMinEvaluationAge, kMaxPendingTime}) {
    for (int pass = 0; pass < kMaxHopCount; ++pass) {
      const size_t change_count = state_.changed_ranges.size();
      for (const StreamId id : state_.streams.list_scheduled_streams())
        state_.streams.queue_stream(*state_.streams.find_stream(id));
      for (const StreamId id : state_.streams.take_queued_streams())
        evaluate_stream(*state_.streams.find_stream(id), Selection::kAll, minimum_age);
      if (pass < kMaxHopCount / 2) {
        apply_splits();
      } else if (state_.changed_ranges.size() == change_count) {
        break;
      }
    }
  }
  splits_.clear();
  report_earlier_runs(kMaxTimestamp);
  is_input_finished_ = false;
}

bool Attributor::update_range(Stream& stream, size_t range_index, Duration age) {
  StreamRange& range = stream.ranges[range_index];
  if (range.is_continuous && range_index > 0) {
    const StreamRange& previous = stream.ranges[range_index - 1];
    range.previous_owner =
        previous.verdict.is_attributed() ? previous.verdict.get_call().root : previous.previous_owner;
  }
  for (MediaBinding& binding : derive_translated_bindings(state_, stream, range_index))
    add_binding(std::move(binding));
  range.has_lost_evidence |= lacks_evidence_stream(state_.streams, range);
  const std::string* sending_node =
      stream.is_received ? state_.find_remote_owner(stream.key.source.address, range.start) : nullptr;
  Evaluation evaluation = evaluate_range({get_evidence_sources(), stream, range_index, sending_node});
  remove_eliminated_candidates(range, evaluation);
  update_failure_scope(state_.coverage, stream, range_index, evaluation, state_.now);
  std::ranges::copy(evaluation.splits, std::back_inserter(splits_));
  range.is_relayed = evaluation.is_relayed;
  range.follows_takeover = evaluation.follows_takeover;
  range.evidence_streams = std::move(evaluation.evidence_streams);
  state_.evaluation_cost += evaluation.cost;
  const bool is_request_due = has_age_doubled(range, age);
  const Timestamp previous_evaluation_time = std::exchange(range.evaluation_time, state_.now);
  range.needs_request |= (range.state == State::kProvisional || age > kAnswerWindow) && is_request_due;
  if (evaluation.awaits_upstream && age >= kRequestAge && std::exchange(range.needs_request, false)) {
    range.has_sent_request = true;
    send_request(stream, range);
  }
  if (!evaluation.verdict.is_attributed() && is_request_due) {
    for (const BindingMatch& match : evaluation.matches)
      state_.coverage.request_binding_watermark(*match.binding, range.start + 1);
    if (has_unknown_route(evaluation.matches)) state_.coverage.request_media_node_watermarks(range.start + 1);
    if (evaluation.awaits_all_nodes)
      state_.coverage.request_all_node_watermarks(range.start + kTimeTolerance);
    // The sending node's verdict normally arrives by itself.
    if ((stream.key.kind != StreamKind::kUdp || !evaluation.matches.empty()) &&
        (!evaluation.awaits_upstream || age >= kRequestAge))
      state_.coverage.request_all_watermarks(std::min(state_.now, range.start + kAnswerWindow) -
                                             kTimeTolerance);
  }
  if (evaluation.awaits_next_call)
    state_.coverage.request_all_watermarks(
        std::min(stream.get_last_packet_time(range_index) + 1, get_call_ends_checked_until(state_.now)) +
        kTimeTolerance);
  const bool was_pending = range.state == State::kPending;
  if (was_pending && evaluation.verdict.get_kind() == Verdict::Kind::kAmbiguous && age < kMaxPendingTime &&
      !is_verdict_urgent(state_, stream, range_index)) {
    retain_evidence_streams(state_.streams, range, state_.now + kEvaluationInterval);
    return false;
  }
  const auto previous_conditions = get_track_conditions(range);
  const bool is_changed = was_pending || !evaluation.verdict.has_same_owner(range.verdict);
  range.verdict.has_unknown_candidate = evaluation.verdict.has_unknown_candidate;
  if (is_changed) set_verdict(stream, range_index, evaluation);
  const bool is_punctual = was_pending && age <= kMaxProvisionalAge;
  if (!is_punctual && (is_changed || range.next_evaluation_time == 0)) range.change_time = state_.now;
  // A node that is cut off can have bindings although it has never sent one here.
  if (state_.is_isolated() && !range.verdict.is_attributed()) {
    range.verdict.has_unknown_candidate = true;
    range.may_be_media |= may_be_media(state_.streams, stream);
  }
  range.upstream_wait_time = find_upstream_wait_time(state_, range, evaluation.awaits_upstream);
  const bool has_late_evidence = age > kMaxProvisionalAge && range.change_time > previous_evaluation_time;
  if (has_late_evidence ||
      state_.coverage.has_silent_source(std::max(range.start, state_.now - kSilenceTimeout))) {
    range.remaining_evaluation_count = kEvaluationCountAfterSilence;
  } else if (range.remaining_evaluation_count > 0) {
    --range.remaining_evaluation_count;
  }
  const bool can_change =
      evaluation.awaits_upstream || (evaluation.awaits_all_nodes && age < kMaxPartitionDuration) ||
      (range.upstream_wait_time != 0 && state_.now < range.upstream_wait_time + kUpstreamWaitMargin) ||
      (evaluation.is_contested &&
       state_.now < stream.get_last_packet_time(range_index) + kMaxContestedTime) ||
      has_undecided_origin(state_, range) || can_binding_arrive(state_, stream, range, age);
  range.state = range.verdict.is_attributed() || !can_change ? State::kFinal : State::kProvisional;
  range.next_evaluation_time = find_next_evaluation_time(range, evaluation.deadline);
  retain_evidence_streams(state_.streams, range, range.next_evaluation_time);
  if (is_changed || get_track_conditions(range) != previous_conditions)
    state_.changed_ranges.push_back({stream.id, {range.start, stream.get_last_packet_time(range_index) + 1}});
  if (is_changed || range.state == State::kFinal) trace_verdict(state_, stream, range, evaluation.evidence);
  return is_changed;
}

void Attributor::set_verdict(Stream& stream, size_t range_index, Evaluation& evaluation) {
  StreamRange& range = stream.ranges[range_index];
  Verdict& verdict = evaluation.verdict;
  if (verdict.is_attributed()) {
    if (verdict.evidence == Evidence::kUpstream)
      verdict.refine_call(localize_call(verdict.get_call(), evaluation.matches));
    verdict.refine_call(state_.bindings.select_media_leg(verdict.get_call()));
    // The record of a range that was split later has the packets of both parts.
    range.is_reported &= range_index > 0 && verdict.has_same_owner(stream.ranges[range_index - 1].verdict);
  }

  report_released_packets(stream, range_index, verdict);
  const bool was_provisional = range.state == State::kProvisional;
  range.verdict = std::move(verdict);
  if (range.verdict.is_shed) state_.streams.request_shed_filter(stream);
  reporter_.add_verdict(stream, range_index, evaluation.matches);
  if (range.verdict.is_captured() && !range.is_continuous && stream.key.kind != StreamKind::kIcmp) {
    const bool has_own_binding = std::ranges::any_of(evaluation.matches, [&](const BindingMatch& match) {
      return match.has_local_address() && range.verdict.is_attributed_to(match.binding->call);
    });
    filters_.capture_endpoint(stream.get_local_endpoint(), range.verdict.get_call().leg,
                              range.start - (has_own_binding ? 0 : kEarlyMediaTime));
  }
  if (!was_provisional) return;
  for (const StreamId id : stream.dependents) {
    if (Stream* dependent = state_.streams.find_stream(id))
      reopen_ranges(*dependent, range.start - kTimeTolerance);
  }
}

}  // namespace callcap

#include "attribution/candidate_facts.h"

#include <algorithm>

#include "attribution/dialog_route.h"
#include "attribution/late_bindings.h"
#include "attribution/media_restart.h"
#include "protocol/payload_format.h"
#include "signaling/leg_limits.h"

namespace callcap {
namespace {

using Phase = BindingMatch::Phase;

// A sender has stopped after this time without a packet.
constexpr Duration kStopTimeout = 1500 * kMillisecond;
constexpr Duration kMaxBriefDuration = 500 * kMillisecond;
// Media does not precede its SDP by more than this, and a call does not start its media later than this.
constexpr Duration kMaxSetupTime = 30 * kSecond;
// Timer T2 of RFC 3261.
constexpr Duration kMaxRetransmissionInterval = 4 * kSecond;

auto get_rank(const BindingMatch& match) {
  const bool is_open = match.phase != Phase::kEnded && !(match.is_superseded && match.binding->is_offer());
  return std::tuple(match.is_current(), is_open, match.address, !match.is_source, match.phase,
                    match.binding->range.end);
}

Party get_sender(const BindingMatch& match) {
  return match.is_source ? get_other_party(match.binding->peer_party) : match.binding->peer_party;
}

bool carries_speech(const MediaBinding& binding, uint8_t payload_type) {
  const PayloadFormat format = find_payload_format(binding.rtp_maps, payload_type, false);
  return binding.media_type.empty() && has_payload_type(binding.rtp_maps, binding.media_type, payload_type) &&
         !format.is_event() && !format.is_comfort_noise();
}

// True if `stream` can have another call's codec: its payload type is in no SDP of `matches`, and its packets
// are larger than keep-alives or events.
bool can_be_other_codec(const BindingMatches& matches, const StreamHistory& stream) {
  const auto has_type = [&](const BindingMatch& match) {
    return has_payload_type(match.binding->rtp_maps, match.binding->media_type,
                            get_payload_type(stream.last_prefix));
  };
  return stream.has_codec_payload && std::ranges::none_of(matches, has_type);
}

// True if, between the starts of `binding` and the range, another source reported its end or another call
// obtained its unshared local address.
bool has_sign_of_release(const RangeContext& context, const MediaBinding& binding) {
  const auto bindings = context.bindings.find_bindings(binding.local);
  const TimeRange times = {binding.range.start + kTimeTolerance, context.start + kTimeTolerance};
  return bindings.size() <= kMaxUnsharedCount &&
         std::ranges::any_of(bindings, [&](const MediaBinding* other) {
           if (!other->call.is_same_call(binding.call)) return times.contains(other->range.start);
           return other->peer == binding.peer && times.contains(other->range.end);
         });
}

// True if a host that is no peer of `binding` sends RTP to its local address after the start of the range,
// and that RTP is not attributed to its call.
bool has_stream_from_other_host(const RangeContext& context, const MediaBinding& binding) {
  return std::ranges::any_of(list_binding_streams(context.streams, binding), [&](const StreamHistory* other) {
    return other->key.kind == StreamKind::kRtp && other->last_time > context.start &&
           binding.is_local(other->key.destination) && !binding.is_peer_host(other->key.source.address) &&
           !other->find_range(context.start).verdict.is_attributed_to(binding.call);
  });
}

// True if another call with the LegId of `binding` began before the range's run, and can have ended
// `binding`.
bool is_held_by_next_instance(const RangeContext& context, const MediaBinding& binding) {
  const TimeRange times = {binding.range.start + kTimeTolerance, context.run_start};
  return binding.is_inherited ||
         (!binding.is_ended_by_message &&
          std::ranges::any_of(context.bindings.list_leg_bindings(binding.call.leg),
                              [&](const MediaBinding& other) { return times.contains(other.call_start); }));
}

// True if the call held the addresses of `match` after a hole in its coverage, and until a message ended the
// binding after the start of the range. A stale sender explains one direction of the call's RTP, but not
// both.
bool is_hold_confirmed_by_end(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  if (!binding.is_ended_by_message || binding.hep.is_copy() || match.phase != Phase::kActive ||
      !match.has_both_addresses() || has_sign_of_release(context, binding))
    return false;
  Timestamp last_sent_time = 0;
  Timestamp last_received_time = 0;
  for (const StreamHistory* other : list_binding_streams(context.streams, binding)) {
    if (other == &context.stream || other->key.kind != StreamKind::kRtp ||
        other->last_time < binding.range.start + kTimeTolerance)
      continue;
    const bool is_sent = binding.is_local(other->key.source);
    if (other->find_range(context.start).verdict.is_attributed_to(binding.call)) {
      if (!binding.is_peer(is_sent ? other->key.destination : other->key.source)) continue;
      Timestamp& time = is_sent ? last_sent_time : last_received_time;
      time = std::max(time, find_last_call_time(*other, context.start, binding.call));
    } else if (other->first_time < context.start - kMaxReactionTime) {
      return false;
    }
  }
  const Timestamp start = std::min(
      {last_sent_time, last_received_time, context.start, binding.range.end - kMaxRetransmissionInterval});
  return start > binding.range.start &&
         context.coverage.covers_binding(binding, {start - kMaxReactionTime, binding.range.end});
}

}  // namespace

CandidateInspector::CandidateInspector(const RangeContext& context, const BindingMatches& matches)
    : context_(context),
      key_(context.key),
      matches_(matches),
      best_(*std::ranges::max_element(matches, {}, get_rank)),
      address_(find_address_match()) {
  for (const BindingMatch& match : matches) {
    answer_time_ = std::max(answer_time_, match.binding->answer_time);
    last_binding_end_ = std::max(last_binding_end_, match.binding->range.end);
  }
}

Candidate CandidateInspector::make_candidate(bool follows_other_call) const {
  Candidate candidate = {{.address = address_, .timing = find_timing(follows_other_call)},
                         get_sender(best_),
                         get_binding().is_shed,
                         best_.get_call()};
  // A host without NAT would use the port in its SDP.
  if (candidate.facts.timing == Timing::kAfterEnd && address_ == AddressMatch::kHost &&
      !get_binding().is_nat_of_peer(get_remote().address)) {
    candidate.facts.address = AddressMatch::kLocalOnly;
  }
  return candidate;
}

// An address that the call had before, or which its media has used, is one of its hosts.
AddressMatch CandidateInspector::find_address_match() const {
  const bool has_lost_port =
      best_.is_source && best_.is_current() && std::ranges::any_of(matches_, &BindingMatch::is_reassigned);
  if (best_.address >= AddressMatch::kHost || has_lost_port) return best_.address;
  const auto is_from_party = [&](const StreamHistory* other) {
    return other != &context_.stream && other->key.kind == StreamKind::kRtp &&
           other->key.source == get_remote() && other->key.destination == get_local() &&
           other->find_range(context_.start).verdict.is_attributed_to(get_binding().call);
  };
  const auto has_carried_call = [&](const StreamHistory* other) {
    const bool is_latched = best_.address == AddressMatch::kPeerOnly && !best_.is_source &&
                            other->key.source == key_.destination && other->key.destination == key_.source;
    return best_.is_current() && other->key.kind == StreamKind::kRtp &&
           (other->key.has_same_addresses(key_) || is_latched) && other->first_time < context_.run_start &&
           other->find_range(context_.run_start - 1).verdict.is_attributed_to(get_binding().call);
  };
  const StreamList streams = context_.list_flow_streams();
  return std::ranges::any_of(matches_, &BindingMatch::has_both_addresses) ||
                 std::ranges::any_of(streams, is_from_party) || std::ranges::any_of(streams, has_carried_call)
             ? AddressMatch::kHost
             : best_.address;
}

Timing CandidateInspector::find_timing(bool follows_other_call) const {
  const MediaBinding& binding = get_binding();
  if (may_hide_other_holder(context_, best_)) return Timing::kUnknown;
  if (best_.is_superseded)
    return !best_.is_reassigned && binding.range.end > context_.start + kTimeTolerance ? Timing::kSuperseded
                                                                                       : Timing::kAfterEnd;
  if (best_.phase == Phase::kEnded) {
    return follows_other_call && context_.start > last_binding_end_ + kMaxLateStartTime
               ? Timing::kAfterEnd
               : find_timing_after_end();
  }
  if (is_offer_superseded()) return Timing::kSuperseded;
  // Until a message ends the offer, the offerer can have given up, or the capture can lack the rest of its
  // call.
  const auto is_unconfirmed_offer = [&](const BindingMatch& match) {
    return match.binding->is_offer() && !match.binding->is_ended_by_message;
  };
  const bool may_be_abandoned = binding.has_local() && std::ranges::all_of(matches_, is_unconfirmed_offer) &&
                                (!binding.is_relay_port || last_binding_end_ == kMaxTimestamp);
  if ((has_offer_timed_out() || may_be_abandoned) &&
      context_.run_start > binding.range.start + kAnswerWindow && !follows_other_call)
    return Timing::kUnknown;
  const Timestamp call_start = context_.bindings.find_call_start(binding);
  const bool is_older =
      context_.run_start < call_start - kTimeTolerance && !lasts_with_delayed_call(context_, best_);
  if (follows_other_call || (is_older && (key_.has_ssrc() || address_ != AddressMatch::kBoth)))
    return Timing::kBeforeCall;
  // A clock error explains such a lead only if no binding of the addresses' previous call is missing.
  const Timestamp first_time = key_.has_ssrc() ? context_.run_start : context_.start;
  if (first_time < call_start && !binding.hep.is_copy() &&
      !context_.coverage.has_all_bindings({first_time - kTimeTolerance, call_start}))
    return Timing::kUnknown;

  const auto is_ended_by_later_message = [](const BindingMatch& match) {
    return match.is_current() && match.binding->is_ended_by_message;
  };
  if (std::ranges::none_of(matches_, is_ended_by_later_message) &&
      has_restarted_with_other_party(context_, binding))
    return Timing::kUnknown;
  const auto confirms_hold = [&](const BindingMatch& match) {
    return match.is_current() && match.address == best_.address &&
           !is_sender_bypassed(context_, match, matches_) && is_hold_confirmed(match);
  };
  // Signaling that ends a binding just as the stream stops shows that the call still existed.
  const bool ends_with_binding =
      std::abs(context_.run_end - binding.range.end) <= kTimeTolerance && binding.answer_time != 0 &&
      context_.has_elapsed(context_.run_end + kStopTimeout) && !is_held_by_next_instance(context_, binding);
  if (!ends_with_binding && std::ranges::none_of(matches_, confirms_hold)) return Timing::kUnknown;

  const Timestamp sender_start = find_earliest_sender_start();
  // A loss that hid the setup of the call can hide the port's previous call too.
  const TimeRange setup = {sender_start, binding.range.start};
  const bool may_be_older =
      call_start == 0
          ? sender_start < binding.range.start && !(context_.coverage.has_all_bindings(setup) &&
                                                    context_.coverage.covers_binding(binding, setup))
          : address_ != AddressMatch::kBoth &&
                sender_start < call_start - (sender_start < binding.range.start ? 0 : kTimeTolerance);
  return may_be_older ? Timing::kStartUnobserved : Timing::kDuringCall;
}

bool CandidateInspector::has_offer_timed_out() const {
  const Timestamp timeout = get_binding().range.start + signaling::kTransactionTimeout;
  return get_binding().is_offer() && get_binding().answer_time == 0 &&
         TimeRange{timeout, timeout + kSecond}.contains(last_binding_end_);
}

// True if the call's offer to this node timed out without a response, and a later call had offered the same
// routable address when the sender started.
bool CandidateInspector::is_offer_superseded() const {
  const MediaBinding& offer = get_binding();
  const auto is_later_offer = [&](const MediaBinding* other) {
    return !other->has_local() && other->peer == offer.peer && other->range.start > offer.range.start &&
           other->range.contains(context_.run_start) && !other->call.is_same_call(offer.call);
  };
  return !offer.has_local() && best_.address == AddressMatch::kHost && has_offer_timed_out() &&
         context_.coverage.covers_binding(offer, offer.range) &&
         std::ranges::any_of(context_.bindings.find_peer_bindings(offer.peer), is_later_offer);
}

Timing CandidateInspector::find_timing_after_end() const {
  // The previous owner of a floating address may have received the offer of a later call, and other nodes
  // deliver its bindings only once they know that it has moved.
  if (address_ >= AddressMatch::kHost &&
      (best_.is_source || !context_.has_elapsed(context_.start + kMaxStaleTime)) &&
      has_just_taken_over_address(context_, context_.start - kMaxLateStartTime))
    return Timing::kUnknown;
  // The first report of a party without RTP comes seconds after its last signaling.
  if (key_.kind == StreamKind::kRtcp) {
    return context_.stream.is_received || context_.start < last_binding_end_ + kMaxReactionTime
               ? Timing::kAtEnd
               : Timing::kAfterEnd;
  }
  // A timeout or the next call with the LegId ends a binding at a time that no party knows.
  const auto has_known_end = [](const BindingMatch& match) {
    const MediaBinding& binding = *match.binding;
    return binding.is_ended_by_message || binding.is_relay_port || !binding.sender.empty() ||
           !binding.is_offer();
  };
  if (std::ranges::none_of(matches_, has_known_end)) return Timing::kUnknown;
  const Duration delay = find_earliest_sender_start() - last_binding_end_;
  if (delay > kMaxLateStartTime ||
      (delay > kTimeTolerance && has_stream_that_ended_with_call(kMaxBriefDuration)))
    return Timing::kAfterEnd;
  return has_restarted_in_both_directions(context_, last_binding_end_) ? Timing::kAfterEnd : Timing::kAtEnd;
}

bool CandidateInspector::follows_pause_at_end() const {
  constexpr Duration kMinPause = 2 * kTimeTolerance;
  return context_.is_rtp() && context_.run_start > last_binding_end_ + kMinPause &&
         has_stream_that_ended_with_call(kMinPause);
}

// True if the call is known to have had the address at the start of the range. An open binding does not show
// that, because the call's BYE may be delayed, lost or never sent.
bool CandidateInspector::is_hold_confirmed(const BindingMatch& match) const {
  const MediaBinding& binding = *match.binding;
  const EvidenceCoverage& coverage = context_.coverage;
  const Timestamp start = context_.start;
  if (match.phase == Phase::kUpcoming && key_.has_ssrc()) {
    const Duration pause = binding.range.start - context_.run_end;
    // Both addresses can have been those of an earlier call, unless this one is known to have begun.
    if (match.has_both_addresses()
            ? pause > kEarlyMediaTime && context_.bindings.find_call_start(binding) == 0
            : pause > (context_.is_rtp() ? kTimeTolerance : kEarlyMediaTime))
      return false;
  }
  // A relay keeps the call start of the first call with a LegId until the index separates its sessions.
  if (match.phase == Phase::kUpcoming && context_.run_start < binding.call.session_start - kTimeTolerance &&
      context_.run_end < binding.call.session_start + kTimeTolerance)
    return false;
  const TimeRange hold = {binding.range.start, start + 1};
  // Other calls can have the same peer address.
  if (!match.has_local_address() &&
      !coverage.has_bindings_in_scope({std::min(hold.start, start), start + kTimeTolerance}))
    return false;
  const bool is_covered = coverage.covers_binding(binding, hold);
  if (is_covered && start < binding.range.start + kAnswerWindow) return true;
  // The next call with the LegId can have begun before its first captured message.
  if (binding.is_inherited && !match.has_both_addresses()) return false;

  const MediaActivity activity = find_media_activity(context_, binding);
  if (!is_covered) {
    if (is_hold_confirmed_by_end(context_, match)) return true;
    // The running media can be a stale sender's.
    const auto is_of_other_call = [&](const StreamHistory* other) {
      return other != &context_.stream && other->key.kind == StreamKind::kRtp && other->last_time > start &&
             binding.has_address(other->key.source) && binding.has_address(other->key.destination) &&
             !other->find_range(start).verdict.is_attributed_to(binding.call);
    };
    if (std::ranges::any_of(context_.list_flow_streams(), is_of_other_call)) return false;
    return match.has_both_addresses() && activity.is_running && !has_sign_of_release(context_, binding) &&
           coverage.covers_binding(binding, {std::max(hold.start, start - kSecond), hold.end});
  }
  if (!activity.is_concurrent && activity.last_time != 0 && !binding.is_ended_by_message &&
      is_unannounced_flow(context_, match))
    return false;
  if (activity.last_time > start - kMaxReactionTime) return true;
  const bool is_specific = match.has_both_addresses() || binding.is_nat_of_peer(get_remote().address);
  const Timestamp latest_start = activity.last_time != 0
                                     ? activity.last_time + kMaxReactionTime
                                     : binding.range.start + (is_specific ? kMaxSetupTime : kAnswerWindow);
  if (is_specific && context_.run_start <= latest_start) {
    // A first stream that starts after kAnswerWindow can belong to a call whose bindings are missing.
    return activity.last_time != 0 || coverage.has_all_bindings(hold) ||
           context_.run_start < std::max(binding.range.start, answer_time_) + kAnswerWindow ||
           !has_stream_from_other_host(context_, binding);
  }
  if (!coverage.has_all_bindings(hold)) return false;
  // A call whose media a local loss hid shows no sign of having ended.
  const bool may_have_ended = find_earliest_sender_start() > latest_start;
  if (may_have_ended && binding.has_local() && has_sign_of_release(context_, binding)) return false;
  // The sending node also reports the call. If no report has arrived, the coverage may lack whole sources.
  const auto is_own = [](const BindingMatch& other) { return other.binding->sender.empty(); };
  if (may_have_ended && context_.sending_node && binding.is_relay_port &&
      std::ranges::all_of(matches_, is_own))
    return false;
  // A later call can send from the port before its SDP announces it, but cannot receive on it.
  return !may_have_ended || !match.is_source || binding.range.end != kMaxTimestamp ||
         context_.has_elapsed(start + kMaxSetupTime);
}

Duration CandidateInspector::get_packet_interval() const {
  const StreamHistory& stream = context_.stream;
  if (stream.counters.packet_count < 2) return kMaxBriefDuration;
  return std::min(kSecond, (stream.last_time - stream.first_time) / (stream.counters.packet_count - 1));
}

// The new owner of an address gets the bindings of every call that can still have a stale sender.
bool CandidateInspector::can_have_previous_call() const {
  const auto is_previous_call = [&](const MediaBinding* other) {
    return other->range.start < context_.run_start && !other->call.is_same_call(best_.get_call()) &&
           (other->is_offer() || other->is_peer_host(get_remote().address));
  };
  return !best_.is_current() || best_.address < AddressMatch::kHost ||
         !context_.has_elapsed(context_.run_start + kAnswerWindow) ||
         !context_.coverage.has_all_bindings(
             {context_.run_start - kMaxStaleTime, context_.run_start + kMaxLateStartTime}) ||
         std::ranges::any_of(context_.bindings.find_bindings(get_local()), is_previous_call);
}

// A sender whose first packet directly follows a local loss, and no answer, can have started at any time in
// that loss.
Timestamp CandidateInspector::find_earliest_sender_start() const {
  const auto starts_with = [&](Timestamp time) {
    return std::abs(context_.run_start - time) < kTimeTolerance;
  };
  const bool follows_answer =
      context_.is_rtp() && (starts_with(get_binding().range.start) || starts_with(answer_time_));
  const Duration interval = key_.kind == StreamKind::kRtcp
                                ? kRelatedStreamTimeout
                                : (follows_answer ? 0 : get_packet_interval()) + kTimeTolerance / 2;
  const Timestamp start = context_.run_start;
  if (!follows_answer && has_just_taken_over_address(context_, start - interval) && can_have_previous_call())
    return 0;
  return std::min(start, context_.coverage.find_local_loss_start({start - interval, start + 1}));
}

// True if the call's party in the range's direction stopped when the call ended, and so knows of the end.
bool CandidateInspector::has_stream_that_ended_with_call(Duration min_pause) const {
  const TimeRange stop_times = {last_binding_end_ - kMaxReactionTime, context_.run_start - min_pause};
  return std::ranges::any_of(list_binding_streams(context_.streams, get_binding()), [&](const auto* other) {
    return other->key.kind == StreamKind::kRtp && stop_times.contains(other->last_time) &&
           get_binding().is_local(other->key.source) == best_.is_source &&
           other->ranges.back().verdict.is_attributed_to(get_binding().call);
  });
}

// True if RTP starts just after the call has announced its destination, which no other call had shortly
// before.
bool CandidateInspector::starts_at_announcement() const {
  const Timestamp start = context_.run_start;
  if (!context_.is_rtp() || start != context_.stream.first_time) return false;
  const auto is_announcement = [&](const BindingMatch& match) {
    const Timestamp time = match.binding->range.start;
    return (match.address >= AddressMatch::kHost || match.binding->is_offer()) &&
           TimeRange{time, time + kMaxReactionTime}.contains(start);
  };
  const TimeRange lead = {start - kMaxLateStartTime, start + kTimeTolerance};
  const auto is_other_call = [&](const MediaBinding* other) {
    return other->range.start < lead.end && other->range.end > lead.start &&
           std::ranges::count(matches_, other, &BindingMatch::binding) == 0 &&
           !other->call.is_same_call(best_.get_call());
  };
  return std::ranges::any_of(matches_, is_announcement) && find_earliest_sender_start() == start &&
         context_.coverage.has_all_bindings(lead) &&
         std::ranges::none_of(context_.bindings.find_bindings(get_local()), is_other_call) &&
         ((!best_.is_source && best_.has_local_address()) ||
          std::ranges::none_of(context_.bindings.find_peer_bindings(get_remote()), is_other_call));
}

Exclusivity CandidateInspector::find_exclusivity(Timing timing) const {
  // Each fork that receives an offer has its own stream, and a party can start before it learns of the end.
  if ((address_ == AddressMatch::kOffer || timing == Timing::kAtEnd) && starts_at_announcement())
    return Exclusivity::kOnlyStream;
  if (timing == Timing::kAtEnd || timing == Timing::kAfterEnd) {
    return context_.is_rtp() && has_stream_that_ended_with_call(kMaxBriefDuration)
               ? Exclusivity::kSecondStream
               : Exclusivity::kUnknown;
  }
  const bool has_one_address = address_ < AddressMatch::kHost;
  if (!has_one_address && !context_.is_rtp()) return Exclusivity::kOnlyStream;
  const bool includes_same_flow =
      !has_one_address && (address_ == AddressMatch::kBoth || timing != Timing::kDuringCall ||
                           (!best_.is_source && context_.run_end < context_.run_start + kTimeTolerance / 2));
  const StreamHistory* other = find_competing_stream(best_.is_source, includes_same_flow);
  // A port that sends to the range's remote address, and exchanges media with another, serves two calls.
  const auto is_sent_to_remote = [&](const StreamHistory* stream) {
    return stream->key.kind == key_.kind && get_binding().is_local(stream->key.source) &&
           stream->key.destination == get_remote();
  };
  if (!other && has_one_address && std::ranges::any_of(context_.list_flow_streams(), is_sent_to_remote))
    other = find_competing_stream(!best_.is_source, false);
  if (other) return context_.is_rtp() ? Exclusivity::kSecondStream : Exclusivity::kUnknown;
  const bool is_expected = !has_one_address ||
                           ((context_.is_rtp() || best_.is_source) && runs_at_negotiation()) ||
                           is_uncontested_late_stream(timing);
  return is_expected ? Exclusivity::kOnlyStream : Exclusivity::kUnknown;
}

bool CandidateInspector::can_be_forwarded_stale_sender() const {
  const TimeRange run = {context_.run_start, context_.run_end};
  if (!context_.is_rtp() || !context_.stream.is_received || run.end > run.start + kMaxStaleTime) return false;
  // A few packets are a party's own, unless the start or end of the binding cut them short.
  const auto surrounds_run = [&](const BindingMatch& match) {
    return match.binding->range.start + kMaxBriefDuration < run.start &&
           match.binding->range.end > run.end + kTimeTolerance;
  };
  if (run.end < run.start + kTimeTolerance / 2 && std::ranges::any_of(matches_, surrounds_run)) return false;
  const auto is_audio = [&](const StreamHistory& stream) {
    return std::ranges::any_of(matches_, [&](const BindingMatch& match) {
      return carries_speech(*match.binding, get_payload_type(stream.last_prefix)) ||
             carries_speech(*match.binding, get_payload_type(stream.ranges.front().first_prefix));
    });
  };
  return std::ranges::any_of(context_.list_flow_streams(), [&](const StreamHistory* other) {
    if (other == &context_.stream || other->key.kind != StreamKind::kRtp ||
        !other->key.has_same_addresses(key_) || !other->key.has_same_capture_point(key_))
      return false;
    const bool overlaps =
        other->first_time < run.end - kTimeTolerance && run.start < run.end - kTimeTolerance;
    return (overlaps || std::abs(other->first_time - run.start) < kTimeTolerance) &&
           other->last_time > run.end - kMaxBriefDuration && is_audio(*other) &&
           (is_audio(context_.stream) || can_be_other_codec(matches_, context_.stream));
  });
}

// Returns concurrent RTP from (`is_source`) or to the binding's side that can be the call's own, or null.
const StreamHistory* CandidateInspector::find_competing_stream(bool is_source,
                                                               bool includes_same_flow) const {
  const MediaBinding& binding = get_binding();
  // After a failover or a change of port and SSRC, one stream starts as the other stops.
  const auto ends_with_run = [&](const BindingMatch& match) {
    return std::abs(match.binding->range.end - context_.run_end) < kTimeTolerance;
  };
  const bool can_be_replaced =
      !includes_same_flow &&
      (std::ranges::any_of(matches_, ends_with_run) ||
       (address_ == AddressMatch::kHost && context_.run_end > context_.run_start + kMaxBriefDuration));
  // A run that waited for HEP copies would otherwise have had its verdict before its successor began.
  const bool has_waited = binding.hep.is_copy() && context_.run_end > context_.run_start + kMaxReactionTime;
  const Timestamp last_start =
      std::min(context_.run_end + (can_be_replaced || has_waited ? -kTimeTolerance : kTimeTolerance),
               last_binding_end_);
  const auto is_competing = [&](const StreamHistory* other) {
    if (other == &context_.stream || other->key.kind != StreamKind::kRtp ||
        !(is_source ? other->is_sent : other->is_received) ||
        other->last_time <= context_.start + kTimeTolerance || other->first_time > last_start) {
      return false;
    }
    const Endpoint& local = is_source ? other->key.source : other->key.destination;
    const Endpoint& remote = is_source ? other->key.destination : other->key.source;
    const bool is_same_flow = local == get_local() && remote == get_remote();
    if (is_same_flow ? !includes_same_flow || !other->key.has_same_capture_point(key_)
                     : address_ == AddressMatch::kBoth) {
      return false;
    }
    const bool fits_binding =
        address_ >= AddressMatch::kHost && binding.has_local()
            ? binding.is_local(local) && (is_same_flow || binding.is_peer_host(remote.address))
            : binding.is_local(local) || binding.is_peer(remote);
    const Verdict& verdict = other->find_range(context_.start).verdict;
    // No party sends to a port before the call has announced it.
    const auto follows_other = [&](const MediaBinding* own) {
      return own->range.start > other->get_run_start(other->ranges.size() - 1) + kTimeTolerance;
    };
    if (!is_source && address_ == AddressMatch::kHost && binding.has_local() && binding.call_start != 0 &&
        !verdict.is_attributed() &&
        std::ranges::all_of(context_.bindings.list_call_bindings(binding.call, binding.local), follows_other))
      return false;
    return fits_binding && !is_successor(context_.stream, *other, 0) &&
           other->get_run_start(other->ranges.size() - 1) >= binding.call_start - kTimeTolerance &&
           (!verdict.is_attributed() || verdict.is_attributed_to(binding.call));
  };
  for (const Endpoint& endpoint : {binding.peer, binding.local}) {
    const StreamList streams = address_ == AddressMatch::kBoth ? context_.list_flow_streams()
                                                               : context_.streams.list_streams(endpoint);
    if (const auto other = std::ranges::find_if(streams, is_competing); other != streams.end()) return *other;
  }
  return nullptr;
}

// True if the run starts with an answer of the call or lasts to the end of its offer, and a competing stream
// has had time to start.
bool CandidateInspector::runs_at_negotiation() const {
  const auto runs_at = [&](Timestamp time) {
    return context_.run_start < time + kAnswerWindow && context_.run_end + kMaxReactionTime > time &&
           context_.has_elapsed(time + kMaxReactionTime);
  };
  return find_earliest_sender_start() == context_.run_start &&
         (runs_at(answer_time_) || std::ranges::any_of(matches_, [&](const BindingMatch& match) {
            const TimeRange& range = match.binding->range;
            return match.is_current() && runs_at(match.binding->is_offer() ? range.end : range.start);
          }));
}

// True if RTP on the call's port stops with the call or outlasts every stale sender, and no other call that
// could have sent it had that port.
bool CandidateInspector::is_uncontested_late_stream(Timing timing) const {
  const MediaBinding& binding = get_binding();
  const auto is_other_call = [&](const MediaBinding* other) {
    return other->range.start < context_.run_end && !other->call.is_same_call(best_.get_call());
  };
  return context_.is_rtp() && timing == Timing::kDuringCall && best_.has_local_address() &&
         (find_lifetime(timing) == Lifetime::kLastsWithCall ||
          std::min(context_.run_end, last_binding_end_) > context_.run_start + kMinute) &&
         find_earliest_sender_start() == context_.run_start &&
         context_.coverage.has_all_bindings({binding.range.start, context_.start + kTimeTolerance}) &&
         std::ranges::none_of(context_.bindings.find_bindings(get_local()), is_other_call);
}

Timestamp CandidateInspector::get_takeover_time() const {
  if (answer_time_ <= context_.run_start || address_ < AddressMatch::kHost) return kMaxTimestamp;
  const auto get_start = [](const BindingMatch& match) { return match.binding->range.start; };
  return std::max(answer_time_, get_start(std::ranges::min(matches_, {}, get_start))) + kMaxBriefDuration;
}

Lifetime CandidateInspector::find_lifetime(Timing timing) const {
  const bool has_stopped = context_.has_elapsed(context_.run_end + kStopTimeout);
  if (best_.is_current() && lasts_with_call(timing, has_stopped)) return Lifetime::kLastsWithCall;
  if (timing == Timing::kSuperseded && has_stopped &&
      std::abs(context_.run_end - last_binding_end_) <= kTimeTolerance)
    return Lifetime::kLastsWithCall;
  if (timing == Timing::kBeforeCall && precedes_answer(has_stopped)) return Lifetime::kPrecedesAnswer;
  if (context_.run_end < context_.start + kMaxBriefDuration)
    return has_stopped ? Lifetime::kBrief : Lifetime::kUnknown;
  return has_stopped ? Lifetime::kStopped : Lifetime::kRunning;
}

bool CandidateInspector::precedes_answer(bool has_stopped) const {
  const Timestamp end = context_.run_end;
  // A sender that paused between two calls has started again for the second.
  if (key_.kind == StreamKind::kRtcp ||
      context_.start - context_.range.previous_packet_time > get_packet_interval() + kTimeTolerance)
    return false;
  // The answer can have preceded its HEP copy.
  if (get_binding().hep.is_copy() && context_.coverage.may_hide_hep_delay(context_.start)) return false;
  // A node that missed the start of a call takes the answer for an offer.
  const auto is_unanswered = [&](const MediaBinding& binding) {
    return binding.is_offer() && binding.call_start != 0 &&
           context_.coverage.covers_binding(binding, {binding.range.start, context_.start + 1});
  };
  // A sender that moves to another port has not stopped, and may have followed the call's SDP.
  const auto continues_stream = [&](const StreamHistory* other) {
    return is_successor(context_.stream, *other, 0);
  };
  const bool stops_in_setup =
      has_stopped && std::min(last_binding_end_, context_.now) >= end + kMaxReactionTime &&
      std::ranges::none_of(context_.streams.list_streams(key_.source, key_.ssrc), continues_stream);
  return std::ranges::all_of(matches_, [&](const BindingMatch& match) {
    // The party at the announced address can send early media from the start of the binding.
    const Timestamp start = match.binding->range.start;
    const Timestamp answer_time =
        std::min(answer_time_ - kMaxReactionTime,
                 match.has_both_addresses() ? start + kMaxBriefDuration : kMaxTimestamp);
    return is_unanswered(*match.binding) || match.address < AddressMatch::kHost ||
           (stops_in_setup && end < std::max(start, answer_time));
  });
}

// True if the call's SDP names the socket of the sender: by its address or, behind a NAT, by the one that the
// sender's previous call announced. Another socket can keep sending for any time.
bool CandidateInspector::announces_sender() const {
  const MediaBinding& binding = get_binding();
  return address_ == AddressMatch::kBoth ||
         std::ranges::any_of(context_.bindings.list_pair_bindings(binding.local, binding.peer),
                             [&](const MediaBinding* other) {
                               return other->call.has_leg(context_.range.previous_owner) &&
                                      other->range.start < binding.call_start &&
                                      other->is_peer_host(get_remote().address);
                             });
}

bool CandidateInspector::lasts_with_call(Timing timing, bool has_stopped) const {
  const TimeRange& hold = get_binding().range;
  if (!context_.is_rtp())
    return timing == Timing::kStartUnobserved && context_.run_end > hold.start + kMaxStaleTime &&
           context_.run_end < hold.end + kMaxReactionTime &&
           context_.run_end + kRelatedStreamTimeout > hold.end;
  const Duration overrun = context_.run_end - hold.end;
  const bool reaches_end = overrun >= -kTimeTolerance;
  const bool stops_with_call = reaches_end && has_stopped && overrun <= kTimeTolerance;
  if (timing == Timing::kBeforeCall) {
    const Timestamp takeover_time = get_takeover_time();
    return context_.start >= takeover_time && context_.coverage.covers_binding(get_binding(), hold) &&
           (stops_with_call ||
            (reaches_end && context_.run_end > takeover_time + kMaxStaleTime && announces_sender()));
  }
  if (timing == Timing::kStartUnobserved) {
    const auto stops_with_binding = [&](const BindingMatch& match) {
      return has_stopped && match.is_current() &&
             std::abs(context_.run_end - match.binding->range.end) <= kTimeTolerance;
    };
    const bool reaches_input_end = context_.is_input_finished && hold.end == kMaxTimestamp &&
                                   context_.run_end + kMaxReactionTime > context_.last_packet_time &&
                                   context_.run_end + kMaxStaleTime > context_.now;
    const bool is_answered = answer_time_ != 0 && answer_time_ < context_.run_start &&
                             hold.end > context_.run_start + kMaxReactionTime;
    return std::ranges::any_of(matches_, stops_with_binding) || reaches_input_end ||
           (is_answered && reaches_end && get_binding().is_nat_of_peer(get_remote().address)) ||
           context_.run_end > hold.start + (reaches_end ? kMaxStaleTime : kMaxSetupTime);
  }
  const auto ends_with_run = [&](const BindingMatch& match) {
    const Timestamp end = match.binding->range.end;
    return match.is_current() && context_.run_end >= end - kTimeTolerance &&
           context_.run_end <= end + kMaxReactionTime && context_.has_elapsed(end + kMaxReactionTime);
  };
  return timing == Timing::kDuringCall && has_stopped &&
         context_.run_end >= context_.run_start + kMaxBriefDuration &&
         std::ranges::any_of(matches_, ends_with_run);
}

}  // namespace callcap

#include "attribution/late_bindings.h"

#include <algorithm>

namespace callcap {
namespace {

// A party stops its media within this time of the end of its call.
constexpr Duration kMaxStopError = 500 * kMillisecond;
// A sender that has been silent for this long is taken to have no further copy. Ranges stay provisional
// longer.
constexpr Duration kMaxStallDuration = 4 * kMinute;

// True if `predicate` holds for a right clock of the sender of `binding`, or for copies without a delay.
bool holds_for_some_delay(const MediaBinding& binding, const auto& predicate) {
  return predicate(binding.hep.get_nominal_delay()) || predicate(0);
}

bool follows_sdp(Timestamp time, const MediaBinding& binding, Duration delay) {
  return TimeRange{-kTimeTolerance, kSecond}.contains(time - binding.get_capture_time() + delay);
}

bool starts_with_call(const RangeContext& context, const MediaBinding& binding) {
  return holds_for_some_delay(binding,
                              [&](Duration delay) { return follows_sdp(context.run_start, binding, delay); });
}

bool stops_with_call(const RangeContext& context, const MediaBinding& binding, Duration delay) {
  return binding.range.end != kMaxTimestamp && context.has_elapsed(context.run_end + kSecond) &&
         std::abs(context.run_end + delay - binding.range.end) <= kMaxStopError;
}

// True if RTP between the addresses of `binding` starts just after the capture of its SDP or of the answer.
bool has_media_at_capture(const RangeContext& context, const MediaBinding& binding) {
  const auto starts_at_capture = [&](const StreamHistory* other) {
    return other->key.kind == StreamKind::kRtp &&
           (follows_sdp(other->first_time, binding, 0) ||
            TimeRange{-kTimeTolerance, kSecond}.contains(other->first_time - binding.answer_time));
  };
  return binding.expired_media_time != 0 ||
         std::ranges::any_of(list_binding_streams(context.streams, binding), starts_at_capture);
}

// True if the RTP around the run, on its addresses, starts with the SDP of `binding` and stops with its end.
bool has_media_of_call(const RangeContext& context, const MediaBinding& binding, Duration delay) {
  // After a stall, the copies of a whole call arrive at once, and its end has no known delay.
  if (delay != 0 && binding.range.end - kSecond < binding.get_capture_time())
    return follows_sdp(context.run_start, binding, delay) && context.run_end < binding.range.end;
  const Timestamp start = binding.get_capture_time() - delay - kTimeTolerance;
  const Timestamp end = binding.range.end - delay;
  // A call that outlasts the wait for other copies need not have ended, but any later run can be the next
  // call's.
  if (binding.range.end == kMaxTimestamp)
    return follows_sdp(context.run_start, binding, delay) &&
           context.run_end > start + binding.hep.get_max_delay();
  bool has_start = binding.expired_media_time != 0;
  bool has_end = false;
  for (const StreamHistory* other : context.list_flow_streams()) {
    if (other->key.kind != StreamKind::kRtp || !other->key.has_same_addresses(context.key)) continue;
    has_start |= follows_sdp(other->first_time, binding, delay);
    has_end |= other->first_time >= start && std::abs(other->last_time - end) <= kMaxStopError;
  }
  return (has_start || follows_sdp(context.run_start, binding, delay)) && has_end &&
         context.run_start >= start && context.run_end - kMaxStopError <= end;
}

// True if the run lasts exactly as long as `binding`, whereas `rival` starts with another stream.
bool excludes_rival(const RangeContext& context, const MediaBinding& binding, const MediaBinding& rival) {
  if (!rival.hep.is_late || context.coverage.may_hide_hep_delay(context.run_start) ||
      starts_with_call(context, rival))
    return false;
  return holds_for_some_delay(binding, [&](Duration delay) {
    const auto is_of_rival = [&](const StreamHistory* other) {
      return other->key.kind == StreamKind::kRtp && follows_sdp(other->first_time, rival, delay);
    };
    return follows_sdp(context.run_start, binding, delay) && stops_with_call(context, binding, delay) &&
           (rival.expired_media_time != 0 ||
            std::ranges::any_of(list_binding_streams(context.streams, rival), is_of_rival));
  });
}

// Returns the bindings of the other calls that had the addresses of `match` until the run, or later.
BindingList list_rival_bindings(const RangeContext& context, const BindingMatch& match) {
  const Endpoint& local = match.is_source ? context.key.source : context.key.destination;
  const Endpoint& remote = match.is_source ? context.key.destination : context.key.source;
  BindingList rivals = context.bindings.list_pair_bindings(local, remote);
  if (const auto bindings = context.bindings.find_bindings(local); bindings.size() <= kMaxUnsharedCount)
    rivals.assign(bindings.begin(), bindings.end());
  const auto is_excluded = [&](const MediaBinding* other) {
    return other->call.is_same_call(match.get_call()) || other->range.end < context.run_start ||
           !(match.has_both_addresses() ? other->is_peer(remote) : other->is_peer_host(remote.address));
  };
  rivals.erase(std::remove_if(rivals.begin(), rivals.end(), is_excluded), rivals.end());
  return rivals;
}

// What is known about the sender of a binding's HEP copy at the start of the range.
struct HepEvidence {
  Endpoint remote;              // Of the range.
  Duration watermark_lead = 0;  // By how much the sender's watermark follows the start of the range.
  bool is_in_outage = false;
  bool is_delay_hidden = false;     // Media has shown that timestamps understate the delay.
  bool is_sender_unnamed = false;   // No SDP of the call names `remote`, but that of a later call can.
  bool is_clock_confirmed = false;  // The copy was on time, and the run starts with its SDP.

  bool is_verified = false;  // As in HepCoverage.

  bool is_on_time() const { return watermark_lead > 0 && !is_in_outage && !is_delay_hidden; }
  bool doubts_timestamps() const { return is_delay_hidden || is_sender_unnamed || !is_verified; }
};

HepEvidence collect_hep_evidence(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  const HepCoverage& coverage = context.coverage.get_hep_coverage(binding);
  const Endpoint& remote = match.is_source ? context.key.destination : context.key.source;
  const bool is_delay_hidden = context.coverage.may_hide_hep_delay(context.run_start);
  return {.remote = remote,
          .watermark_lead = coverage.watermark - context.start,
          .is_in_outage = coverage.outages.overlaps({context.start, context.start + 1}),
          .is_delay_hidden = is_delay_hidden,
          .is_sender_unnamed = context.is_rtp() && !binding.is_offer() && !binding.is_party(remote),
          .is_clock_confirmed = !binding.hep.is_late && !is_delay_hidden &&
                                starts_with_call(context, binding) &&
                                context.run_end - kSecond < binding.range.end,
          .is_verified = coverage.is_verified};
}

// True if the binding of any other call that had the addresses would have arrived.
bool has_all_rivals(const RangeContext& context, const BindingMatch& match, const HepEvidence& evidence) {
  const MediaBinding& binding = *match.binding;
  // The copies of an outage can also be lost, unless it has delivered those of this call.
  const bool has_later_copy =
      evidence.watermark_lead > 0 && (!evidence.is_in_outage || binding.hep.is_late ||
                                      binding.is_ended_by_message || evidence.is_clock_confirmed);
  if (has_later_copy && (!evidence.doubts_timestamps() || evidence.watermark_lead > kAssumedHepDelay))
    return true;
  // Media that fits the call confirms its times, unless a copy that is as late contradicts that.
  if (!context.has_elapsed(context.run_start + binding.hep.get_max_delay())) return false;
  if (evidence.is_clock_confirmed || has_media_of_call(context, binding, binding.hep.get_nominal_delay()))
    return true;
  const bool is_covered =
      evidence.is_on_time() || (has_later_copy && !evidence.is_delay_hidden && !evidence.is_sender_unnamed);
  if (is_covered && (evidence.is_verified || !context.is_rtp() || starts_with_call(context, binding) ||
                     has_media_at_capture(context, binding)))
    return true;
  // Other media fits by coincidence too often.
  return context.has_elapsed(context.run_start + kMaxStallDuration) &&
         (is_covered || has_media_of_call(context, binding, 0) || lasts_with_delayed_call(context, match));
}

// True if the run can be of `rival`, whose copies seem to follow it only because a fast clock hides their
// delay.
bool may_be_delayed_rival(const RangeContext& context, const MediaBinding& binding,
                          const MediaBinding& rival) {
  const bool outlasts_rival =
      context.run_end - context.run_start - kSecond > rival.range.end - rival.call_start;
  const bool has_own_media = has_media_at_capture(context, rival) &&
                             (has_media_at_capture(context, binding) || stops_with_call(context, binding, 0));
  return rival.hep.is_copy() && !rival.is_offer() && !outlasts_rival && !has_own_media &&
         TimeRange{binding.get_capture_time(), context.start + kAssumedHepDelay}.contains(
             rival.get_capture_time());
}

Timestamp find_earliest_start(const MediaBinding& rival, const HepEvidence& evidence) {
  const bool is_timestamp_trusted = (!rival.hep.is_late || evidence.is_clock_confirmed) &&
                                    !evidence.is_delay_hidden &&
                                    !(evidence.is_sender_unnamed && rival.is_party(evidence.remote));
  return !rival.hep.is_copy() || is_timestamp_trusted ? rival.range.start
                                                      : rival.get_capture_time() - rival.hep.get_max_delay();
}

// True if a run that starts just after the end of `match` can be of the next call, whose copies are still to
// come.
bool may_precede_next_copy(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  if (!context.is_rtp() || context.coverage.get_hep_coverage(binding).is_verified ||
      !TimeRange{0, kAnswerWindow}.contains(context.run_start - binding.range.end))
    return false;
  const BindingList rivals = list_rival_bindings(context, match);
  const auto has_started = [&](const MediaBinding* rival) {
    return rival->range.start <= context.start + kTimeTolerance;
  };
  const auto may_be_delayed = [&](const MediaBinding* rival) {
    return may_be_delayed_rival(context, binding, *rival);
  };
  return std::ranges::none_of(rivals, has_started) &&
         (!context.has_elapsed(context.run_start + kAssumedHepDelay) ||
          std::ranges::any_of(rivals, may_be_delayed));
}

}  // namespace

bool is_outside_other_calls(const BindingTable& bindings, const MediaBinding& binding, Timestamp time) {
  const auto others = bindings.find_bindings(binding.local);
  return others.size() <= kMaxUnsharedCount && std::ranges::none_of(others, [&](const MediaBinding* other) {
           const bool is_other_call = !other->call.is_same_call(binding.call);
           return is_other_call && other->call_start - kTimeTolerance <= time &&
                  time - kAnswerWindow < other->range.end;
         });
}

bool disproves_late_match(const RangeContext& context, const BindingMatch& match, const BindingMatch& late) {
  return late.binding->hep.is_late && match.has_both_addresses() && !match.has_same_call(late) &&
         std::ranges::any_of(context.bindings.list_call_bindings(late.get_call()),
                             [&](const MediaBinding* rival) {
                               return !rival->is_offer() && rival->local == match.binding->local &&
                                      excludes_rival(context, *match.binding, *rival);
                             });
}

bool lasts_with_delayed_call(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  const Duration delay = binding.get_capture_time() - context.run_start;
  return binding.hep.is_copy() && match.has_both_addresses() && context.is_rtp() && delay > kTimeTolerance &&
         delay < binding.hep.get_max_delay() && stops_with_call(context, binding, delay) &&
         is_outside_other_calls(context.bindings, binding, context.run_start) &&
         !has_media_at_capture(context, binding);
}

bool may_hide_other_holder(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  if (!binding.hep.is_copy()) return false;
  // A copy follows its message, so the call had released the address by the end of the binding.
  if (match.phase == BindingMatch::Phase::kEnded) return may_precede_next_copy(context, match);
  // The index would give the range to the previous call with the LegId, whose copies were still arriving.
  if (context.start < std::max(binding.call.reuse_time, binding.call_start - kTimeTolerance)) return true;
  const HepEvidence evidence = collect_hep_evidence(context, match);
  if (evidence.is_on_time() && !evidence.doubts_timestamps()) return false;
  return !has_all_rivals(context, match, evidence) ||
         std::ranges::any_of(list_rival_bindings(context, match), [&](const MediaBinding* rival) {
           const bool may_have_started =
               find_earliest_start(*rival, evidence) <= context.start + kTimeTolerance ||
               (!evidence.is_verified && may_be_delayed_rival(context, binding, *rival));
           return may_have_started && !excludes_rival(context, binding, *rival);
         });
}

}  // namespace callcap

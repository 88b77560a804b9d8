#include "attribution/late_bindings.h"

#include <algorithm>

namespace callcap {
namespace {

// A party stops its media within this time of the end of its call.
constexpr Duration kMaxStopError = 500 * kMillisecond;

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

bool may_hide_other_holder(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  // A copy follows its message, so the call had released the address by the end of the binding.
  if (!binding.hep.is_copy() || match.phase == BindingMatch::Phase::kEnded) return false;
  // The index would give the range to the previous call with the LegId, whose copies were still arriving.
  if (context.start < std::max(binding.call.reuse_time, binding.call_start - kTimeTolerance)) return true;
  const HepCoverage& coverage = context.coverage.get_hep_coverage(binding);
  const bool is_delay_hidden = context.coverage.may_hide_hep_delay(context.run_start);
  const Endpoint& remote = match.is_source ? context.key.destination : context.key.source;
  // A sender that no SDP names can be that of a later call, if a fast clock hides the delay of its copies.
  const bool is_sender_unnamed = context.is_rtp() && !binding.is_offer() && !binding.is_party(remote);
  const bool trusts_times = !is_delay_hidden && !is_sender_unnamed;
  const bool has_all_copies = coverage.watermark > context.start + (trusts_times ? 0 : kAssumedHepDelay);
  const bool is_in_outage = coverage.outages.overlaps({context.start, context.start + 1});
  if (has_all_copies && trusts_times && !is_in_outage) return false;

  // Media that starts or stops with the call confirms its times, unless a copy that is as late contradicts
  // that.
  const bool is_start_confirmed =
      starts_with_call(context, binding) && context.run_end - kSecond < binding.range.end;
  const bool is_confirmed = is_start_confirmed || holds_for_some_delay(binding, [&](Duration delay) {
                              return stops_with_call(context, binding, delay);
                            });
  const bool has_waited = context.has_elapsed(context.run_start + binding.hep.get_max_delay());
  const bool is_on_time = coverage.watermark > context.start && !is_in_outage && !is_delay_hidden;
  // The copies of an outage can also be lost.
  const bool has_all_rivals = (has_all_copies && (binding.hep.is_late || binding.is_ended_by_message ||
                                                  !is_in_outage || is_confirmed)) ||
                              (has_waited && (is_confirmed || is_on_time));
  const auto can_be_holder = [&](const MediaBinding* rival) {
    const bool is_clock_confirmed = !rival->hep.is_late || (is_start_confirmed && !binding.hep.is_late);
    const bool is_time_known = !rival->hep.is_copy() || (is_clock_confirmed && !is_delay_hidden &&
                                                         !(is_sender_unnamed && rival->is_party(remote)));
    return (is_time_known ? rival->range.start : rival->get_capture_time() - rival->hep.get_max_delay()) <=
               context.start + kTimeTolerance &&
           !excludes_rival(context, binding, *rival);
  };
  return !has_all_rivals || std::ranges::any_of(list_rival_bindings(context, match), can_be_holder);
}

}  // namespace callcap

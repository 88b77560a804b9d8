#include "attribution/hep_timing.h"

#include <algorithm>

#include "signaling/leg_limits.h"

namespace callcap {
namespace {

using signaling::kMaxHepDelay;

// A party stops its media within this time of the end of its call.
constexpr Duration kMaxStopError = 500 * kMillisecond;

Timestamp get_capture_time(const MediaBinding& binding) {
  return binding.range.start + binding.hep.get_delay();
}

// True if media whose last packet is at `last_time` stops with a binding that ended at `end`.
bool stops_at(Timestamp last_time, Timestamp end) { return std::abs(last_time - end) <= kMaxStopError; }

// True if the run starts and stops with `binding`, given that its copies were `delay` late.
bool lasts_with_binding(const RangeContext& context, const MediaBinding& binding, Duration delay) {
  const Timestamp start = get_capture_time(binding) - delay;
  return TimeRange{start - kTimeTolerance, start + kSecond}.contains(context.run_start) &&
         stops_at(context.run_end, binding.range.end - delay) &&
         context.has_elapsed(context.run_end + kSecond);
}

// True if some delay of the copies of `binding` makes `media` start and stop with it, or may yet do so.
bool may_last_with_binding(const RangeContext& context, const TimeRange& media, const MediaBinding& binding) {
  const Duration delay = get_capture_time(binding) - media.start;
  if (delay < -kSecond) return false;
  if (binding.range.end == kMaxTimestamp) return !context.has_elapsed(media.end + delay + 2 * kSecond);
  return stops_at(media.end, binding.range.end - delay);
}

// True if RTP that can be the media of `binding` began before its call seems to have started.
bool has_media_before_call(const RangeContext& context, const MediaBinding& binding) {
  const TimeRange times = {get_capture_time(binding) - kMaxHepDelay, binding.call_start - kTimeTolerance};
  return std::ranges::any_of(list_binding_streams(context.streams, binding), [&](const StreamHistory* other) {
    const Endpoint& remote = binding.is_local(other->key.source) ? other->key.destination : other->key.source;
    const Verdict& verdict = other->ranges.front().verdict;
    return other->key.kind == StreamKind::kRtp && times.contains(other->first_time) &&
           binding.is_party(remote) && !verdict.is_attributed() &&
           (is_outside_other_calls(context.bindings, binding, other->first_time) ||
            binding.hep.get_delay() != 0 ||
            (context.coverage.may_hide_hep_delay(other->first_time) &&
             may_last_with_binding(context, {other->first_time, other->last_time}, binding)));
  });
}

// Returns the bindings from HEP of the other calls that can have had the addresses of `match` at the start of
// the run.
BindingList list_rival_bindings(const RangeContext& context, const BindingMatch& match) {
  const Endpoint& local = match.is_source ? context.key.source : context.key.destination;
  const Endpoint& remote = match.is_source ? context.key.destination : context.key.source;
  BindingList rivals = context.bindings.list_pair_bindings(local, remote);
  if (const auto bindings = context.bindings.find_bindings(local); bindings.size() <= kMaxUnsharedCount)
    rivals.assign(bindings.begin(), bindings.end());
  const auto is_excluded = [&](const MediaBinding* other) {
    return !other->hep.is_copy || other->call.is_same_call(match.get_call()) ||
           !(match.has_both_addresses() ? other->is_peer(remote) : other->is_peer_host(remote.address)) ||
           other->range.end < context.run_start ||
           get_capture_time(*other) > context.run_start + kMaxHepDelay + kTimeTolerance;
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

bool has_doubtful_hep_times(const RangeContext& context, const BindingMatches& matches,
                            const CallReference& owner) {
  // The index would give the range to the previous call with the LegId, whose copies were still arriving.
  if (context.start < owner.reuse_time && owner.time < owner.reuse_time) return true;
  const auto get_rank = [&](const BindingMatch& match) {
    return std::tuple(owner.is_same_call(match.get_call()), match.is_current(), match.address,
                      !match.binding->hep.is_copy);
  };
  const auto best = std::ranges::max_element(matches, {}, get_rank);
  if (best == matches.end() || !owner.is_same_call(best->get_call())) return false;
  const MediaBinding& binding = *best->binding;
  const Timestamp last_hep_time = context.coverage.get_last_hep_time(binding);
  const bool has_all_copies = context.has_elapsed(context.run_start + kMaxHepDelay + kTimeTolerance);
  const bool may_hide_delay = context.coverage.may_hide_hep_delay(context.run_start);
  const bool may_lack_copies = may_hide_delay || last_hep_time < context.run_start;
  const bool is_late = may_hide_delay || binding.hep.get_delay() != 0;
  // RTP that starts after the end of a call, with or without HEP, can be that of a call whose copies are
  // late.
  if (best->phase == BindingMatch::Phase::kEnded && last_hep_time != 0 && context.is_rtp() &&
      context.run_end > context.run_start + kMaxStopError)
    return (may_lack_copies && !has_all_copies) || !list_rival_bindings(context, *best).empty();
  if (!binding.hep.is_copy) return false;
  if (context.start < binding.call_start - kTimeTolerance) return true;
  const Endpoint& remote = best->is_source ? context.key.destination : context.key.source;
  const bool has_other_sender = !binding.is_offer() && !binding.is_party(remote);
  const bool is_delay_hidden = has_media_before_call(context, binding);
  if (!is_delay_hidden && !has_other_sender &&
      (lasts_with_binding(context, binding, 0) ||
       lasts_with_binding(context, binding, binding.hep.get_delay())))
    return false;

  const bool is_mismatch =
      context.is_rtp() && (has_other_sender || (binding.range.end != kMaxTimestamp && is_late));
  if ((may_lack_copies || is_delay_hidden || is_mismatch) && !has_all_copies) return true;
  return std::ranges::any_of(list_rival_bindings(context, *best), [&](const MediaBinding* rival) {
    return is_delay_hidden || binding.hep.get_delay() != 0 || rival->hep.get_delay() != 0 ||
           (has_other_sender && rival->is_party(remote)) ||
           (may_hide_delay && may_last_with_binding(context, {context.run_start, context.run_end}, *rival));
  });
}

}  // namespace callcap

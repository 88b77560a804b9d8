#include "attribution/shared_port.h"

#include <algorithm>

namespace callcap {
namespace {

bool find_or_compute(auto& cache, const auto& key, const auto& compute_value) {
  const auto [entry, is_new] = cache.try_emplace(key);
  if (is_new) entry->second = compute_value();
  return entry->second;
}

// True if the call of `binding` announced its port before and after another call that has not released it.
bool has_interleaved_announcements(const RangeContext& context, const MediaBinding& binding) {
  const auto bindings = context.bindings.find_bindings(binding.local);
  return std::ranges::any_of(bindings, [&](const MediaBinding* later) {
    const auto precedes_binding = [&](const MediaBinding* earlier) {
      return earlier->call.is_same_call(later->call) &&
             earlier->range.start + kTimeTolerance < binding.range.start &&
             earlier->range.end > binding.range.start + kTimeTolerance;
    };
    return !later->call.is_same_call(binding.call) && later->range.start > binding.range.start &&
           std::ranges::any_of(bindings, precedes_binding);
  });
}

// True if this node sends RTP from `local` to two destinations at once. It has no stale senders of its own.
bool has_concurrent_outputs(const RangeContext& context, const Endpoint& local) {
  StreamList outputs = context.streams.list_streams(local);
  outputs.erase(std::ranges::remove_if(outputs,
                                       [&](const StreamHistory* stream) {
                                         return stream->key.kind != StreamKind::kRtp ||
                                                stream->key.source != local || stream->is_received;
                                       })
                    .begin(),
                outputs.end());
  return std::ranges::any_of(outputs, [&](const StreamHistory* first) {
    return std::ranges::any_of(outputs, [&](const StreamHistory* second) {
      const Timestamp start = std::max(first->get_run_start(first->ranges.size() - 1),
                                       second->get_run_start(second->ranges.size() - 1));
      return first->key.destination != second->key.destination &&
             std::min(first->last_time, second->last_time) > start + 2 * kTimeTolerance;
    });
  });
}

// True if the call of `match` has RTP of its own in the range's direction when the run starts.
bool has_own_stream(const RangeContext& context, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  const auto is_own_stream = [&](const StreamHistory* other) {
    return other != &context.stream && other->key.kind == StreamKind::kRtp &&
           binding.is_local(match.is_source ? other->key.source : other->key.destination) &&
           other->last_time > context.run_start + kTimeTolerance &&
           other->find_range(context.run_start).verdict.is_attributed_to(binding.call);
  };
  return find_or_compute(context.own_stream_cache, std::pair(&binding, match.is_source), [&] {
    return std::ranges::any_of(list_binding_streams(context.streams, binding), is_own_stream);
  });
}

bool stops_with_binding(const RangeContext& context, const MediaBinding& binding) {
  return TimeRange{context.run_end - kSecond, context.run_end + kTimeTolerance + 1}.contains(
      binding.range.end);
}

// True if the party of `match` is on the range's remote host, or on an unknown one.
bool can_have_remote_host(const BindingMatch& match) {
  return match.address >= AddressMatch::kHost || !match.binding->has_peer() ||
         match.binding->peer.address.is_private();
}

}  // namespace

bool starts_with_binding(const RangeContext& context, const MediaBinding& binding) {
  const Timestamp start = binding.range.start;
  return TimeRange{start - kTimeTolerance, start + kAnswerWindow}.contains(context.run_start);
}

bool is_port_shared(const RangeContext& context, const MediaBinding& binding) {
  if (!binding.has_local()) return false;
  return context.bindings.find_bindings(binding.local).size() > kMaxUnsharedCount ||
         context.streams.count_streams(binding.local) > kMaxUnsharedCount ||
         find_or_compute(context.concurrent_output_cache, binding.local,
                         [&] { return has_concurrent_outputs(context, binding.local); }) ||
         find_or_compute(context.interleaving_cache, &binding,
                         [&] { return has_interleaved_announcements(context, binding); });
}

Exclusivity revise_exclusivity(const RangeContext& context, const BindingMatches& matches,
                               const BindingMatches& all_matches, const CandidateFacts& facts) {
  const bool lasts_with_call = facts.lifetime == Lifetime::kLastsWithCall;
  const bool is_only_offer =
      facts.address == AddressMatch::kOffer && facts.exclusivity == Exclusivity::kOnlyStream;
  if ((facts.address != AddressMatch::kHost && !is_only_offer) || facts.lineage == Lineage::kOwner ||
      (facts.exclusivity != Exclusivity::kOnlyStream && !lasts_with_call))
    return facts.exclusivity;
  // A stream of the call's own party would be a second one by the end of the window.
  const bool is_first_media = std::ranges::any_of(matches, [&](const BindingMatch& match) {
    return match.address == AddressMatch::kHost && starts_with_binding(context, *match.binding) &&
           context.has_elapsed(
               std::min(match.binding->range.start + kAnswerWindow, match.binding->range.end));
  });
  bool has_concurrent_call = false;
  for (const BindingMatch& other : all_matches) {
    const MediaBinding& binding = *other.binding;
    const bool starts_with_other = starts_with_binding(context, binding);
    // A run without an owner can be the other call's even if that has just released the port.
    const bool holds_port = starts_with_other && facts.lineage != Lineage::kExcluded
                                ? binding.range.end > std::max(context.run_start, context.start - kSecond)
                                : binding.range.end > context.start && !other.is_superseded;
    if (!holds_port || other.has_same_call(matches.front()) || !other.has_local_address() ||
        !can_have_remote_host(other) || binding.range.start >= context.run_start + kTimeTolerance)
      continue;
    if ((!starts_with_other && !is_port_shared(context, binding)) || has_own_stream(context, other)) continue;
    has_concurrent_call = true;
    const bool fits_other =
        lasts_with_call ? stops_with_binding(context, binding)
                        : starts_with_other || !binding.has_peer() || other.address >= AddressMatch::kHost;
    if (!is_first_media || fits_other) return Exclusivity::kUnknown;
  }
  const auto has_stream = [&](const BindingMatch& match) { return has_own_stream(context, match); };
  return has_concurrent_call && std::ranges::none_of(matches, has_stream) ? Exclusivity::kOnlyStream
                                                                          : facts.exclusivity;
}

}  // namespace callcap

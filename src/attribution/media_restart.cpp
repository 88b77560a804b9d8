#include "attribution/media_restart.h"

#include <algorithm>

namespace callcap {
namespace {

const Endpoint& get_remote(const StreamHistory& stream, const MediaBinding& binding) {
  return binding.is_local(stream.key.source) ? stream.key.destination : stream.key.source;
}

// The RTP on the port of a binding that is or can be its call's, and that began before the range's run.
struct EarlierMedia {
  StreamList streams;
  Timestamp last_time = 0;
  bool has_party = false;  // Some of it was received since the start of the binding.
};

EarlierMedia find_earlier_media(const RangeContext& context, const MediaBinding& binding) {
  EarlierMedia media{.last_time = binding.expired_media_time, .has_party = binding.expired_media_time != 0};
  const auto is_leg_of_call = [&](const LegId& leg) { return binding.call.has_leg(leg); };
  for (const StreamHistory* other : list_binding_streams(context.streams, binding)) {
    if (other->key.kind != StreamKind::kRtp || other->first_time > context.run_start - kMaxDirectionSkew)
      continue;
    const Verdict& verdict = other->find_range(context.run_start - 1).verdict;
    if (!verdict.is_attributed_to(binding.call) && std::ranges::none_of(verdict.candidates, is_leg_of_call))
      continue;
    media.streams.push_back(other);
    media.last_time =
        std::max(media.last_time, other->get_run_end(other->find_range_index(context.run_start - 1)));
    media.has_party |=
        binding.is_local(other->key.destination) && other->first_time > binding.range.start - kTimeTolerance;
  }
  return media;
}

bool has_other_party(const RangeContext& context, const MediaBinding& binding) {
  const EarlierMedia earlier = find_earlier_media(context, binding);
  const auto is_of_other_party = [&](const StreamHistory* stream) {
    const Endpoint& remote = get_remote(*stream, binding);
    const auto has_same_party = [&](const StreamHistory* other) {
      return get_remote(*other, binding) == remote || other->key.ssrc == stream->key.ssrc;
    };
    return stream->key.kind == StreamKind::kRtp &&
           std::abs(stream->first_time - context.run_start) < kMaxDirectionSkew && !binding.is_peer(remote) &&
           remote != binding.expired_media_peer && std::ranges::none_of(earlier.streams, has_same_party);
  };
  return earlier.has_party &&
         std::ranges::any_of(list_binding_streams(context.streams, binding), is_of_other_party);
}

}  // namespace

bool has_restarted_with_other_party(const RangeContext& context, const MediaBinding& binding) {
  if (!context.is_rtp() || !binding.has_local()) return false;
  // Media that began after the run has replaced what the binding kept of the earlier streams.
  if (binding.expired_media_time > context.run_end + kMaxReactionTime && binding.range.end == kMaxTimestamp)
    return true;
  const Timestamp stop_time = find_earlier_media(context, binding).last_time;
  if (stop_time == 0 || stop_time > context.run_start + kTimeTolerance) return false;
  const BindingList bindings = context.bindings.list_call_bindings(binding.call);
  const auto follows_stop = [&](const MediaBinding* other) {
    return other->range.start > stop_time - kTimeTolerance &&
           other->range.start < context.run_start + kTimeTolerance;
  };
  const auto has_new_flow = [&](const MediaBinding* other) {
    return other->has_local() && other->range.contains(context.run_start) &&
           context.streams.count_streams(other->local) <= kMaxUnsharedCount &&
           has_other_party(context, *other);
  };
  return std::ranges::none_of(bindings, follows_stop) && std::ranges::any_of(bindings, has_new_flow);
}

bool is_unannounced_flow(const RangeContext& context, const BindingMatch& match) {
  const Endpoint& remote = match.is_source ? context.key.destination : context.key.source;
  const auto is_earlier_media = [&](const StreamHistory* other) {
    return other->key.kind == StreamKind::kRtp && other->first_time < context.run_start &&
           (other->key.source == remote || other->key.destination == remote ||
            other->key.ssrc == context.key.ssrc) &&
           other->find_range(context.run_start - 1).verdict.is_attributed_to(match.binding->call);
  };
  return context.is_rtp() && !match.has_both_addresses() && match.binding->expired_media_peer != remote &&
         std::ranges::none_of(list_binding_streams(context.streams, *match.binding), is_earlier_media);
}

bool has_restarted_in_both_directions(const RangeContext& context, Timestamp end) {
  const auto is_new = [&](const StreamHistory* other) {
    return other->key.kind == StreamKind::kRtp && other->first_time > end + kTimeTolerance &&
           other->first_time < end + kMaxLateStartTime + kMaxReactionTime;
  };
  return is_new(&context.stream) &&
         std::ranges::any_of(context.list_flow_streams(), [&](const StreamHistory* other) {
           return is_new(other) && other->key.source == context.key.destination &&
                  other->key.destination == context.key.source;
         });
}

}  // namespace callcap

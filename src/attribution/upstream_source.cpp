#include "attribution/range_source.h"

namespace callcap {
namespace {

using SourceFinder = absl::FunctionRef<RangeSource()>;

// A node that has just obtained or lost a floating address cannot tell whether a stream from it is forwarded.
bool has_moving_source(const RangeContext& context) {
  return context.key.has_ssrc() &&
         context.topology.has_several_senders(context.key.source.address,
                                              {context.start - kAnswerWindow, context.start + kAnswerWindow});
}

// True if the `ownership` of the upstream node's first packets extends back to the range. Only RTP shows that
// the sender is the same, and it can have been in an earlier call. For RTCP, all RTP with its SSRC must
// agree.
bool owns_earlier_packets(const RangeContext& context, const BindingMatches& matches,
                          const Ownership& ownership, SourceFinder find_local_source) {
  if (context.is_rtp())
    return is_holder(matches, ownership) || ownership.call.time <= context.start + kTimeTolerance;
  return context.key.kind == StreamKind::kRtcp && is_holder(matches, ownership) &&
         find_local_source().ownership.has_same_owner(ownership);
}

RangeSource read_attribution(const RangeContext& context, const BindingMatches& matches,
                             const UpstreamAttribution& upstream, SourceFinder find_local_source) {
  const StreamRange& range = context.range;
  const auto& owners = upstream.owners;
  auto first = owners.upper_bound(range.start - kTimeTolerance);
  auto last = owners.upper_bound(range.start + kTimeTolerance);
  // Both nodes see a discontinuity or a pause, so the upstream range before it does not apply.
  const bool has_boundary =
      !range.is_continuous || range.start - range.previous_packet_time > 2 * kTimeTolerance;
  if (first != owners.begin() && (!has_boundary || first == last)) --first;
  // The upstream node may have missed the start of the stream, and an earlier stream can have the same key.
  const bool has_missed_start = first == last;
  const bool may_lack_start = has_missed_start || first->first < context.stream.first_time - kSecond;
  if (may_lack_start && last != owners.end() && last->first <= context.run_end) ++last;

  RangeSource source;
  for (; first != last; ++first)
    source.add_ownership(SourceKind::kSamePackets, Evidence::kUpstream, first->second);
  if (source.ownership.kind == Ownership::Kind::kUnknown) {
    source = find_local_source();
    if (!source.exists() && has_moving_source(context)) source = {SourceKind::kUnknown, Evidence::kUpstream};
    return source;
  }
  // The index may never learn of a refusal that has not reached this node either.
  source.ownership.is_shed &= std::ranges::none_of(matches, [&](const BindingMatch& match) {
    return !match.binding->is_shed && source.ownership.is_attributed_to(match.binding->call);
  });
  const bool is_unproven =
      has_missed_start && !owns_earlier_packets(context, matches, source.ownership, find_local_source);
  // A node that sees a stream continue on the addresses of a new call starts a range. One that started long
  // before the stream can be of an earlier stream with the same key.
  const Timestamp last_start = std::prev(last)->first;
  const auto is_new_call = [&](const BindingMatch& match) {
    return match.is_current() && match.has_both_addresses() && match.phase == BindingMatch::Phase::kActive &&
           last_start < match.binding->call_start - 2 * kTimeTolerance;
  };
  const bool is_outdated = source.ownership.is_attributed() && !is_holder(matches, source.ownership) &&
                           (last_start < context.stream.first_time - kRelatedStreamTimeout ||
                            std::ranges::any_of(matches, is_new_call));
  if (source.ownership.kind == Ownership::Kind::kAmbiguous || is_unproven || is_outdated)
    source.ownership.add_candidates(find_local_source().ownership);
  return source;
}

}  // namespace

UpstreamSource find_upstream_source(const RangeContext& context, const BindingMatches& matches,
                                    SourceFinder find_local_source) {
  const UpstreamAttribution* upstream =
      context.peers.find_attribution(make_peer_key(context.stream, context.topology, context.start));
  if (upstream && upstream->known_until > context.start + kTimeTolerance)
    return {read_attribution(context, matches, *upstream, find_local_source)};

  RangeSource local = find_local_source();
  // An endpoint forwards nothing, so the addresses mean the same to both nodes.
  if (has_current_pair(matches) && context.peers.is_media_endpoint(*context.sending_node) &&
      !has_moving_source(context))
    return {std::move(local), true};
  // The sending node reports a change of owner by itself.
  const StreamRange* previous = context.find_previous_range();
  const bool is_unchanged = previous && local.ownership.is_attributed() &&
                            (is_holder(matches, local.ownership) ||
                             (context.key.kind != StreamKind::kRtcp &&
                              context.start - context.range.previous_packet_time <= kTimeTolerance)) &&
                            local.ownership.has_same_owner(previous->verdict.get_ownership());
  local.allows_takeover = false;
  if (!is_unchanged) {
    local.kind = SourceKind::kUnknown;
    if (local.ownership.is_attributed()) local.ownership.set_ambiguous();
  }
  return {std::move(local), true};
}

UpstreamSource find_handover_source(const RangeContext& context) {
  if (!context.is_rtp() || context.stream.is_sent || context.start != context.stream.first_time ||
      !has_just_taken_over_address(context, context.start - kTimeTolerance / 2))
    return {};
  const UpstreamAttribution* previous =
      context.peers.find_attribution(make_peer_key(context.stream, context.topology, context.start));
  if (previous && !previous->owners.empty() && previous->known_until > context.start - kAnswerWindow) {
    const Ownership& ownership = previous->owners.rbegin()->second;
    // A sender that paused, or whose port changed hands during the move, can be in its next call.
    const TimeRange move = {previous->known_until - kTimeTolerance, context.start + kTimeTolerance};
    const auto starts_other_call = [&](const MediaBinding* binding) {
      return move.contains(binding->range.start) && !ownership.is_attributed_to(binding->call);
    };
    if (ownership.is_attributed() && previous->known_until > context.start - 2 * kTimeTolerance &&
        std::ranges::none_of(context.bindings.find_bindings(context.key.destination), starts_other_call))
      return {{SourceKind::kSamePackets, Evidence::kUpstream, ownership}};
    return {{.kind = SourceKind::kSameSender,
             .evidence = Evidence::kContinuity,
             .ownership = ownership,
             .allows_takeover = true}};
  }
  // That node may have failed.
  if (context.has_elapsed(context.start + kAnswerWindow)) return {};
  return {{.kind = SourceKind::kUnknown}, true};
}

}  // namespace callcap

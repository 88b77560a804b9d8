#include "attribution/binding_match.h"

#include <algorithm>

#include "attribution/late_bindings.h"
#include "attribution/shared_port.h"

namespace callcap {
namespace {

using Phase = BindingMatch::Phase;

// A range that starts later than this after the end of a binding does not match it by one address.
constexpr Duration kPartialMatchRetention = 5 * kSecond;
constexpr Duration kMaxRingingTime = 5 * kMinute;

std::optional<Phase> find_phase(const RangeContext& context, const MediaBinding& binding,
                                AddressMatch address) {
  if (context.start >= binding.range.end) {
    if (address == AddressMatch::kPeerOnly && context.start > binding.range.end + kTimeTolerance)
      return std::nullopt;
    const bool is_retained =
        address >= AddressMatch::kHost
            ? context.start - BindingTable::kRetention < context.find_last_use_time(binding)
            : context.start - kPartialMatchRetention < binding.range.end;
    return is_retained ? std::optional(Phase::kEnded) : std::nullopt;
  }
  if (context.start >= binding.range.start) return Phase::kActive;
  // With silence suppression, RTP can pause for any time before its SDP.
  // A fast clock can hide that the HEP copy of that SDP is late.
  const bool may_follow_sdp = binding.hep.is_copy() && binding.has_local() && address == AddressMatch::kHost;
  const bool reaches_binding = context.run_end + kEarlyMediaTime >= binding.range.start ||
                               (context.is_rtp() && (address == AddressMatch::kBoth || may_follow_sdp));
  if (!reaches_binding) return std::nullopt;
  const Timestamp call_start = context.bindings.find_call_start(binding);
  // A stream that arrives with its address can be much older, so no clock error explains its lead.
  const bool precedes_call = context.start < call_start - kTimeTolerance ||
                             (context.start < call_start &&
                              has_just_taken_over_address(context, context.run_start - kTimeTolerance / 2));
  return precedes_call ? std::nullopt : std::optional(Phase::kUpcoming);
}

// A tap has bindings for the private addresses of parties, which many calls share.
bool is_behind_nat(const RangeContext& context, const MediaBinding& binding) {
  return context.stream.is_sent && context.stream.is_received &&
         std::ranges::any_of(context.bindings.list_pair_bindings(binding.peer, binding.local),
                             [&](const MediaBinding* reverse) {
                               return reverse->signaling_address != binding.local.address &&
                                      !reverse->signaling_address.is_unspecified() &&
                                      std::ranges::any_of(context.streams.list_streams(binding.peer),
                                                          [&](const StreamHistory* stream) {
                                                            return stream->key.source.address ==
                                                                   reverse->signaling_address;
                                                          });
                             });
}

AddressMatch match_addresses(const RangeContext& context, const MediaBinding& binding, const Endpoint& local,
                             const Endpoint& remote) {
  // The offer went to this node, so any of its ports can be the one that the answer will announce. An offerer
  // behind a NAT can have the address of another.
  if (!binding.has_local()) {
    const bool is_routable = remote.address == binding.signaling_address ||
                             context.topology.find_owner(remote.address, context.start);
    return is_routable ? AddressMatch::kHost : AddressMatch::kOffer;
  }
  if (!binding.is_local(local)) return AddressMatch::kPeerOnly;
  // Some servers wake their own socket with a datagram.
  if (binding.is_peer(remote) || remote == local) return AddressMatch::kBoth;
  return binding.is_peer_host(remote.address) && !is_behind_nat(context, binding) ? AddressMatch::kHost
                                                                                  : AddressMatch::kLocalOnly;
}

// True if the answer to the offer of `match` can still announce the range's other address.
bool can_complete_pair(const RangeContext& context, const BindingMatch& match) {
  return match.binding->is_offer() && match.is_source != match.binding->has_local() &&
         context.run_end - kMaxStaleTime < match.binding->range.end;
}

// True if the peer of `binding` can have learned the destination of a received range from the call's media,
// or from an unknown form of signaling just before that media.
bool can_be_latched(const RangeContext& context, const MediaBinding& binding) {
  return std::ranges::any_of(context.list_flow_streams(), [&](const StreamHistory* other) {
    if (other->key.kind == StreamKind::kIcmp || other->key.source != context.key.destination ||
        other->key.destination != context.key.source || other->first_time > context.start + kEarlyMediaTime)
      return false;
    // The answer that announces the port can be missing.
    return !binding.has_local() ||
           std::ranges::any_of(other->find_range(context.start).verdict.get_affected_legs(),
                               [&](const LegId& leg) { return binding.call.has_leg(leg); });
  });
}

// True if the range is part of a STUN exchange by which the port of `binding` learned its public address. The
// port began it before its SDP, and exchanges nothing else with that server, in this call or another.
bool is_address_discovery(const RangeContext& context, const MediaBinding& binding) {
  if (context.key.kind != StreamKind::kStun) return false;
  const StreamHistory* first = &context.stream;
  for (const StreamHistory* other : context.list_flow_streams()) {
    const StreamKey& key = other->key;
    if (std::minmax(key.source, key.destination) != std::minmax(context.key.source, context.key.destination))
      continue;
    if ((key.kind != StreamKind::kStun && key.kind != StreamKind::kIcmp) ||
        other->ranges.front().verdict.is_attributed())
      return false;
    if (other->first_time < first->first_time) first = other;
  }
  return binding.is_local(first->key.source) && first->first_time < binding.range.start &&
         std::ranges::none_of(
             context.bindings.list_call_bindings(binding.call),
             [&](const MediaBinding* own) { return own->is_peer_host(first->key.destination.address); });
}

void add_matches(const RangeContext& context, bool is_source, BindingMatches& matches) {
  const Endpoint& local = is_source ? context.key.source : context.key.destination;
  const Endpoint& remote = is_source ? context.key.destination : context.key.source;
  bool has_open_pair = false;
  const auto add_match = [&](const MediaBinding* binding) {
    if (context.key.kind != StreamKind::kIcmp && binding->is_tcp != (context.key.kind == StreamKind::kTcp) &&
        !context.key.is_aggregate())
      return;
    const AddressMatch address = match_addresses(context, *binding, local, remote);
    const std::optional<Phase> phase = find_phase(context, *binding, address);
    if (!phase || (address == AddressMatch::kLocalOnly && is_address_discovery(context, *binding))) return;
    matches.push_back(
        {binding, *phase, address, is_source,
         phase == Phase::kActive && !binding->is_inherited ? context.start : binding->call.time});
    if (address == AddressMatch::kLocalOnly && phase == Phase::kActive &&
        can_complete_pair(context, matches.back()))
      matches.back().address = AddressMatch::kOffer;
    has_open_pair |= address == AddressMatch::kBoth && phase != Phase::kEnded;
  };
  // Beside a match of both addresses, the other calls on an address that many share are no candidates.
  const auto is_relevant = [&](auto bindings) {
    return !has_open_pair || bindings.size() <= kMaxUnsharedCount;
  };

  for (const MediaBinding* binding : context.bindings.list_pair_bindings(local, remote)) add_match(binding);
  if (const auto bindings = context.bindings.find_bindings(local); is_relevant(bindings)) {
    for (const MediaBinding* binding : bindings) {
      if (!binding->is_peer(remote)) add_match(binding);
    }
  }
  if (is_source ? context.stream.is_received : context.stream.is_sent) return;
  if (const auto bindings = context.bindings.find_peer_bindings(remote); is_relevant(bindings)) {
    for (const MediaBinding* binding : bindings) {
      if (binding->is_peer(remote) && !binding->is_local(local) &&
          (is_source || can_be_latched(context, *binding)))
        add_match(binding);
    }
  }
}

// A relay can send a report from a port long before it discloses that port, to whichever sender reached it.
void add_undisclosed_port_matches(const RangeContext& context, BindingMatches& matches) {
  if (context.key.kind != StreamKind::kRtcp || context.stream.is_received ||
      std::ranges::any_of(matches, &BindingMatch::is_current))
    return;
  for (const MediaBinding* binding : context.bindings.find_bindings(context.key.source)) {
    if (binding->call_start != 0 && context.start >= binding->call_start &&
        context.run_end + kEarlyMediaTime < binding->range.start)
      matches.push_back({binding, Phase::kUpcoming, AddressMatch::kLocalOnly, true, binding->call.time});
  }
}

bool is_later_call(const BindingMatch& older, const BindingMatch& newer) {
  return older.binding->range.start < newer.binding->range.start && !older.has_same_call(newer);
}

// True if the call of `later` can have begun before the range. This node's own clock decides if it can.
bool may_have_begun(const RangeContext& context, const BindingMatches& matches, const BindingMatch& later) {
  const auto is_local = [&](const BindingMatch& other) {
    return !other.binding->has_remote_clock() && other.has_same_call(later);
  };
  const auto local = std::ranges::find_if(matches, is_local);
  return local == matches.end() ? later.binding->call_start <= context.start + kTimeTolerance
                                : local->binding->call_start <= context.start;
}

// True if the call of `match` can have released its address to another call before the range, although the
// clock of the binding's sender says that it did so later.
bool may_have_ended(const RangeContext& context, const BindingMatches& matches, const BindingMatch& match) {
  if (match.phase != Phase::kActive || !starts_at_remote_end(context, *match.binding)) return false;
  const Timestamp end = match.binding->range.end;
  const auto confirms_hold = [&](const BindingMatch& other) {
    const MediaBinding& binding = *other.binding;
    return other.has_same_call(match) &&
           (binding.has_remote_clock() ? binding.range.end > context.start + kTimeTolerance
                                       : binding.range.contains(context.start));
  };
  const auto obtains_address = [&](const BindingMatch& other) {
    return is_later_call(match, other) && other.binding->range.start >= end - kTimeTolerance &&
           (other.binding->is_offer() || other.address >= std::min(match.address, AddressMatch::kHost)) &&
           may_have_begun(context, matches, other);
  };
  return std::ranges::none_of(matches, confirms_hold) &&
         (std::ranges::any_of(matches, obtains_address) ||
          !context.coverage.has_bindings_in_scope({end - kTimeTolerance, context.start + kTimeTolerance}));
}

// True if the range cannot be early media of `newer`, because `older` still had the port.
bool precedes_release(const RangeContext& context, const BindingMatch& older, const BindingMatch& newer) {
  const Timestamp release_time = older.binding->range.end;
  if (newer.phase != Phase::kUpcoming || older.is_source != newer.is_source || !older.has_local_address() ||
      release_time > newer.binding->range.start + kTimeTolerance || !is_later_call(older, newer)) {
    return false;
  }
  if (starts_at_remote_end(context, *older.binding) && older.phase == Phase::kEnded &&
      newer.binding->has_remote_clock())
    return older.has_both_addresses() && context.run_end < newer.binding->call_start - kTimeTolerance;
  if (older.phase != Phase::kEnded && context.stream.get_last_packet_time(context.range_index) < release_time)
    return true;
  return older.has_both_addresses() >= newer.has_both_addresses() &&
         ((!context.range.is_continuous && context.start < release_time - kTimeTolerance) ||
          (older.has_both_addresses() && context.run_end < newer.binding->call_start));
}

bool is_reassignment(const BindingMatch& older, const BindingMatch& newer) {
  return newer.binding->is_relay_port && newer.has_local_address() &&
         newer.binding->local == older.binding->local;
}

// True if relay control has released the port from which the range is sent, while SIP has not.
bool is_released_by_relay(const RangeContext& context, const BindingMatches& matches,
                          const BindingMatch& match) {
  Timestamp session_start = 0;
  Timestamp release_time = 0;
  for (const BindingMatch& other : matches) {
    if (!is_reassignment(match, other) || !other.has_same_call(match)) continue;
    session_start = std::max(session_start, other.binding->range.start);
    release_time = std::max(release_time, other.binding->range.end);
  }
  // The port's next session shows the release too. The binding that showed it can have expired, and a relay
  // can lose a session without a command.
  const auto next_session = std::ranges::find_if(matches, [&](const BindingMatch& other) {
    return is_reassignment(match, other) && is_later_call(match, other) &&
           other.binding->range.start > session_start;
  });
  if (next_session != matches.end() &&
      (release_time == 0 || release_time > next_session->binding->range.start))
    release_time = next_session->binding->range.start;
  return match.is_source && match.phase == Phase::kActive &&
         release_time + kTimeTolerance > match.binding->range.start &&
         release_time + kTimeTolerance < context.start &&
         !context.coverage.get_local_signaling_losses().overlaps({release_time, context.start});
}

// True if relay control shows that the range's source port is another call's, and so not the undisclosed port
// of `offer`.
bool is_port_of_other_session(const RangeContext& context, const BindingMatches& matches,
                              const BindingMatch& offer) {
  return offer.is_source && !offer.binding->has_local() &&
         std::ranges::any_of(matches, [&](const BindingMatch& other) {
           return other.is_current() && other.phase == Phase::kActive && other.is_source &&
                  other.binding->is_relay_port && other.has_local_address() && !other.has_same_call(offer) &&
                  (is_later_call(offer, other) || find_media_activity(context, *other.binding).is_running);
         });
}

// True if the call of `older` may have ended without a BYE before `newer` announced its address.
bool is_abandoned(const RangeContext& context, const BindingMatch& older, const BindingMatch& newer) {
  // A NAT can give the party of the next call the address that the previous one announced.
  const bool can_be_translated = newer.address == AddressMatch::kHost && newer.has_local_address() &&
                                 newer.phase == Phase::kActive &&
                                 starts_with_binding(context, *newer.binding);
  // The capture can lack the answer from which the offerer has learned the port.
  const bool can_lack_answer = newer.address == AddressMatch::kHost && !newer.binding->has_local() &&
                               newer.phase == Phase::kActive &&
                               context.run_start > newer.binding->range.start;
  if (older.has_both_addresses() && !newer.has_both_addresses() && !can_complete_pair(context, newer) &&
      !can_lack_answer && !can_be_translated &&
      !(is_reassignment(older, newer) && newer.phase == Phase::kActive))
    return false;
  const MediaBinding& binding = *older.binding;
  if (older.address == AddressMatch::kPeerOnly && !newer.binding->has_address(context.key.destination))
    return false;
  if (!context.coverage.covers_binding(binding, {binding.range.start, newer.binding->range.start}) &&
      newer.address >= older.address) {
    return true;
  }
  // Callers behind different NATs offer equal addresses at the same time.
  if (binding.is_offer())
    return is_reassignment(older, newer) ||
           newer.binding->range.start > binding.range.start + kMaxRingingTime;
  // An offer of a private address does not end a call whose media runs on another of its ports.
  const auto has_running_media = [&](const MediaBinding* other) {
    return find_media_activity(context, *other).is_running;
  };
  if (older.has_both_addresses() && !newer.binding->has_local() && newer.address == AddressMatch::kOffer &&
      std::ranges::any_of(context.bindings.list_call_bindings(binding.call), has_running_media))
    return false;
  const MediaActivity activity = find_media_activity(context, binding);
  const bool is_first_media =
      activity.last_time == 0 &&
      (context.start < binding.range.start + kAnswerWindow || starts_with_binding(context, binding));
  // Senders with equal addresses and SSRC appear as one stream with frequent discontinuities.
  const bool is_interleaved =
      context.run_end < std::min(context.stream.last_time, context.start + kTimeTolerance);
  return !activity.is_running && !is_first_media && !is_interleaved;
}

// True if a party of `older` began to send before the call of `newer` existed. A relay can release a port
// whose dialog continues.
bool precedes_later_call(const RangeContext& context, const BindingMatch& older, const BindingMatch& newer) {
  return older.phase == Phase::kActive && !older.is_source && older.address >= AddressMatch::kHost &&
         older.address >= newer.address && context.run_start < newer.binding->call_start;
}

bool is_superseded(const RangeContext& context, const BindingMatch& older, const BindingMatch& newer) {
  if (is_reassignment(older, newer) && precedes_later_call(context, older, newer)) return false;
  const bool has_reused_port = older.phase == Phase::kActive && newer.has_both_addresses() &&
                               newer.binding->local == older.binding->local;
  const bool starts_at_end = context.run_start < newer.binding->range.end + kTimeTolerance;
  const bool can_resume = older.address >= (starts_at_end ? AddressMatch::kBoth : AddressMatch::kHost);
  if ((newer.phase == Phase::kEnded && (!has_reused_port || can_resume)) || !is_later_call(older, newer))
    return false;
  const Timestamp release_time = older.binding->range.end;
  const Timestamp reuse_time = newer.binding->range.start;
  if (release_time > reuse_time + kTimeTolerance && older.phase != Phase::kEnded)
    return is_abandoned(context, older, newer);
  if (newer.binding->has_remote_clock() && starts_at_remote_end(context, *older.binding)) return false;
  // A call can send from a port before it announces it, but its parties cannot send to that port.
  if (!newer.is_source && newer.binding->call_start != 0 && context.start < reuse_time - kTimeTolerance &&
      context.start < release_time + kTimeTolerance)
    return false;
  const bool starts_in_setup = (context.is_rtp() ? context.run_start : context.start) >=
                               std::max(newer.binding->call_start, release_time + 2 * kTimeTolerance);
  return context.start >= release_time - kTimeTolerance && newer.address >= older.address &&
         (context.start >= reuse_time ||
          context.run_end > reuse_time + (starts_in_setup ? -kTimeTolerance : kTimeTolerance));
}

}  // namespace

Timestamp find_last_call_time(const StreamHistory& stream, Timestamp time, const CallReference& call) {
  for (const StreamRange& range : std::span(stream.ranges).subspan(stream.find_range_index(time) + 1)) {
    if (range.start > range.previous_packet_time + kTimeTolerance && !range.verdict.is_attributed_to(call))
      return range.previous_packet_time;
  }
  return stream.last_time;
}

bool starts_at_remote_end(const RangeContext& context, const MediaBinding& binding) {
  // Without an SSRC, only a split separates the packets of two calls.
  const Timestamp start = context.key.has_ssrc() ? context.run_start : context.start;
  return binding.has_remote_clock() && binding.range.end != kMaxTimestamp &&
         std::abs(start - binding.range.end) <= kTimeTolerance;
}

BindingMatches match_bindings(const RangeContext& context) {
  BindingMatches all;
  for (const bool is_source : {false, true}) add_matches(context, is_source, all);
  if (all.size() > kMaxUnsharedCount) return all;
  for (BindingMatch& match : all) {
    if (may_have_ended(context, all, match)) match.phase = Phase::kEnded;
  }
  BindingMatches matches;
  for (const BindingMatch& newer : all) {
    if (std::ranges::none_of(all, [&](const auto& older) {
          return precedes_release(context, older, newer) || disproves_late_match(context, older, newer);
        }))
      matches.push_back(newer);
  }
  for (BindingMatch& older : matches) {
    older.is_superseded = older.is_reassigned = is_released_by_relay(context, matches, older);
    for (const BindingMatch& newer : matches) {
      if (!is_superseded(context, older, newer) ||
          (!is_reassignment(older, newer) && is_port_shared(context, *older.binding)))
        continue;
      older.is_superseded = true;
      older.is_reassigned |= is_reassignment(older, newer);
    }
  }
  for (BindingMatch& match : matches) {
    if (is_port_of_other_session(context, matches, match)) match.address = AddressMatch::kPeerOnly;
  }
  add_undisclosed_port_matches(context, matches);
  return matches;
}

bool has_just_taken_over_address(const RangeContext& context, Timestamp time) {
  if (context.range.follows_takeover && time <= context.run_start) return true;
  const IpAddress& address = context.stream.get_local_endpoint().address;
  const std::vector<AddressOwner>& history = context.topology.get_history(address);
  const auto has_owner = [&](bool is_local) {
    return std::ranges::any_of(history, [&](const AddressOwner& owner) {
      return (owner.node == context.node) == is_local &&
             TimeRange{owner.range.start, owner.range.end + (is_local ? 0 : kMaxReleaseError)}.contains(
                 time - kTimeTolerance);
    });
  };
  // The times of two owners overlap, because each notices the move late.
  return context.stream.is_sent != context.stream.is_received && has_owner(false) &&
         (!has_owner(true) || context.coverage.lacks_media({time - kTimeTolerance, time}));
}

StreamList list_binding_streams(const StreamIndex& streams, const MediaBinding& binding) {
  const bool uses_peer = !binding.has_local() || (streams.count_streams(binding.local) > kMaxUnsharedCount &&
                                                  streams.count_streams(binding.peer) > 0);
  return streams.list_streams(uses_peer ? binding.peer : binding.local);
}

MediaActivity find_media_activity(const RangeContext& context, const MediaBinding& binding) {
  MediaActivity activity{.last_time = binding.expired_media_time};
  for (const StreamHistory* other : list_binding_streams(context.streams, binding)) {
    if (other->key.kind != StreamKind::kRtp || other == &context.stream ||
        other->last_time < binding.range.start + kTimeTolerance ||
        !other->find_range(context.start).verdict.is_attributed_to(binding.call)) {
      continue;
    }
    const Timestamp last_time = find_last_call_time(*other, context.start, binding.call);
    activity.last_time = std::max(activity.last_time, last_time);
    activity.is_concurrent |=
        last_time > context.start + kTimeTolerance && other->first_time < context.run_end + kMaxReactionTime;
  }
  activity.is_running = activity.last_time > context.start + kTimeTolerance;
  return activity;
}

}  // namespace callcap

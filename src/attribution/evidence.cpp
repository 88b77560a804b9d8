#include "attribution/evidence.h"

#include <algorithm>
#include <ranges>

#include "attribution/call_end.h"
#include "attribution/candidate_facts.h"
#include "attribution/recording_index.h"
#include "attribution/shared_port.h"
#include "attribution/transcoder_inputs.h"

namespace callcap {
namespace {

// Of Evaluation::cost.
constexpr uint64_t kBaseCost = 100;
constexpr uint64_t kCostPerMatch = 10;

// True if the sender has outlasted `call`, and can have continued into a call whose bindings are missing.
bool may_be_in_next_call(const RangeContext& context, const BindingMatches& matches,
                         const CallReference& call) {
  const auto is_next_call = [&](const BindingMatch& match) {
    return match.is_current() && match.has_local_address() && !match.binding->call.is_same_call(call);
  };
  const TimeRange checked_times = {0, get_call_ends_checked_until(context.now)};
  return std::ranges::none_of(matches, is_next_call) &&
         may_hide_next_call(
             context.coverage,
             find_packets_after_end(context, context.stream, context.range_index, call, checked_times));
}

RangeSource find_local_source(const RangeContext& context, Evaluation& evaluation) {
  const BindingMatches& matches = evaluation.matches;
  // The stream that was removed may have been the range's predecessor.
  if (context.range.has_lost_evidence) {
    return {.kind = SourceKind::kSameSender,
            .ownership = context.range.verdict.get_ownership(),
            .allows_takeover = true};
  }
  RangeSource source = find_sender_source(context, matches);
  if (source.kind == SourceKind::kSameSender && source.ownership.is_attributed() &&
      may_be_in_next_call(context, matches, source.ownership.call)) {
    evaluation.awaits_next_call = true;
    source.kind = SourceKind::kUnknown;
    source.ownership.set_ambiguous();
  }
  return source.exists() || !matches.empty() ? source : find_copy_source(context);
}

RangeSource find_source(const RangeContext& context, Evaluation& evaluation) {
  const BindingMatches& matches = evaluation.matches;
  if (context.range.is_mixed || context.key.is_aggregate()) {
    RangeSource source{.kind = SourceKind::kUnknown};
    if (context.range_index > 0 && (context.range.is_mixed || !matches.empty()))
      source.ownership.add_candidates(context.stream.ranges[context.range_index - 1].verdict.get_ownership());
    for (const BindingMatch& match : matches) source.ownership.add_candidate(match.binding->call.leg);
    return source;
  }
  evaluation.is_relayed = !context.range.origins.empty();
  if (RangeSource source = find_origin_source(context, matches); source.exists()) return source;
  const auto find_local = [&] { return find_local_source(context, evaluation); };
  if (context.sending_node && context.key.kind != StreamKind::kIcmp) {
    UpstreamSource upstream = find_upstream_source(context, matches, find_local);
    evaluation.awaits_upstream = upstream.is_awaited;
    return std::move(upstream.source);
  }
  if (UpstreamSource handover = find_handover_source(context); handover.source.exists()) {
    evaluation.awaits_upstream = handover.is_awaited;
    return std::move(handover.source);
  }
  // The previous owner of the address answers only once it has a verdict.
  evaluation.awaits_upstream =
      context.range.has_sent_request && !context.has_elapsed(context.start + kMaxStaleTime);
  RangeSource source = find_local();
  const bool is_identified = source.kind == SourceKind::kSamePackets || source.ownership.is_attributed();
  if (!context.is_rtp() && (context.key.kind != StreamKind::kRtcp || is_identified)) return source;
  const TranscoderInputs inputs = find_transcoder_inputs(context, matches, evaluation.splits);
  evaluation.is_relayed |= inputs.has_input_port;
  if (inputs.source.exists()) return inputs.source;
  if (inputs.foreign_input) {
    source.kind = SourceKind::kUnknown;
    source.ownership.add_candidates(*inputs.foreign_input);
  }
  return source;
}

// Returns the matches of each call. A call that is listed twice only makes the range ambiguous.
absl::InlinedVector<BindingMatches, 2> group_by_call(const BindingMatches& matches) {
  absl::InlinedVector<BindingMatches, 2> groups;
  // A binding that names its root joins those of both legs, so these come first.
  for (const bool names_root : {true, false}) {
    for (const BindingMatch& match : matches) {
      const CallReference& call = match.binding->call;
      if ((call.root != call.leg) != names_root) continue;
      const auto has_call = [&](const BindingMatches& group) {
        return std::ranges::any_of(group, [&](const auto& other) { return other.has_same_call(match); });
      };
      const auto group =
          std::find_if(groups.end() - std::min(groups.size(), kMaxUnsharedCount), groups.end(), has_call);
      (group == groups.end() ? groups.emplace_back() : *group).push_back(match);
    }
  }
  return groups;
}

Lineage find_lineage(const RangeContext& context, const RangeSource& range_source,
                     const BindingMatches& matches) {
  const Ownership& source = range_source.ownership;
  const auto has_match = [&](const auto& predicate) {
    return std::ranges::any_of(matches, [&](const auto& match) { return predicate(match.binding->call); });
  };
  if (source.is_attributed()) {
    return has_match([&](const CallReference& call) { return source.is_attributed_to(call); })
               ? Lineage::kOwner
               : Lineage::kExcluded;
  }
  const auto is_listed = [&](const CallReference& call) {
    return std::ranges::binary_search(source.candidates, call.leg) ||
           std::ranges::binary_search(source.candidates, call.root);
  };
  if (has_match(is_listed)) return Lineage::kUnknown;
  // A call that has released the addresses was a candidate for the RTP on them too, and was eliminated.
  const bool follows_rtp = range_source.evidence == Evidence::kRelatedStream ||
                           (context.key.kind == StreamKind::kRtcp && !source.candidates.empty());
  const bool is_excluded = std::ranges::any_of(matches, &BindingMatch::is_current)
                               ? source.kind == Ownership::Kind::kForeign
                               : follows_rtp;
  return is_excluded ? Lineage::kExcluded : Lineage::kUnrelated;
}

// Adds the calls of `source` that have no binding on the range's addresses.
void add_source_candidates(const Ownership& source, const BindingMatches& matches, RangeEvidence& evidence) {
  const auto is_owner = [](const Candidate& candidate) { return candidate.facts.lineage == Lineage::kOwner; };
  if (source.is_attributed()) {
    auto& candidates = evidence.candidates;
    auto owner = std::ranges::find_if(candidates, is_owner);
    if (owner == candidates.end())
      owner = candidates.insert(owner, Candidate{.facts = {Lineage::kOwner, AddressMatch::kNone}});
    *owner = {owner->facts, source.sender, source.is_shed, source.call};
    // The source's reference can join legs that the bindings do not.
    candidates.erase(std::remove_if(owner + 1, candidates.end(), is_owner), candidates.end());
  }
  for (const LegId& leg : source.candidates) {
    const auto has_leg = [&](const BindingMatch& match) { return match.binding->call.has_leg(leg); };
    if (matches.size() > kMaxUnsharedCount || std::ranges::none_of(matches, has_leg))
      evidence.candidates.push_back({.facts = {.address = AddressMatch::kNone}, .call = {leg, leg}});
  }
}

// True if `other` is RTP in the opposite direction between the addresses of `stream`, and began later.
bool is_later_reverse_stream(const StreamHistory& stream, const StreamHistory& other) {
  return stream.key.kind == StreamKind::kRtp && other.key.kind == StreamKind::kRtp &&
         stream.is_sent != stream.is_received && other.key.source == stream.key.destination &&
         other.key.destination == stream.key.source && other.first_time > stream.first_time + kSecond;
}

// True if `verdict` names no call that is known to have the source of `stream`.
bool is_unexplained(const RangeContext& context, const StreamHistory& stream, const Verdict& verdict) {
  const auto has_peer = [&](const MediaBinding* binding) {
    return binding->is_peer(stream.key.source) && binding->range.contains(stream.first_time);
  };
  return !verdict.is_attributed() ||
         (context.bindings.list_call_bindings(verdict.get_call(), stream.key.source).empty() &&
          std::ranges::none_of(context.bindings.list_call_bindings(verdict.get_call()), has_peer));
}

// True if this node's relay control shows the later call in whose session `reverse` is sent: one that has its
// port or, before it discloses that, one that receives or owns its packets.
bool is_sent_in_known_session(const RangeContext& context, const StreamHistory& reverse) {
  const auto is_later_session = [&](const MediaBinding* binding) {
    return binding->is_relay_port && binding->sender.empty() && binding->call_start > context.run_start &&
           binding->range.contains(reverse.first_time);
  };
  const auto is_session_port = [&](const Endpoint& port) {
    return std::ranges::any_of(context.bindings.find_bindings(port), is_later_session);
  };
  const auto arrives_in_session = [&](const Origin& origin) {
    const StreamHistory* input = context.streams.find_history(origin.stream);
    return input && is_session_port(input->key.destination);
  };
  const Verdict& verdict = reverse.ranges.front().verdict;
  return context.coverage.has_all_bindings({context.run_start, reverse.first_time}) &&
         (is_session_port(reverse.key.source) ||
          std::ranges::any_of(reverse.ranges.front().origins, arrives_in_session) ||
          (verdict.is_attributed() &&
           std::ranges::any_of(context.bindings.list_call_bindings(verdict.get_call()), is_later_session)));
}

// A sender can continue into a call whose signaling is missing. The other party of that call starts a stream.
bool has_unexplained_reverse_stream(const RangeContext& context) {
  return std::ranges::any_of(context.list_flow_streams(), [&](const auto* other) {
    return is_later_reverse_stream(context.stream, *other) && other->last_time >= context.start &&
           other->first_time <= context.start + kMaxDirectionSkew &&
           is_unexplained(context, *other, other->ranges.front().verdict) &&
           !is_sent_in_known_session(context, *other);
  });
}

// A sender learns a new destination from signaling, which is missing if no binding of its call has the
// address.
bool has_unexplained_destination(const RangeContext& context, const BindingMatches& matches,
                                 const RangeSource& source) {
  const Endpoint& destination = context.key.destination;
  return source.has_other_destination && std::ranges::none_of(matches, [&](const BindingMatch& match) {
           return source.ownership.is_attributed_to(match.binding->call) &&
                  (match.binding->has_address(destination) ||
                   match.binding->is_nat_of_peer(destination.address));
         });
}

// Requests a split of each running stream for which the range is the sign of another call.
void split_reverse_streams(const RangeContext& context, const BindingMatches& matches,
                           SplitRequests& splits) {
  if (context.range_index > 0 || !context.is_rtp()) return;
  for (const StreamHistory* other : context.list_flow_streams()) {
    if (!is_later_reverse_stream(*other, context.stream) || other->last_time < context.start) continue;
    // A range that starts while its call still holds the port must not extend into the next call.
    const TimeRange window = {context.start - kMaxDirectionSkew, context.start};
    for (const Timestamp time : {window.start, window.end}) splits.push_back({other->id, time});
    for (const BindingMatch& match : matches) {
      if (window.contains(match.binding->range.end)) splits.push_back({other->id, match.binding->range.end});
    }
    const Endpoint& port = other->key.destination;
    for (const Endpoint& endpoint : {port, Endpoint{port.address, static_cast<uint16_t>(port.port + 1)}}) {
      for (const StreamHistory* reports : context.streams.list_streams(endpoint, other->key.ssrc)) {
        if (reports->key.kind == StreamKind::kRtcp) splits.push_back({reports->id, window.end});
      }
    }
  }
}

Completeness find_completeness(const RangeContext& context, const BindingMatches& matches,
                               const RangeSource& source) {
  // A proxy that has sent no binding recently is not known to be silent.
  if (source.kind == SourceKind::kSameSender &&
      (has_unexplained_reverse_stream(context) || has_unexplained_destination(context, matches, source)))
    return Completeness::kUnknown;
  // No unknown call had the port before a known one released it.
  Timestamp start = context.start - kRelatedStreamTimeout;
  for (const BindingMatch& match : matches) {
    if (match.phase == BindingMatch::Phase::kEnded) start = std::max(start, match.binding->range.end);
  }
  // RTCP without a source can belong to any call that obtained the port since an ended binding started.
  if (context.key.kind == StreamKind::kRtcp && !source.exists()) {
    for (const BindingMatch& match : matches) {
      if (match.phase == BindingMatch::Phase::kEnded) start = std::min(start, match.binding->range.start);
    }
  }
  const TimeRange range = {start, context.start + kTimeTolerance};
  if (context.coverage.has_all_bindings(range))
    return context.coverage.covers_all_nodes(range) ? Completeness::kAllNodes : Completeness::kAllBindings;
  return source.exists() && source.identifies_sender ? Completeness::kNoSignOfOtherCall
                                                     : Completeness::kUnknown;
}

// A sender that used the port in its last SDP would use the one in its next, also through a NAT that
// preserves ports. Behind another NAT, it would also have had to miss the end of that next call. `matches`
// are those of one call among `all_matches`.
bool announces_other_port(const RangeContext& context, const BindingMatches& matches,
                          const BindingMatches& all_matches) {
  const Endpoint& source = context.key.source;
  const auto has_only_other_ports = [&](const Endpoint& socket) {
    if (std::ranges::all_of(matches, &MediaBinding::is_offer, &BindingMatch::binding)) return false;
    return std::ranges::all_of(matches, [&](const BindingMatch& match) {
      const MediaBinding& binding = *match.binding;
      if (binding.is_offer()) return binding.has_local() && binding.range.end < context.run_end;
      return binding.peer.address == socket.address && !binding.is_peer(socket);
    });
  };
  const bool outlasts_call = std::ranges::all_of(matches, [&](const BindingMatch& match) {
    return match.binding->range.end < context.run_end - kSecond;
  });
  return std::ranges::any_of(all_matches, [&](const BindingMatch& match) {
    if (match.has_both_addresses()) return has_only_other_ports(source);
    const IpAddress& host = match.binding->peer.address;
    return match.address == AddressMatch::kHost && !match.is_source &&
           (match.binding->is_peer({host, source.port})
                ? has_only_other_ports({host, source.port})
                : outlasts_call && host != source.address && has_only_other_ports(match.binding->peer));
  });
}

// True if the destination is in no SDP of the call with `matches`, and another call in progress announced it.
bool goes_to_peer_of_other_call(const RangeContext& context, const BindingMatches& matches,
                                const BindingMatches& all_matches) {
  const auto has_destination = [&](const BindingMatch& match) {
    return match.binding->has_address(context.key.destination);
  };
  return std::ranges::none_of(matches, has_destination) &&
         std::ranges::any_of(all_matches, [&](const BindingMatch& match) {
           return match.address == AddressMatch::kPeerOnly && match.is_current() &&
                  !match.has_same_call(matches.front());
         });
}

// Relay control need not name the NAT of a party. The bindings from SIP do, unless they are missing.
bool may_lack_party_host(const RangeContext& context, const BindingMatches& matches) {
  return std::ranges::all_of(matches, [&](const BindingMatch& match) {
    const MediaBinding& binding = *match.binding;
    return binding.signaling_address.is_unspecified() &&
           !context.coverage.has_all_bindings(
               {binding.range.start - kTimeTolerance, binding.range.start + kTimeTolerance});
  });
}

// True if the source port is in none of `matches`, and is held by a call whose setup was missed. The unknown
// peer of that call can be the range's destination.
bool is_sent_by_call_with_unknown_peer(const BindingMatches& matches, const BindingMatches& all_matches) {
  return std::ranges::none_of(matches, &BindingMatch::has_local_address) &&
         std::ranges::any_of(all_matches, [](const BindingMatch& match) {
           return match.is_source && match.is_current() && match.has_local_address() &&
                  match.binding->is_offer() && match.binding->call_start == 0;
         });
}

// True if the call of `matches` goes on, and no call is known or missing that obtained their port after it.
bool keeps_former_port(const RangeContext& context, const BindingMatches& matches) {
  return std::ranges::any_of(matches, [&](const BindingMatch& match) {
    // The index can give a later relay session to another call.
    const auto is_of_later_session = [&](const MediaBinding* other) {
      return TimeRange{match.binding->range.end, context.start}.contains(other->call.session_start);
    };
    return match.address >= AddressMatch::kHost &&
           std::ranges::none_of(context.bindings.list_call_bindings(match.binding->call),
                                is_of_later_session) &&
           context.find_last_use_time(*match.binding) > context.start + kTimeTolerance &&
           context.coverage.has_all_bindings({match.binding->range.end, context.start + kTimeTolerance});
  });
}

Candidate inspect_candidate(const RangeContext& context, const RangeSource& source,
                            const BindingMatches& matches, size_t call_count, Evaluation& evaluation) {
  const Lineage lineage = find_lineage(context, source, matches);
  // No other fact can change the decision.
  if (source.kind == SourceKind::kSamePackets && source.ownership.is_attributed())
    return {.facts = {lineage}};

  const CandidateInspector inspector(context, matches);
  const LegId& previous_owner = context.range.previous_owner;
  const bool follows_other_call =
      source.exists() && previous_owner != LegId{} && lineage != Lineage::kOwner &&
      (lineage == Lineage::kExcluded || !matches.front().binding->call.has_leg(previous_owner));
  Candidate candidate = inspector.make_candidate(follows_other_call);
  CandidateFacts& facts = candidate.facts;
  facts.lineage = lineage;
  if (facts.timing == Timing::kAfterEnd && call_count == 1 && !follows_other_call &&
      keeps_former_port(context, matches))
    facts.timing = Timing::kDuringCall;
  // The party can have changed its SSRC, or have begun a call whose SDP the capture lacks.
  if (facts.timing == Timing::kAtEnd && !source.exists() &&
      std::ranges::none_of(evaluation.matches, &BindingMatch::is_current) && inspector.follows_pause_at_end())
    facts.timing = Timing::kUnknown;
  if (facts.timing == Timing::kBeforeCall && facts.address < AddressMatch::kHost &&
      may_lack_party_host(context, matches)) {
    facts.address = AddressMatch::kUnknown;
    return candidate;
  }
  if ((facts.timing == Timing::kBeforeCall || facts.timing == Timing::kStartUnobserved) &&
      facts.address == AddressMatch::kHost && announces_other_port(context, matches, evaluation.matches))
    facts.address = AddressMatch::kLocalOnly;
  if (facts.address == AddressMatch::kHost &&
      goes_to_peer_of_other_call(context, matches, evaluation.matches))
    facts.address = AddressMatch::kLocalOnly;
  // The answer to an offer does not announce the port of a forwarded stream while another call holds it.
  if (facts.address == AddressMatch::kOffer && source.evidence == Evidence::kForwardedCopy &&
      lineage == Lineage::kUnrelated && std::ranges::none_of(matches, &BindingMatch::has_local_address) &&
      has_current_pair(evaluation.matches))
    facts.address = AddressMatch::kPeerOnly;
  if (call_count > kMaxUnsharedCount && facts.address < AddressMatch::kHost) return candidate;
  if (facts.address == AddressMatch::kOffer && facts.timing == Timing::kDuringCall && !source.exists() &&
      is_sent_by_call_with_unknown_peer(matches, evaluation.matches))
    return candidate;
  facts.lifetime = inspector.find_lifetime(facts.timing);
  // A call can have several streams on its pair of addresses.
  if (!source.exists() && facts.address == AddressMatch::kBoth && facts.timing == Timing::kDuringCall) {
    facts.exclusivity =
        inspector.can_be_forwarded_stale_sender() ? Exclusivity::kSecondStream : Exclusivity::kOnlyStream;
    return candidate;
  }
  facts.exclusivity = inspector.find_exclusivity(facts.timing);
  if (call_count > 1) facts.exclusivity = revise_exclusivity(context, matches, evaluation.matches, facts);
  if (facts.exclusivity != Exclusivity::kOnlyStream) return candidate;
  if (source.exists() && facts.address >= AddressMatch::kHost && inspector.can_be_forwarded_stale_sender())
    facts.exclusivity = Exclusivity::kUnknown;
  // A hidden or removed stream can have been the call's own, unless this one outlasts every stale sender.
  // RTCP is as ambiguous as the RTP that was removed.
  const bool is_lasting = facts.lifetime == Lifetime::kLastsWithCall ||
                          (facts.address == AddressMatch::kBoth && context.key.kind != StreamKind::kRtcp &&
                           context.run_end > context.start + kMinute);
  // A sender changes its call only at an offer or answer.
  const auto is_recent = [&](const BindingMatch& match) {
    return context.run_start <
           std::max(match.binding->range.start, match.binding->answer_time) + kAnswerWindow;
  };
  // A brief run at the end of another call is as doubtful in its later ranges as in its first.
  const auto ends_around_run = [&](const BindingMatch& match) {
    return match.address >= AddressMatch::kHost && !match.has_same_call(matches.front()) &&
           starts_at_remote_end(context, *match.binding) &&
           context.run_end < match.binding->range.end + kMaxReactionTime;
  };
  const bool allows_takeover = source.allows_takeover &&
                               std::ranges::none_of(evaluation.matches, ends_around_run) &&
                               (lineage != Lineage::kExcluded || std::ranges::any_of(matches, is_recent));
  if ((source.exists() && !allows_takeover) || (context.range.has_lost_evidence && !is_lasting))
    facts.exclusivity = Exclusivity::kUnknown;
  if (facts.timing == Timing::kBeforeCall && inspector.get_takeover_time() <= context.run_end)
    evaluation.splits.push_back({context.stream.id, inspector.get_takeover_time()});
  return candidate;
}

RangeEvidence collect_evidence(const RangeContext& context, const RangeSource& source,
                               Evaluation& evaluation) {
  RangeEvidence evidence{.source = source.kind,
                         .completeness = find_completeness(context, evaluation.matches, source)};
  const auto groups = group_by_call(evaluation.matches);
  for (const BindingMatches& matches : groups)
    evidence.candidates.push_back(inspect_candidate(context, source, matches, groups.size(), evaluation));
  add_source_candidates(source.ownership, evaluation.matches, evidence);
  return evidence;
}

Evidence name_evidence(const CandidateFacts& owner, const RangeSource& source, const RangeContext& context) {
  if (owner.lineage == Lineage::kOwner) return source.evidence;
  if (owner.address == AddressMatch::kBoth) return Evidence::kBothAddresses;
  if (owner.address == AddressMatch::kHost) return Evidence::kSignalingAddress;
  return context.bindings.find_bindings(context.key.source).empty() ? Evidence::kOnlyStream
                                                                    : Evidence::kSourceAddress;
}

Verdict make_withheld_verdict(const RangeEvidence& evidence, const Decision& decision,
                              const Ownership& source) {
  using Kind = Ownership::Kind;
  Ownership ownership;
  auto indexes = decision.remaining_indexes;
  std::ranges::copy(decision.fallback_indexes, std::back_inserter(indexes));
  for (const uint32_t index : indexes) {
    if (!evidence.candidates[index].is_shed) ownership.insert_candidate(evidence.candidates[index].call.leg);
  }
  const bool is_ambiguous = !indexes.empty() || source.kind == Kind::kAmbiguous;
  const Kind kind = is_ambiguous ? Kind::kAmbiguous : Kind::kUnknown;
  const bool is_foreign = source.kind == Kind::kForeign && evidence.source == SourceKind::kSamePackets;
  Verdict verdict(is_foreign ? Kind::kForeign : kind, std::move(ownership.candidates));
  verdict.has_unknown_candidate =
      evidence.completeness < Completeness::kAllBindings || source.kind != Kind::kUnknown;
  return verdict;
}

// The capture can lack every SDP with one port of a call. Adds as candidates the calls that own RTP which
// starts together with the range's run, between the same addresses.
void add_flow_owners(const RangeContext& context, Verdict& withheld) {
  // A copy on the addresses of a call can yet attribute the range, unless the range has a candidate.
  const auto is_undecided_copy = [&](StreamId id) {
    const StreamHistory* copy = context.streams.find_history(id);
    return copy && !copy->find_range(context.start + kTimeTolerance).verdict.is_attributed() &&
           !context.bindings.list_pair_bindings(copy->key.source, copy->key.destination).empty();
  };
  if (withheld.get_kind() == Ownership::Kind::kForeign ||
      (withheld.get_kind() == Ownership::Kind::kUnknown &&
       !context.has_elapsed(context.start + kAnswerWindow) &&
       std::ranges::any_of(context.stream.dependents, is_undecided_copy)))
    return;
  for (const StreamHistory* other : context.list_flow_streams()) {
    if (other->key.kind != StreamKind::kRtp ||
        std::abs(other->first_time - context.run_start) > kMaxDirectionSkew ||
        (other != &context.stream && other->key.source != context.key.destination))
      continue;
    const Verdict& verdict = other->find_range(context.run_start + kMaxDirectionSkew).verdict;
    if (!verdict.is_captured()) continue;
    Ownership ownership = withheld.get_ownership();
    ownership.add_candidate(verdict.get_call().leg);
    const bool has_unknown_candidate = withheld.has_unknown_candidate;
    withheld = Verdict(ownership.kind, std::move(ownership.candidates));
    withheld.has_unknown_candidate = has_unknown_candidate;
  }
}

bool lacks_only_watermarks(RangeEvidence evidence) {
  return evidence.source == SourceKind::kNone &&
         std::exchange(evidence.completeness, Completeness::kAllNodes) != Completeness::kAllNodes &&
         decide_owner(evidence).owner;
}

Evaluation weigh_evidence(const RangeContext& context) {
  Evaluation evaluation{.matches = match_bindings(context)};
  const RangeSource source = find_source(context, evaluation);
  evaluation.evidence = collect_evidence(context, source, evaluation);
  const Decision decision = decide_owner(evaluation.evidence);
  if (decision.owner) {
    evaluation.verdict = {*decision.owner,
                          name_evidence(decision.owner->get_candidate().facts, source, context)};
    evaluation.awaits_upstream = false;
  } else {
    evaluation.verdict = make_withheld_verdict(evaluation.evidence, decision, source.ownership);
    if (context.is_rtp()) add_flow_owners(context, evaluation.verdict);
    const bool is_unrelated = evaluation.verdict.get_kind() == Ownership::Kind::kUnknown;
    evaluation.awaits_upstream &= !is_unrelated || context.key.has_ssrc() || context.range.has_sent_request;
    evaluation.awaits_all_nodes = lacks_only_watermarks(evaluation.evidence);
    const auto is_recent = [&](const BindingMatch& match) {
      return match.binding->range.end > context.now - kAnswerWindow || match.binding->hep.is_copy();
    };
    evaluation.is_contested = source.evidence == Evidence::kUpstream || evaluation.awaits_next_call ||
                              (!is_unrelated && context.key.has_ssrc() &&
                               (context.run_end > context.now - kAnswerWindow ||
                                std::ranges::any_of(evaluation.matches, is_recent)));
    evaluation.follows_takeover = context.has_elapsed(context.run_start + kMaxStaleTime) &&
                                  has_just_taken_over_address(context, context.run_start - kTimeTolerance);
    evaluation.is_relayed |= !context.range.numbering_sources.empty();
  }
  if (!context.stream.is_received && is_unexplained(context, context.stream, evaluation.verdict))
    split_reverse_streams(context, evaluation.matches, evaluation.splits);
  split_transcoder_outputs(context, evaluation.matches, evaluation.verdict.get_ownership(),
                           evaluation.splits);
  if (context.run_end + kMaxReactionTime < context.now) evaluation.deadline = context.deadline;
  return evaluation;
}

std::vector<StreamVersion> list_evidence_streams(const RangeContext& context, const RecordingIndex& index) {
  // A binding that is still missing would make these relevant.
  index.list_flow_streams(context.key);
  for (const Endpoint& endpoint : {context.key.source, context.key.destination}) {
    if (index.count_streams(endpoint) <= kMaxUnsharedCount) index.list_streams(endpoint);
  }
  absl::InlinedVector<std::pair<Timestamp, StreamVersion>, kMaxUnsharedCount> relevant_streams;
  for (const StreamHistory* stream : index.list_recorded_streams()) {
    const bool is_relevant = stream->key.has_ssrc() || stream == &context.stream ||
                             std::ranges::count(context.range.origins, stream->id, &Origin::stream) > 0;
    if (is_relevant &&
        (stream->last_time + kRelatedStreamTimeout >= context.start ||
         stream->key.ssrc == context.key.ssrc) &&
        stream->first_time <= context.run_end + kRelatedStreamTimeout)
      relevant_streams.emplace_back(stream->get_last_packet_time(0),
                                    StreamVersion{stream->id, stream->ranges.front().start});
  }
  // The ranges that ended first are removed first.
  if (relevant_streams.size() > kMaxUnsharedCount) {
    std::ranges::nth_element(relevant_streams, relevant_streams.begin() + kMaxUnsharedCount);
    relevant_streams.resize(kMaxUnsharedCount);
  }
  std::vector<StreamVersion> streams(relevant_streams.size());
  std::ranges::copy(std::views::values(relevant_streams), streams.begin());
  return streams;
}

}  // namespace

Evaluation evaluate_range(const RangeContext& context) {
  const RecordingIndex index(context.streams);
  Evaluation evaluation = weigh_evidence(
      {{index, context.bindings, context.peers, context.coverage, context.topology, context.node,
        context.find_dialog_end, context.now, context.last_packet_time, context.is_input_finished},
       context.stream,
       context.range_index,
       context.sending_node});
  const Verdict::Kind kind = evaluation.verdict.get_kind();
  if (kind != Verdict::Kind::kAttributed && (kind != Verdict::Kind::kUnknown || context.key.has_ssrc()))
    evaluation.evidence_streams = list_evidence_streams(context, index);
  evaluation.cost = kBaseCost + kCostPerMatch * evaluation.matches.size() + index.get_read_count();
  return evaluation;
}

bool lacks_evidence_stream(const StreamIndex& streams, const StreamRange& range) {
  return std::ranges::any_of(range.evidence_streams, [&](const StreamVersion& version) {
    const StreamHistory* stream = streams.find_history(version.id);
    return !stream || stream->ranges.front().start != version.first_range_start;
  });
}

}  // namespace callcap

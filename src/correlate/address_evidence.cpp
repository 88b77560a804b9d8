#include "correlate/address_evidence.h"

#include <algorithm>

namespace callcap {
namespace {

using Timing = BindingMatch::Timing;

// A stream that starts this close to an answer starts "with" it.
constexpr Duration kAnswerWindow = 3 * kSecond;
// Until this long after an answer, the stream of the true peer may be yet to start.
constexpr Duration kMaxMediaStartDelay = kSecond;
// Bindings that start closer together than this may share an address instead of reusing it.
constexpr Duration kMinReuseInterval = 500 * kMillisecond;
// A call without media may have ended without a BYE after this time, so that another has both its addresses.
constexpr Duration kAbandonmentTime = 30 * kSecond;
constexpr Duration kMaxStaleTime = 5 * kSecond;
// With more matches, the address is shared by many calls, and only the matches of both addresses count.
constexpr size_t kMaxMatchCount = 64;

// The range under assessment.
struct Subject {
  const EngineState& state;
  const Stream& stream;
  size_t range_index;
  Timestamp start = stream.ranges[range_index].start;
  Timestamp end = stream.get_run_end(range_index);

  const Endpoint& get_local(const BindingMatch& match) const {
    return match.is_source ? stream.key.source : stream.key.destination;
  }
  const Endpoint& get_remote(const BindingMatch& match) const {
    return match.is_source ? stream.key.destination : stream.key.source;
  }

  bool has_rtp_stream(const Endpoint& endpoint, const auto& predicate) const {
    return std::ranges::any_of(state.streams.find_slots(endpoint), [&](uint32_t index) {
      const Stream& other = state.streams.get_slot(index);
      return other.key.kind == StreamKind::kRtp && predicate(other);
    });
  }
  // True if `other` goes to the same address at the same capture point and time.
  bool is_concurrent(const Stream& other) const {
    return other.id != stream.id && other.key.destination == stream.key.destination &&
           other.key.interface_index == stream.key.interface_index && other.key.vlan == stream.key.vlan &&
           other.key.direction == stream.key.direction && other.last_time > start + kTimeTolerance &&
           other.first_time <= end + kTimeTolerance && !is_successor(stream, other, 0);
  }
};

std::optional<Timing> get_timing(const Subject& subject, const MediaBinding& binding) {
  if (subject.start >= binding.range.end) {
    return subject.start < binding.range.end + BindingTable::kRetention ? std::optional(Timing::kEnded)
                                                                        : std::nullopt;
  }
  if (subject.start >= binding.range.start) return Timing::kActive;
  const Duration maximum_pause = subject.stream.key.kind == StreamKind::kRtp ? kTimeTolerance : kSecond;
  const bool is_upcoming = subject.start >= binding.call_start - kTimeTolerance &&
                           subject.end + maximum_pause >= binding.range.start;
  return is_upcoming ? std::optional(Timing::kUpcoming) : std::nullopt;
}

// True if media that began before `newer` still uses its address after the range started.
bool is_address_shared(const Subject& subject, const MediaBinding& newer) {
  return subject.has_rtp_stream(newer.local, [&](const Stream& other) {
    if (other.first_time >= newer.call_start - kTimeTolerance) return false;
    if (other.id != subject.stream.id) return other.last_time > subject.start + kTimeTolerance;
    // Senders with equal addresses and SSRC appear as one stream with frequent discontinuities.
    return subject.end < other.last_time && subject.end < subject.start + kTimeTolerance;
  });
}

// Decides which of two calls held their common address at the start of the range.
void resolve_succession(const Subject& subject, BindingMatch& older, BindingMatch& newer) {
  const TimeRange& older_range = older.binding->range;
  const TimeRange& newer_range = newer.binding->range;
  if (older_range.end <= newer_range.start + kTimeTolerance) {
    const bool is_long = subject.end > newer_range.start + kTimeTolerance;
    if (subject.start < older_range.end - kTimeTolerance ||
        subject.end < std::max(older_range.end, older.has_both_addresses ? newer.binding->call_start : 0)) {
      newer.is_superseded |=
          newer.timing == Timing::kUpcoming && older.has_both_addresses >= newer.has_both_addresses;
    } else if (is_long || subject.start >= newer_range.start) {
      older.is_superseded = true;
    }
    return;
  }
  // The end of the older binding may have been missed.
  older.is_superseded |= newer.has_both_addresses >= older.has_both_addresses &&
                         newer_range.start - older_range.start > kMinReuseInterval &&
                         subject.start >= newer_range.start - kTimeTolerance &&
                         (!subject.state.peers.is_fully_observed(*older.binding, newer_range.start) ||
                          !is_address_shared(subject, *newer.binding));
}

Assessment make_attribution(const BindingMatch& match, Evidence evidence) {
  const MediaBinding& binding = *match.binding;
  Party sender = binding.peer_party;
  if (match.is_source && sender != Party::kUnknown) {
    sender = sender == Party::kCaller ? Party::kCallee : Party::kCaller;
  }
  return {{Verdict::Kind::kAttributed, evidence, sender, binding.is_shed, binding.call}, true};
}

Assessment make_ambiguity(const BindingMatches& matches) {
  Assessment assessment;
  for (const BindingMatch& match : matches) {
    assessment.verdict.add_candidates(make_attribution(match, Evidence::kNone).verdict);
  }
  return assessment;
}

BindingMatches filter_matches(const BindingMatches& matches, const auto& predicate) {
  BindingMatches result;
  std::ranges::copy_if(matches, std::back_inserter(result), predicate);
  return result;
}

bool is_one_call(const BindingMatches& matches) {
  // Some bindings may not know the root, so one that is related to all others is sufficient.
  return std::ranges::any_of(matches, [&](const BindingMatch& first) {
    return std::ranges::all_of(matches, [&](const BindingMatch& match) {
      return match.binding->call.is_same_call(first.binding->call);
    });
  });
}

// A signaling loss that hid the setup of the call of `binding` can hide the port's previous call too. A
// stream from that time can be the previous call's, unless it outlasts a stale sender and has no rival.
bool can_precede_call(const Subject& subject, const MediaBinding& binding) {
  const Timestamp run_start = subject.stream.get_run_start(subject.range_index);
  return binding.call_start == 0 && run_start < binding.range.start &&
         !subject.state.peers.has_all_bindings({run_start, binding.range.start}) &&
         (subject.end < binding.range.start + kMaxStaleTime ||
          has_concurrent_stream(subject.state, subject.stream, subject.range_index));
}

bool is_confirmed(const Subject& subject, const BindingMatch& match) {
  if (can_precede_call(subject, *match.binding)) return false;
  const PeerTable& peers = subject.state.peers;
  if (match.timing == Timing::kEnded) {
    return peers.has_all_bindings({match.binding->range.end, subject.start + kTimeTolerance});
  }
  return peers.is_confirmed(*match.binding, subject.start);
}

// Attributes the range if `matches` belong to one call whose hold on the address is confirmed.
Assessment attribute_if_unique(const Subject& subject, const BindingMatches& matches, Evidence evidence) {
  if (is_one_call(matches)) {
    for (const BindingMatch& match : matches) {
      if (!is_confirmed(subject, match)) continue;
      Assessment assessment = make_attribution(match, evidence);
      if (match.timing == Timing::kActive) assessment.verdict.call.time = subject.start;
      return assessment;
    }
  }
  Assessment assessment = make_ambiguity(matches);
  // The removal of a stream can only favor a newer binding.
  const auto get_start = [](const BindingMatch& match) { return match.binding->range.start; };
  assessment.unconfirmed_owner = std::ranges::min(matches, {}, get_start).binding->call.leg;
  return assessment;
}

bool is_expected_host(const MediaBinding& binding, const IpAddress& address) {
  return address == binding.signaling_address || address == binding.peer.address;
}

bool is_nat_of_peer(const MediaBinding& binding, const IpAddress& address) {
  return binding.has_peer() && address == binding.signaling_address && address != binding.peer.address;
}

// True if a concurrent stream from another sender can be the one that `binding` expects.
bool has_competitor(const Subject& subject, const MediaBinding& binding, bool requires_expected_host) {
  if (subject.stream.key.kind != StreamKind::kRtp) return false;
  return subject.has_rtp_stream(subject.stream.key.destination, [&](const Stream& other) {
    if (!subject.is_concurrent(other) || other.key.source == subject.stream.key.source) return false;
    const Verdict& verdict = other.find_range(subject.start).verdict;
    return other.get_run_start(other.ranges.size() - 1) >= binding.call_start - kTimeTolerance &&
           (!verdict.is_attributed() || verdict.is_attributed_to(binding.call)) &&
           (!requires_expected_host || is_expected_host(binding, other.key.source.address));
  });
}

// True if the call of `binding` may have ended without a BYE, and a call whose bindings are missing has its
// port.
bool can_be_stale(const Subject& subject, const MediaBinding& binding) {
  return subject.start > binding.range.start + kAnswerWindow &&
         !subject.state.peers.has_all_bindings({binding.range.start, subject.start}) &&
         !subject.has_rtp_stream(binding.local, [&](const Stream& other) {
           return other.last_time > subject.start + kTimeTolerance &&
                  other.find_range(subject.start).verdict.is_attributed_to(binding.call);
         });
}

Evidence find_corroboration(const Subject& subject, const BindingMatch& match) {
  const MediaBinding& binding = *match.binding;
  if (!subject.state.peers.is_fully_observed(binding, subject.start)) return Evidence::kNone;
  const IpAddress& remote_host = subject.get_remote(match).address;
  if (!is_nat_of_peer(binding, remote_host) && can_be_stale(subject, binding)) return Evidence::kNone;
  if (is_expected_host(binding, remote_host)) {
    return match.is_source || !has_competitor(subject, binding, true) ? Evidence::kSignalingAddress
                                                                      : Evidence::kNone;
  }
  if (match.timing == Timing::kEnded) return Evidence::kNone;
  if (match.is_source) return Evidence::kSourceAddress;
  const bool starts_with_answer = binding.has_peer() &&
                                  std::abs(subject.start - binding.range.start) < kAnswerWindow &&
                                  !subject.state.peers.follows_local_loss(subject.start);
  return subject.stream.key.kind == StreamKind::kRtp && starts_with_answer &&
                 subject.state.now >= binding.range.start + kMaxMediaStartDelay &&
                 !has_competitor(subject, binding, false)
             ? Evidence::kOnlyStream
             : Evidence::kNone;
}

Assessment assess_local_address(const Subject& subject, const BindingMatches& holders) {
  for (const Evidence evidence :
       {Evidence::kSignalingAddress, Evidence::kSourceAddress, Evidence::kOnlyStream}) {
    // Only the peer's host address can choose between several holders.
    if (evidence != Evidence::kSignalingAddress && !is_one_call(holders)) break;
    const BindingMatches corroborated = filter_matches(
        holders, [&](const BindingMatch& match) { return find_corroboration(subject, match) == evidence; });
    if (!corroborated.empty()) return attribute_if_unique(subject, corroborated, evidence);
  }
  return make_ambiguity(holders);
}

// A newer binding supersedes an open one on the assumption that a BYE was missed. But any caller can put
// another call's port in its SDP, so the older call stays a candidate unless the remote host is that of the
// newer one.
void add_open_bindings(const Subject& subject, const BindingMatches& matches, Assessment& assessment) {
  if (assessment.verdict.evidence == Evidence::kSignalingAddress) return;
  const bool was_attributed = assessment.verdict.is_attributed();
  for (const BindingMatch& match : matches) {
    const MediaBinding& binding = *match.binding;
    if (!match.is_superseded || binding.range.end != kMaxTimestamp || match.timing != Timing::kActive ||
        assessment.verdict.is_attributed_to(binding.call))
      continue;
    if (!was_attributed && !is_nat_of_peer(binding, subject.get_remote(match).address)) continue;
    assessment.verdict.add_candidates(make_attribution(match, Evidence::kNone).verdict);
    assessment.is_final = false;
  }
}

// Assesses a range that starts after every binding on its addresses has ended.
Assessment assess_late_stream(const Subject& subject, const BindingMatches& matches) {
  const bool is_short = subject.end < subject.start + kSecond / 2;
  const BindingMatches pairs = filter_matches(matches, &BindingMatch::has_both_addresses);
  if (pairs.empty() && !is_short) {
    // A party behind a NAT may have been silent until its call ended.
    return make_ambiguity(filter_matches(matches, [&](const BindingMatch& match) {
      return !match.is_source && is_nat_of_peer(*match.binding, subject.stream.key.source.address) &&
             is_confirmed(subject, match);
    }));
  }
  const Assessment assessment = pairs.empty() ? assess_local_address(subject, matches)
                                              : attribute_if_unique(subject, pairs, Evidence::kBothAddresses);
  // While bindings are missing, a long stream is from a call that is not known here.
  const bool is_unconfirmed =
      std::ranges::none_of(matches, [&](const BindingMatch& match) { return is_confirmed(subject, match); });
  return is_unconfirmed && (pairs.empty() || !is_short) ? Assessment{} : assessment;
}

// Returns the bindings that began while RTP from their call's setup was paused, as with silence suppression.
BindingMatches match_bindings_after_pause(const Subject& subject) {
  BindingMatches matches;
  if (subject.stream.key.kind != StreamKind::kRtp) return matches;
  for (const bool is_source : {false, true}) {
    const BindingMatch side{.is_source = is_source};
    for (const MediaBinding* binding : subject.state.bindings.find_bindings(subject.get_local(side))) {
      if (subject.start < binding->call_start - kTimeTolerance || subject.start >= binding->range.start)
        continue;
      const bool has_both_addresses = binding->is_peer(subject.get_remote(side));
      if (has_both_addresses || subject.end >= binding->get_earliest_media_time()) {
        matches.push_back({binding, Timing::kUpcoming, has_both_addresses, is_source});
      }
    }
  }
  return matches;
}

// Assesses a range that starts between the `ended` bindings on its addresses and any later ones.
Assessment assess_unbound_stream(const Subject& subject, const BindingMatches& ended) {
  const BindingMatches upcoming = match_bindings_after_pause(subject);
  const BindingMatches upcoming_pairs = filter_matches(upcoming, &BindingMatch::has_both_addresses);
  const bool has_ended_pair = std::ranges::any_of(ended, &BindingMatch::has_both_addresses);
  if (!upcoming_pairs.empty() && !has_ended_pair)
    return attribute_if_unique(subject, upcoming_pairs, Evidence::kBothAddresses);
  Assessment assessment = assess_late_stream(subject, ended);
  for (const BindingMatch& match : has_ended_pair ? upcoming_pairs : upcoming) {
    if (assessment.verdict.is_attributed_to(match.binding->call)) continue;
    assessment.verdict.add_candidates(make_attribution(match, Evidence::kNone).verdict);
    assessment.is_final = false;
  }
  return assessment;
}

}  // namespace

BindingMatches match_bindings(const EngineState& state, const Stream& stream, size_t range_index) {
  const Subject subject{state, stream, range_index};
  BindingMatches matches;
  for (const bool is_source : {false, true}) {
    BindingMatch match{.is_source = is_source};
    for (const MediaBinding* binding : state.bindings.find_bindings(subject.get_local(match))) {
      const std::optional<Timing> timing = get_timing(subject, *binding);
      if (timing)
        matches.push_back({binding, *timing, binding->is_peer(subject.get_remote(match)), is_source});
    }
  }
  if (matches.size() > kMaxMatchCount && std::ranges::any_of(matches, &BindingMatch::has_both_addresses)) {
    matches = filter_matches(matches, &BindingMatch::has_both_addresses);
  }
  if (matches.size() > kMaxMatchCount) return matches;
  for (BindingMatch& older : matches) {
    for (BindingMatch& newer : matches) {
      if (older.is_source == newer.is_source && older.binding->range.start < newer.binding->range.start &&
          !older.binding->call.is_same_call(newer.binding->call)) {
        resolve_succession(subject, older, newer);
      }
    }
  }
  return matches;
}

bool can_affect_open_verdict(const EngineState& state, const MediaBinding& binding) {
  const TimeRange window = {binding.call_start - kTimeTolerance,
                            binding.range.end + BindingTable::kRetention};
  const auto is_affected = [&](uint32_t index) {
    return std::ranges::any_of(state.streams.get_slot(index).ranges, [&](const StreamRange& range) {
      return !range.verdict.is_attributed() && window.contains(range.start);
    });
  };
  return std::ranges::any_of(state.streams.find_slots(binding.local), is_affected) ||
         std::ranges::any_of(state.streams.find_slots(binding.local_rtcp), is_affected);
}

Assessment assess_addresses(const EngineState& state, const Stream& stream, size_t range_index,
                            const BindingMatches& matches) {
  const Subject subject{state, stream, range_index};
  const BindingMatches holders = filter_matches(matches, &BindingMatch::is_current);
  if (holders.empty()) {
    return assess_unbound_stream(subject, filter_matches(matches, std::not_fn(&BindingMatch::is_superseded)));
  }
  const BindingMatches pairs = filter_matches(holders, &BindingMatch::has_both_addresses);
  if (!pairs.empty()) {
    const auto may_be_abandoned = [&](const BindingMatch& match) {
      return stream.key.kind == StreamKind::kRtp &&
             subject.start > match.binding->range.start + kAbandonmentTime && range_index == 0 &&
             !state.peers.follows_local_loss(subject.start) && can_be_stale(subject, *match.binding);
    };
    return std::ranges::all_of(pairs, may_be_abandoned)
               ? make_ambiguity(pairs)
               : attribute_if_unique(subject, pairs, Evidence::kBothAddresses);
  }

  const BindingMatches candidates = filter_matches(
      matches, [](const BindingMatch& match) { return match.is_current() || match.has_both_addresses; });
  // The previous call's peer may have started late, or the present call's peer may have reused its port.
  if (candidates.size() > holders.size() && !is_one_call(candidates)) return make_ambiguity(candidates);
  Assessment assessment = assess_local_address(subject, holders);
  add_open_bindings(subject, matches, assessment);
  return assessment;
}

const MediaBinding* find_same_party_binding(const EngineState& state, const Stream& stream,
                                            size_t range_index, const BindingMatches& matches) {
  const Subject subject{state, stream, range_index};
  const StreamRange& previous = stream.ranges[range_index - 1];
  if (!previous.verdict.is_attributed()) return nullptr;
  for (const BindingMatch& match : matches) {
    const MediaBinding& binding = *match.binding;
    // A stale sender stops early in the next call.
    if (subject.end + kSecond / 2 <
        std::min({state.now, binding.range.end, binding.range.start + kMaxStaleTime}))
      continue;
    if (match.timing != Timing::kEnded && !match.is_source && binding.has_peer() &&
        binding.peer == previous.descriptor.sdp_address && !previous.verdict.is_attributed_to(binding.call) &&
        binding.range.start > previous.start && is_expected_host(binding, stream.key.source.address) &&
        !has_competitor(subject, binding, true)) {
      return &binding;
    }
  }
  return nullptr;
}

bool has_concurrent_stream(const EngineState& state, const Stream& stream, size_t range_index) {
  const Subject subject{state, stream, range_index};
  return subject.has_rtp_stream(stream.key.destination, [&](const Stream& other) {
    return subject.is_concurrent(other) && other.key.source == stream.key.source;
  });
}

}  // namespace callcap

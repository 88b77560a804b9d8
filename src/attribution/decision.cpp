#include "attribution/decision.h"

#include <algorithm>
#include <span>

// Each predicate in this file is true only for known values of the facts that it reads.
namespace callcap {
namespace {

using Facts = CandidateFacts;

bool has_one_address(const Facts& call) {
  return call.address >= AddressMatch::kPeerOnly && call.address <= AddressMatch::kOffer;
}
bool has_weaker_address(const Facts& call, AddressMatch address) {
  return call.address != AddressMatch::kUnknown && call.address < address;
}
bool is_holder(const Facts& call) { return call.timing == Timing::kDuringCall; }
bool has_ended(const Facts& call) {
  return call.timing == Timing::kAtEnd || call.timing == Timing::kAfterEnd;
}
bool has_released_address(const Facts& call) { return has_ended(call) || call.timing == Timing::kSuperseded; }
bool has_no_claim_on_source(const Facts& call) {
  return call.lineage == Lineage::kUnrelated || call.lineage == Lineage::kExcluded;
}
bool is_only_stream(const Facts& call) { return call.exclusivity == Exclusivity::kOnlyStream; }
bool is_second_stream(const Facts& call) { return call.exclusivity == Exclusivity::kSecondStream; }
bool lasts_with_call(const Facts& call) { return call.lifetime == Lifetime::kLastsWithCall; }

// True if the range is the media of the call's own party, whichever call that party sent to before.
bool is_expected_stream(const Facts& call) {
  const bool may_be_older = call.timing == Timing::kBeforeCall || call.timing == Timing::kStartUnobserved;
  return call.address >= AddressMatch::kHost && is_only_stream(call) &&
         (is_holder(call) || (may_be_older && lasts_with_call(call)));
}

bool is_copy_of_other_call(SourceKind source, const Facts& call) {
  return source == SourceKind::kSamePackets && call.lineage == Lineage::kExcluded;
}

// Rule 1: the facts of `call` contradict its ownership.
bool is_contradicted(SourceKind source, const Facts& call) {
  if (!has_no_claim_on_source(call)) return false;
  if (is_copy_of_other_call(source, call)) return true;
  if (call.address == AddressMatch::kPeerOnly && is_second_stream(call)) return true;
  if (call.timing == Timing::kBeforeCall) {
    return has_one_address(call) || (call.address == AddressMatch::kHost && is_second_stream(call)) ||
           call.lifetime == Lifetime::kPrecedesAnswer;
  }
  const bool is_long = call.lifetime == Lifetime::kRunning || call.lifetime == Lifetime::kStopped;
  return has_ended(call) && is_long &&
         (has_one_address(call) || (call.timing == Timing::kAfterEnd && is_second_stream(call)));
}

// Rule 2: a sender stays in its call, `winner`, unless it is at the address of a party of `loser`.
bool keeps_sender(const Facts& winner, const Facts& loser) {
  if (winner.lineage != Lineage::kOwner || !has_no_claim_on_source(loser)) return false;
  const bool has_own_addresses = is_holder(winner) || winner.address >= AddressMatch::kHost;
  // A sender can move to the addresses of a call that ends before its first packet.
  const bool is_too_late = has_released_address(loser) &&
                           (loser.timing != Timing::kAtEnd || is_holder(winner) ||
                            has_weaker_address(loser, AddressMatch::kHost) ||
                            (loser.address != AddressMatch::kUnknown && loser.address <= winner.address));
  return is_too_late ||
         (is_holder(winner) && lasts_with_call(winner) && loser.lifetime == Lifetime::kStopped &&
          winner.address == AddressMatch::kPeerOnly) ||
         (has_weaker_address(loser, AddressMatch::kHost) && (has_own_addresses || is_second_stream(loser)));
}

// Rule 3: a sender has moved from `loser`, which no longer has its addresses, to `winner`.
bool takes_sender(const Facts& winner, const Facts& loser) {
  if (!is_expected_stream(winner)) return false;
  return loser.address == AddressMatch::kNone ||
         (has_released_address(loser) &&
          (winner.address == AddressMatch::kBoth ||
           (lasts_with_call(winner) && loser.address == AddressMatch::kHost) || has_one_address(loser)));
}

// Rule 4: the addresses and the time fit `winner` better than `loser`.
bool has_better_addresses(const Facts& winner, const Facts& loser) {
  if (!has_no_claim_on_source(loser)) return false;
  if (winner.timing == Timing::kAtEnd && winner.address == AddressMatch::kBoth &&
      loser.timing == Timing::kSuperseded && loser.address == AddressMatch::kHost)
    return true;
  if (winner.timing == Timing::kAtEnd)
    return winner.address >= AddressMatch::kHost && has_one_address(loser) &&
           (has_released_address(loser) ||
            (winner.address == AddressMatch::kBoth && loser.address != AddressMatch::kOffer &&
             is_second_stream(loser)));
  if (!is_holder(winner))
    return is_expected_stream(winner) && has_one_address(loser) && has_released_address(loser);
  if (winner.address >= AddressMatch::kOffer && lasts_with_call(winner) &&
      (has_released_address(loser) ||
       (has_weaker_address(loser, AddressMatch::kOffer) && is_second_stream(loser))))
    return true;
  if (winner.address == AddressMatch::kOffer && is_only_stream(winner) &&
      has_weaker_address(loser, AddressMatch::kOffer) && is_second_stream(loser))
    return true;
  if (has_one_address(winner)) return has_one_address(loser) && has_ended(loser);
  if (winner.address < AddressMatch::kHost) return false;
  if (loser.address == AddressMatch::kOffer)
    return winner.address == AddressMatch::kBoth || has_released_address(loser);
  if (has_weaker_address(loser, winner.address)) return true;
  const bool is_equal = loser.address == winner.address;
  if (is_equal && winner.address == AddressMatch::kHost && is_only_stream(winner) && is_second_stream(loser))
    return true;
  return is_equal && (loser.timing == Timing::kAfterEnd || loser.timing == Timing::kSuperseded);
}

// Rule 4 for addresses that fit both calls: the only stream of `winner` stops with it, and not with `loser`.
bool has_better_lifetime(const Facts& winner, const Facts& loser) {
  const bool has_stream = is_holder(winner) ||
                          (winner.timing == Timing::kSuperseded && winner.lineage == Lineage::kOwner) ||
                          (winner.timing == Timing::kStartUnobserved && loser.timing == Timing::kAfterEnd);
  return has_stream && winner.address >= AddressMatch::kHost && is_only_stream(winner) &&
         lasts_with_call(winner) && has_no_claim_on_source(loser) && loser.lifetime == Lifetime::kStopped &&
         has_weaker_address(loser, AddressMatch::kBoth);
}

bool eliminates_candidate(SourceKind source, const Facts& winner, const Facts& loser) {
  return has_better_addresses(winner, loser) || has_better_lifetime(winner, loser) ||
         (source == SourceKind::kSameSender && (keeps_sender(winner, loser) || takes_sender(winner, loser)));
}

bool has_sufficient_addresses(Completeness completeness, const Facts& call) {
  if (call.timing == Timing::kAtEnd) {
    const bool is_brief = call.lifetime == Lifetime::kBrief;
    return completeness == Completeness::kAllNodes &&
           ((call.address == AddressMatch::kBoth && call.lifetime == Lifetime::kStopped) ||
            (call.address >= AddressMatch::kHost && (is_brief || is_only_stream(call))));
  }
  return is_expected_stream(call) ||
         (is_holder(call) && has_one_address(call) &&
          (is_only_stream(call) || (call.address == AddressMatch::kOffer && lasts_with_call(call))));
}

// Rule 5: the facts of `call` leave no room for a call that this node does not know.
bool eliminates_unknown_call(const RangeEvidence& evidence, const Facts& call) {
  const bool owns_source = call.lineage == Lineage::kOwner;
  switch (evidence.source) {
    case SourceKind::kUnknown:
      return false;
    case SourceKind::kNone:
      return has_sufficient_addresses(evidence.completeness, call);
    case SourceKind::kSameSender:
      return is_expected_stream(call) ||
             (owns_source && (is_holder(call) || evidence.completeness != Completeness::kUnknown));
    case SourceKind::kSamePackets:
      return owns_source;
  }
  return false;
}

// The rules rank a call that holds an address below others, but only a copy of another call's packets shows
// that the range is not its own.
bool is_fallback_candidate(SourceKind source, const Facts& call, std::span<const Facts> all_facts) {
  // A stale sender can run beside the next call's party, from its host or through a relay outside the
  // cluster.
  const auto has_second_stream = [](const Facts& other) {
    return is_holder(other) && other.address >= AddressMatch::kHost && is_second_stream(other);
  };
  if (source == SourceKind::kNone && call.address == AddressMatch::kBoth &&
      std::ranges::any_of(all_facts, has_second_stream))
    return true;
  // Many parties announce one private address. A relay's output is not of a call that has only its
  // destination and is no candidate for the input, if that call has another stream to it, or a candidate for
  // the input holds both addresses.
  const auto can_own_both_hops = [](const Facts& other) {
    return is_holder(other) && other.address == AddressMatch::kBoth && !has_no_claim_on_source(other);
  };
  if (source == SourceKind::kSamePackets && call.lineage == Lineage::kUnrelated &&
      call.address == AddressMatch::kPeerOnly &&
      (is_second_stream(call) || std::ranges::any_of(all_facts, can_own_both_hops)))
    return false;
  return !has_released_address(call) && call.timing != Timing::kBeforeCall &&
         !is_copy_of_other_call(source, call);
}

// Rule 6: the evidence that may decide against another call, `other`, that had an address of the range.
bool is_disproved(SourceKind source, const Facts& owner, const Facts& other) {
  const bool has_other_party = has_weaker_address(other, AddressMatch::kOffer);
  const bool has_lost_port = has_released_address(other) || other.address == AddressMatch::kNone;
  if (is_copy_of_other_call(source, other)) return true;
  if (owner.lineage == Lineage::kOwner && (has_lost_port || has_other_party || is_second_stream(other) ||
                                           other.lifetime == Lifetime::kPrecedesAnswer))
    return true;
  if (is_expected_stream(owner) && (has_lost_port || has_other_party || other.timing == Timing::kBeforeCall))
    return true;
  if ((is_holder(owner) || has_lost_port) && owner.address == AddressMatch::kBoth &&
      has_weaker_address(other, AddressMatch::kBoth))
    return true;
  return (has_lost_port && has_other_party) ||
         (lasts_with_call(owner) && other.lifetime != Lifetime::kUnknown && !lasts_with_call(other));
}

}  // namespace

Decision decide_owner(const RangeEvidence& evidence) {
  // Thousands of calls can share an address, but they have few distinct facts.
  absl::InlinedVector<Facts, 8> distinct_facts;
  for (const Candidate& candidate : evidence.candidates) {
    if (std::ranges::count(distinct_facts, candidate.facts) == 0) distinct_facts.push_back(candidate.facts);
  }
  Decision decision;
  for (uint32_t index = 0; index < evidence.candidates.size(); ++index) {
    const Facts& call = evidence.candidates[index].facts;
    const auto eliminates_call = [&](const Facts& other) {
      return eliminates_candidate(evidence.source, other, call);
    };
    if (!is_contradicted(evidence.source, call) && std::ranges::none_of(distinct_facts, eliminates_call)) {
      decision.remaining_indexes.push_back(index);
    } else if (is_fallback_candidate(evidence.source, call, distinct_facts)) {
      decision.fallback_indexes.push_back(index);
    }
  }
  const auto explains_range = [&](uint32_t index) {
    return eliminates_unknown_call(evidence, evidence.candidates[index].facts);
  };
  const auto owner_index = std::ranges::find_if(decision.remaining_indexes, explains_range);
  if (owner_index == decision.remaining_indexes.end()) return decision;
  decision.fallback_indexes.clear();
  const Candidate& owner = evidence.candidates[*owner_index];
  // Shed calls have no dumps, and the legs of one that was refused early are not linked.
  const auto is_rival = [&](uint32_t index) {
    return index != *owner_index && !(owner.is_shed && evidence.candidates[index].is_shed);
  };
  if (std::ranges::any_of(decision.remaining_indexes, is_rival)) return decision;
  for (uint32_t index = 0; index < evidence.candidates.size(); ++index) {
    if (is_rival(index) && !is_disproved(evidence.source, owner.facts, evidence.candidates[index].facts))
      decision.fallback_indexes.push_back(index);
  }
  if (decision.fallback_indexes.empty()) decision.owner = ProvenOwner(owner);
  return decision;
}

}  // namespace callcap

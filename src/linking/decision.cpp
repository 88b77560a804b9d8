#include "linking/decision.h"

#include <algorithm>
#include <span>

namespace callcap::linking {
namespace {

using Candidates = std::span<const Candidate>;

bool proves_link(const CandidateFacts& facts) {
  if (facts.continuity != Continuity::kSameCall || facts.plausibility == Plausibility::kImplausible)
    return false;
  if (facts.basis == Basis::kReference) return true;
  if (facts.basis == Basis::kUniqueValue && facts.value_use == ValueUse::kFirstCall) return true;
  return facts.basis != Basis::kUnknown && facts.numbers != NumberMatch::kUnknown;
}

// Removes the candidates of the first rank from `candidates`, and returns them.
Candidates take_rank(Candidates& candidates) {
  const auto end = std::ranges::upper_bound(candidates, candidates.front().rank, {}, &Candidate::rank);
  const Candidates rank(candidates.begin(), end);
  candidates = candidates.subspan(rank.size());
  return rank;
}

const Candidate* find_proven_candidate(Candidates rank) {
  const Candidate& latest = *std::ranges::max_element(rank, {}, &Candidate::start);
  const bool is_one_call = std::ranges::count(rank, latest.root, &Candidate::root) == std::ssize(rank);
  return is_one_call && proves_link(latest.facts) ? &latest : nullptr;
}

// A call with a constant can be in progress while its caller redials without that constant.
bool yields_to_later_rank(const Candidate& candidate, Candidates later) {
  if (candidate.facts.basis == Basis::kReference || candidate.facts.numbers == NumberMatch::kEqualInInvite)
    return false;
  while (!later.empty()) {
    const Candidate* other = find_proven_candidate(take_rank(later));
    if (other && other->root != candidate.root && other->facts.numbers == NumberMatch::kEqualInInvite)
      return true;
  }
  return false;
}

}  // namespace

Decision decide_parent(const LinkEvidence& evidence) {
  const auto get_index = [&](const Candidate& candidate) {
    return static_cast<uint32_t>(&candidate - evidence.candidates.data());
  };
  Decision decision;
  bool has_named_candidate = false;
  for (Candidates remaining = evidence.candidates; !remaining.empty();) {
    const Candidates rank = take_rank(remaining);
    const Candidate* proven = find_proven_candidate(rank);
    if (proven && !yields_to_later_rank(*proven, remaining)) return {ProvenParent(get_index(*proven))};
    // The true parent may lack a value that other calls have, but it is among those that a reference names.
    if (has_named_candidate) continue;
    for (const Candidate& candidate : rank) {
      if (candidate.facts.plausibility == Plausibility::kImplausible) continue;
      decision.related_indexes.push_back(get_index(candidate));
      has_named_candidate |= candidate.facts.basis == Basis::kReference;
    }
  }
  return decision;
}

}  // namespace callcap::linking

#include "attribution/decision.h"

#include <gtest/gtest.h>

#include <random>

#include "attribution/evidence_text.h"

namespace callcap {
namespace {

constexpr size_t count_values(auto last_value) { return static_cast<size_t>(last_value) + 1; }

// An input of decide_owner is a number with one digit per fact, in which 0 is kUnknown.
class InputSpace {
 public:
  explicit InputSpace(size_t candidate_count) {
    evidence_.candidates.resize(candidate_count);
    add_digit(evidence_.source, SourceKind::kSamePackets);
    add_digit(evidence_.completeness, Completeness::kAllNodes);
    for (Candidate& candidate : evidence_.candidates) {
      add_digit(candidate.facts.lineage, Lineage::kOwner);
      add_digit(candidate.facts.address, AddressMatch::kBoth);
      add_digit(candidate.facts.timing, Timing::kAfterEnd);
      add_digit(candidate.facts.exclusivity, Exclusivity::kSecondStream);
      add_digit(candidate.facts.lifetime, Lifetime::kLastsWithCall);
    }
  }

  uint64_t get_size() const { return size_; }

  const RangeEvidence& select_input(uint64_t input) {
    for (const Digit& digit : digits_) *digit.value = input / digit.weight % digit.base;
    return evidence_;
  }
  const RangeEvidence& select_next_input() {
    for (const Digit& digit : digits_) {
      if (++*digit.value < digit.base) break;
      *digit.value = 0;
    }
    return evidence_;
  }
  // Calls `visit` with each input that lacks one fact of `input`, which must be the selected one.
  void visit_weaker_inputs(uint64_t input, const auto& visit) const {
    for (const Digit& digit : digits_) {
      if (*digit.value != 0) visit(input - *digit.value * digit.weight);
    }
  }

 private:
  struct Digit {
    uint8_t* value;
    uint64_t base;
    uint64_t weight;
  };

  void add_digit(auto& fact, auto last_value) {
    digits_.push_back({reinterpret_cast<uint8_t*>(&fact), count_values(last_value), size_});
    size_ *= count_values(last_value);
  }

  RangeEvidence evidence_;
  std::vector<Digit> digits_;
  uint64_t size_ = 1;
};
static_assert(sizeof(CandidateFacts) == 5, "InputSpace needs one digit for each fact");

struct Outcome {
  uint8_t remaining_mask : 7 = 0;
  bool has_owner : 1 = false;
};

Outcome compute_outcome(const RangeEvidence& evidence) {
  const Decision decision = decide_owner(evidence);
  Outcome outcome{.has_owner = decision.owner.has_value()};
  for (const uint32_t index : decision.remaining_indexes) outcome.remaining_mask |= 1 << index;
  return outcome;
}

bool is_monotonic(Outcome stronger, Outcome weaker) {
  if ((stronger.remaining_mask & ~weaker.remaining_mask) != 0) return false;
  return !weaker.has_owner || (stronger.has_owner && stronger.remaining_mask == weaker.remaining_mask);
}

std::string format_input(size_t candidate_count, uint64_t input) {
  return format_evidence(InputSpace(candidate_count).select_input(input));
}

TEST(DecisionTest, RemovingAFactNeverCreatesOrChangesAnOwnerInAnyInputWithUpToTwoCandidates) {
  for (const size_t candidate_count : {0, 1, 2}) {
    InputSpace space(candidate_count);
    std::vector<Outcome> outcomes(space.get_size());
    outcomes[0] = compute_outcome(space.select_input(0));
    ASSERT_FALSE(outcomes[0].has_owner);
    for (uint64_t input = 1; input < space.get_size(); ++input) {
      outcomes[input] = compute_outcome(space.select_next_input());
      std::optional<uint64_t> violation;
      space.visit_weaker_inputs(input, [&](uint64_t weaker) {
        if (!is_monotonic(outcomes[input], outcomes[weaker])) violation = weaker;
      });
      if (violation)
        FAIL() << format_input(candidate_count, input) << "\n" << format_input(candidate_count, *violation);
    }
  }
}

// Rules compare two candidates, so only a cycle of eliminations can break the property for more of them.
TEST(DecisionTest, NoChainOfEliminationsReturnsToItsStart) {
  InputSpace space(1);
  const uint64_t stride = count_values(SourceKind::kSamePackets) * count_values(Completeness::kAllNodes);
  std::vector<Candidate> all;
  for (uint64_t input = 0; input < space.get_size(); input += stride)
    all.push_back(space.select_input(input).candidates.front());
  for (size_t source = 0; source < count_values(SourceKind::kSamePackets); ++source) {
    const auto remains = [&](std::initializer_list<Candidate> candidates) {
      return (compute_outcome({.source = static_cast<SourceKind>(source), .candidates = candidates})
                  .remaining_mask &
              1) != 0;
    };
    std::vector<std::vector<size_t>> losers(all.size());
    std::vector<size_t> winner_counts(all.size());
    std::vector<size_t> sorted;
    for (size_t loser = 0; loser < all.size(); ++loser) {
      for (size_t winner = remains({all[loser]}) ? 0 : all.size(); winner < all.size(); ++winner) {
        if (remains({all[loser], all[winner]})) continue;
        losers[winner].push_back(loser);
        ++winner_counts[loser];
      }
      if (winner_counts[loser] == 0) sorted.push_back(loser);
    }
    for (size_t index = 0; index < sorted.size(); ++index) {
      for (const size_t loser : losers[sorted[index]]) {
        if (--winner_counts[loser] == 0) sorted.push_back(loser);
      }
    }
    EXPECT_EQ(sorted.size(), all.size()) << "source=" << source;
  }
}

constexpr CandidateFacts kHolder = {Lineage::kUnrelated, AddressMatch::kBoth, Timing::kDuringCall,
                                    Exclusivity::kOnlyStream};

Outcome decide_between(SourceKind source, Completeness completeness,
                       std::initializer_list<CandidateFacts> calls) {
  RangeEvidence evidence = {source, completeness};
  for (const CandidateFacts& facts : calls) evidence.candidates.push_back({facts});
  return compute_outcome(evidence);
}

TEST(DecisionTest, ConfirmedHolderOfBothAddressesNeedsNoOtherBindings) {
  EXPECT_TRUE(decide_between(SourceKind::kNone, Completeness::kUnknown, {kHolder}).has_owner);
  EXPECT_FALSE(decide_between(SourceKind::kUnknown, Completeness::kAllBindings, {kHolder}).has_owner);
  EXPECT_FALSE(decide_between(SourceKind::kNone, Completeness::kAllBindings, {kHolder, kHolder}).has_owner);
}

TEST(DecisionTest, OneSharedAddressAloneEliminatesNobody) {
  const CandidateFacts call = {Lineage::kUnrelated, AddressMatch::kLocalOnly, Timing::kDuringCall};
  const Outcome outcome = decide_between(SourceKind::kNone, Completeness::kAllBindings, {call});
  EXPECT_FALSE(outcome.has_owner);
  EXPECT_EQ(outcome.remaining_mask, 0b1);
}

TEST(DecisionTest, EndedCallWithBothAddressesGetsAGapForASecondStreamFromTheHostOfTheNextCall) {
  const CandidateFacts ended = {Lineage::kUnrelated, AddressMatch::kBoth, Timing::kAfterEnd,
                                Exclusivity::kUnknown, Lifetime::kStopped};
  const CandidateFacts next = {Lineage::kUnrelated, AddressMatch::kHost, Timing::kDuringCall,
                               Exclusivity::kSecondStream, Lifetime::kLastsWithCall};
  const Decision decision = decide_owner({SourceKind::kNone, Completeness::kAllNodes, {{ended}, {next}}});
  EXPECT_FALSE(decision.owner);
  EXPECT_EQ(decision.remaining_indexes.size() + decision.fallback_indexes.size(), 2);
}

TEST(DecisionTest, WithheldCopyGivesNoGapToACallThatSharesOnlyItsDestination) {
  const CandidateFacts other = {Lineage::kUnrelated, AddressMatch::kPeerOnly};
  const auto count_fallback_candidates = [&](Lineage lineage) {
    const CandidateFacts holder = {lineage, AddressMatch::kBoth, Timing::kDuringCall};
    return decide_owner({SourceKind::kSamePackets, Completeness::kUnknown, {{holder}, {other}}})
        .fallback_indexes.size();
  };
  EXPECT_EQ(count_fallback_candidates(Lineage::kUnknown), 0);
  EXPECT_EQ(count_fallback_candidates(Lineage::kUnrelated), 1);
}

TEST(DecisionTest, EliminatedHolderGetsAGapUnlessAnotherCallExplainsTheRange) {
  const CandidateFacts holder = {Lineage::kUnrelated, AddressMatch::kPeerOnly, Timing::kDuringCall,
                                 Exclusivity::kSecondStream};
  const auto count_fallback_candidates = [](std::initializer_list<Candidate> candidates) {
    return decide_owner({SourceKind::kNone, Completeness::kAllBindings, candidates}).fallback_indexes.size();
  };
  CandidateFacts port_holder = holder;
  port_holder.address = AddressMatch::kLocalOnly;
  EXPECT_EQ(count_fallback_candidates({{holder}}), 1);
  EXPECT_EQ(count_fallback_candidates({{holder}, {port_holder}}), 1);
  EXPECT_EQ(count_fallback_candidates({{holder}, {kHolder}}), 0);
}

TEST(DecisionTest, CallThatSharesOnlyTheDestinationOfAnotherCallsCopyGetsNoGap) {
  const auto count_gaps = [](Lineage lineage, AddressMatch address, Exclusivity exclusivity) {
    const Decision decision = decide_owner({SourceKind::kSamePackets,
                                            Completeness::kUnknown,
                                            {{{lineage, address, Timing::kUnknown, exclusivity}}}});
    return decision.remaining_indexes.size() + decision.fallback_indexes.size();
  };
  EXPECT_EQ(count_gaps(Lineage::kUnrelated, AddressMatch::kPeerOnly, Exclusivity::kSecondStream), 0);
  EXPECT_EQ(count_gaps(Lineage::kUnknown, AddressMatch::kPeerOnly, Exclusivity::kSecondStream), 1);
  EXPECT_EQ(count_gaps(Lineage::kUnrelated, AddressMatch::kLocalOnly, Exclusivity::kSecondStream), 1);
  EXPECT_EQ(count_gaps(Lineage::kUnrelated, AddressMatch::kPeerOnly, Exclusivity::kUnknown), 1);
}

TEST(DecisionTest, OnlyStreamDoesNotDecideAgainstAnotherHolderOnItsHost) {
  CandidateFacts silent = {Lineage::kUnrelated, AddressMatch::kHost, Timing::kDuringCall,
                           Exclusivity::kOnlyStream, Lifetime::kStopped};
  CandidateFacts other = silent;
  other.exclusivity = Exclusivity::kSecondStream;
  const Decision decision =
      decide_owner({SourceKind::kNone, Completeness::kAllBindings, {{silent}, {other}}});
  EXPECT_FALSE(decision.owner);
  EXPECT_EQ(decision.remaining_indexes.size() + decision.fallback_indexes.size(), 2);
  silent.lifetime = Lifetime::kLastsWithCall;
  EXPECT_TRUE(decide_between(SourceKind::kNone, Completeness::kAllBindings, {silent, other}).has_owner);
}

// The example in docs/design/attribution.md.
TEST(DecisionTest, LaterFactsDecideBetweenAStaleSenderAndTheNextCall) {
  const CandidateFacts first = {Lineage::kOwner, AddressMatch::kHost, Timing::kAfterEnd};
  const auto list_remaining = [&](Exclusivity exclusivity, Lifetime lifetime) -> int {
    const CandidateFacts second = {Lineage::kExcluded, AddressMatch::kHost, Timing::kBeforeCall, exclusivity,
                                   lifetime};
    return decide_between(SourceKind::kSameSender, Completeness::kAllBindings, {first, second})
        .remaining_mask;
  };
  EXPECT_EQ(list_remaining(Exclusivity::kSecondStream, Lifetime::kRunning), 0b01);
  EXPECT_EQ(list_remaining(Exclusivity::kOnlyStream, Lifetime::kRunning), 0b11);
  EXPECT_EQ(list_remaining(Exclusivity::kOnlyStream, Lifetime::kLastsWithCall), 0b10);
}

}  // namespace
}  // namespace callcap

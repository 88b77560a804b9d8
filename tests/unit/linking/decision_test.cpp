#include "linking/decision.h"

#include <gmock/gmock.h>

#include <random>

#include "linking/media_copy.h"
#include "linking/numbers.h"

namespace callcap::linking {
namespace {

using testing::ElementsAre;

Candidate make_candidate(uint32_t rank, uint64_t call, Basis basis,
                         NumberMatch numbers = NumberMatch::kUnknown) {
  return {rank, {call, call}, 0, {basis, numbers, ValueUse::kFirstCall, Continuity::kSameCall}};
}

// Returns -1 without a parent.
int find_parent(const LinkEvidence& evidence) {
  const Decision decision = decide_parent(evidence);
  return decision.parent ? static_cast<int>(decision.parent->get_index()) : -1;
}

TEST(DecisionTest, CopiedValueNeedsBothNumbers) {
  EXPECT_EQ(find_parent({{make_candidate(0, 1, Basis::kCopiedValue)}}), -1);
  EXPECT_EQ(find_parent({{make_candidate(0, 1, Basis::kCopiedValue, NumberMatch::kEqual)}}), 0);
  EXPECT_EQ(find_parent({{make_candidate(0, 1, Basis::kUnknown, NumberMatch::kEqualInInvite)}}), -1);
}

TEST(DecisionTest, UniqueValueNeedsNoNumbersUnlessAnEarlierCallHadIt) {
  Candidate candidate = make_candidate(0, 1, Basis::kUniqueValue);
  EXPECT_EQ(find_parent({{candidate}}), 0);
  candidate.facts.value_use = ValueUse::kUnknown;
  EXPECT_EQ(find_parent({{candidate}}), -1);
}

TEST(DecisionTest, ValueOfTwoCallsYieldsToALaterRankOrRelatesAllCandidates) {
  LinkEvidence evidence{{make_candidate(0, 1, Basis::kUniqueValue), make_candidate(0, 2, Basis::kUniqueValue),
                         make_candidate(1, 3, Basis::kUnknown)}};
  EXPECT_THAT(decide_parent(evidence).related_indexes, ElementsAre(0, 1, 2));
  evidence.candidates[2].facts.basis = Basis::kReference;
  EXPECT_EQ(find_parent(evidence), 2);
}

TEST(DecisionTest, ValueOfAnEstablishedCallYieldsToAPendingCallWithEqualNumbers) {
  EXPECT_EQ(find_parent({{make_candidate(0, 1, Basis::kCopiedValue, NumberMatch::kEqual),
                          make_candidate(1, 2, Basis::kCopiedValue, NumberMatch::kEqualInInvite)}}),
            1);
}

// A weaker fact of the first rank can let a later rank link, which then has a proof of its own.
TEST(DecisionTest, UnknownFactCreatesNoLinkAndRemovesNoGap) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    LinkEvidence evidence;
    for (uint32_t rank = 0; rank < 3; rank += random() % 2) {
      evidence.candidates.push_back(
          {rank,
           {random() % 3},
           static_cast<Timestamp>(random() % 4),
           {static_cast<Basis>(random() % 4), static_cast<NumberMatch>(random() % 3),
            static_cast<ValueUse>(random() % 2), static_cast<Continuity>(random() % 2)}});
    }
    const Decision decision = decide_parent(evidence);
    if (decision.parent) continue;
    CandidateFacts& facts = evidence.candidates[random() % evidence.candidates.size()].facts;
    switch (random() % 4) {
      case 0:
        facts.basis = {};
        break;
      case 1:
        facts.numbers = {};
        break;
      case 2:
        facts.value_use = {};
        break;
      default:
        facts.continuity = {};
    }
    const Decision weaker = decide_parent(evidence);
    ASSERT_FALSE(weaker.parent) << trial;
    ASSERT_THAT(weaker.related_indexes, testing::IsSupersetOf(decision.related_indexes)) << trial;
  }
}

TEST(MediaCopyTest, BasisDependsOnRandomValuesAndUniqueness) {
  const MediaCopy timestamp{.has_random_timestamp = true}, payloads{.has_payloads = true};
  EXPECT_EQ(decide_bridge_basis({timestamp, timestamp, true}), Basis::kReference);
  EXPECT_EQ(decide_bridge_basis({timestamp, timestamp, false}), Basis::kUnknown);
  EXPECT_EQ(decide_bridge_basis({timestamp, {}, true}), Basis::kCopiedValue);
  EXPECT_EQ(decide_bridge_basis({payloads, payloads, true, true}), Basis::kCopiedValue);
  EXPECT_EQ(decide_bridge_basis({payloads, payloads, true, false}), std::nullopt);
}

TEST(NumbersTest, EqualNumbersHaveOneSuffixInEitherOrder) {
  for (const auto& [left, right] : {std::pair("+442079460000", "02079460000"),
                                    {"+1-202-555-0101", "912025550101"},
                                    {"%2B12025550101", "2025550101"},
                                    {"Alice", "alice"}}) {
    EXPECT_TRUE(are_equal_numbers(left, right) && are_equal_numbers(right, left)) << left;
    EXPECT_EQ(get_number_suffix(left), get_number_suffix(right));
  }
  EXPECT_FALSE(are_equal_numbers("12025550101", "13035550101"));
  EXPECT_FALSE(are_equal_numbers("2001", "12025552001"));
  EXPECT_FALSE(are_equal_numbers("*", "#"));
}

}  // namespace
}  // namespace callcap::linking

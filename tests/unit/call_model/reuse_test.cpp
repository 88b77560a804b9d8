#include "call_model/reuse.h"

#include <gtest/gtest.h>

#include <random>

namespace callcap {
namespace {

using Evidence = ReuseEvidence;

Evidence draw_evidence(std::mt19937& random) {
  const auto draw = [&]<typename Value>(Value last) {
    return static_cast<Value>(random() % (static_cast<uint32_t>(last) + 1));
  };
  return {draw(true),
          draw(true),
          draw(true),
          draw(true),
          draw(true),
          draw(true),
          draw(Identifier::kReused),
          draw(Identifier::kReused),
          draw(Evidence::Phase::kEnded),
          draw(Evidence::Sender::kOpenAttempt),
          draw(Evidence::Numbers::kBothDifferent),
          draw(Evidence::Loss::kNone),
          draw(Evidence::Overlap::kOnSameNode),
          draw(Evidence::Acceptance::kNone)};
}

TEST(ReuseTest, InstancesWithoutEvidenceAreUndecided) {
  EXPECT_EQ(decide_reuse({}), Reuse::kUndecided);
  EXPECT_EQ(decide_reuse({.has_invite = true}), Reuse::kUndecided);
}

TEST(ReuseTest, RemovingAJoiningFactMergesNoCalls) {
  constexpr std::array<void (*)(Evidence&), 9> kRemovals = {
      [](Evidence& evidence) { evidence.fits_fork = false; },
      [](Evidence& evidence) { evidence.fits_pending_attempt = false; },
      [](Evidence& evidence) { evidence.is_setup_observed = false; },
      [](Evidence& evidence) { evidence.sender = {}; },
      [](Evidence& evidence) { evidence.loss = {}; },
      [](Evidence& evidence) { evidence.acceptance = {}; },
      [](Evidence& evidence) {
        if (evidence.transaction == Identifier::kCommon) evidence.transaction = {};
      },
      [](Evidence& evidence) {
        if (evidence.dialog == Identifier::kCommon && evidence.overlap == Evidence::Overlap::kUnknown &&
            !evidence.has_reused_sequence)
          evidence.dialog = {};
      },
      [](Evidence& evidence) {
        if (evidence.overlap == Evidence::Overlap::kOnOtherNode) evidence.overlap = {};
      }};
  std::mt19937 random(1);
  for (int draw_index = 0; draw_index < 100'000; ++draw_index) {
    const Evidence evidence = draw_evidence(random);
    if (decide_reuse(evidence) == Reuse::kSameCall) continue;
    for (size_t index = 0; index < kRemovals.size(); ++index) {
      Evidence reduced = evidence;
      kRemovals[index](reduced);
      ASSERT_NE(decide_reuse(reduced), Reuse::kSameCall) << "draw " << draw_index << ", removal " << index;
    }
  }
}

}  // namespace
}  // namespace callcap

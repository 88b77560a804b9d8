#include "base/prefetch_stages.h"

#include <gtest/gtest.h>

#include <array>

namespace callcap {
namespace {

TEST(PrefetchStagesTest, EachStageVisitsEachIndexInOrderAfterThePreviousStage) {
  for (const size_t count : {0, 1, 7, 8, 9, 100}) {
    std::array<size_t, 3> visit_counts{};
    const auto make_stage = [&](size_t stage) {
      return [&, stage](size_t index) {
        EXPECT_EQ(index, visit_counts[stage]++);
        if (stage > 0) EXPECT_GT(visit_counts[stage - 1], index);
      };
    };
    run_prefetch_stages(count, make_stage(0), make_stage(1), make_stage(2));
    EXPECT_EQ(visit_counts, (std::array{count, count, count}));
  }
}

}  // namespace
}  // namespace callcap

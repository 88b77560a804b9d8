#include "split/clock_offsets.h"

#include <gmock/gmock.h>

namespace callcap {
namespace {

using testing::ElementsAre;

TEST(ClockOffsetsTest, KeepsTimestampsThatAreCausal) {
  EXPECT_THAT(estimate_clock_offsets({{{0, 1}, {900, 950}}, {{1, 0}, {100}}}, 2), ElementsAre(0, 0));
}

TEST(ClockOffsetsTest, ChainsOffsetsAndCentersThemOnMedian) {
  const TransitTimes times = {
      {{0, 1}, {30'900, 30'100}}, {{1, 0}, {-29'900}}, {{1, 2}, {50'200}}, {{2, 1}, {-49'800, -45'000}}};
  EXPECT_THAT(estimate_clock_offsets(times, 4), ElementsAre(-30'000, 0, 50'000, 0));
}

TEST(ClockOffsetsTest, IgnoresMismatchedRetransmission) {
  EXPECT_THAT(estimate_clock_offsets({{{0, 1}, {-499'900, 100, 120}}, {{1, 0}, {100}}}, 2),
              ElementsAre(0, 0));
}

TEST(ClockOffsetsTest, RestoresCausalityOfOneWayTraffic) {
  EXPECT_THAT(estimate_clock_offsets({{{0, 1}, {-7000, -6000}}}, 2), ElementsAre(0, -7000));
}

}  // namespace
}  // namespace callcap

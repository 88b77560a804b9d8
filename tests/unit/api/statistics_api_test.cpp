#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

TEST_F(ApiTest, StatisticsStartAtTheRetentionHorizonOfTheIndex) {
  run_on_loop([&] { index.retention_horizon = kNow - kHour; });
  EXPECT_EQ(request_json("/v1/stats?by=peer")["since"], format_time(kNow - kHour));
}

}  // namespace
}  // namespace callcap::test

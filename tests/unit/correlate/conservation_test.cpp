#include <gtest/gtest.h>

#include "correlate/engine_core.h"
#include "records/conversions.h"
#include "unit/correlate/packet_builder.h"

namespace callcap {
namespace {

TEST(Conservation, EngineReportsUnbalancedSliceAsLossBeforeItsCoverage) {
  const int64_t slice = 1000;
  EngineCore engine({.node = "relay", .interfaces = {{"eth0"}}}, {});
  engine.advance_time(get_slice_start(slice));
  const Bytes frame =
      testing::make_udp_frame(testing::make_endpoint("198.19.0.1", 4001),
                              testing::make_endpoint("198.18.0.1", 5001), testing::make_rtcp_packet(1, 0));
  const Observation observation = {get_slice_start(slice), frame};
  engine.add_observations({&observation, 1}, /*enforces_limits=*/true);
  // This packet bypasses the engine's input, so it gets an outcome without being counted.
  engine.get_log().append_verbatim(0, observation.time, frame);
  engine.advance_time(get_slice_start(slice + 3));

  const EngineOutput output = engine.take_output();
  ASSERT_EQ(output.losses.size(), 1);
  EXPECT_EQ(output.losses[0].reason(), "unaccounted");
  EXPECT_EQ(from_proto(output.losses[0].range()), get_slice_range(slice));
  EXPECT_EQ(engine.get_statistics().unaccounted_packet_count, 1);
}

}  // namespace
}  // namespace callcap

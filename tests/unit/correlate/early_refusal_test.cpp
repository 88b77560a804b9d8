#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

TEST(EarlyRefusal, LogLacksThePacketsAndReplaysToTheSameState) {
  constexpr int kCallCount = 20;
  Fabric fabric;
  fabric.run_until(5);
  Fabric::Node& proxy = fabric.get_node(kProxy);
  proxy.engine->take_log_batch();
  const auto replayed = *Engine::restore_checkpoint(as_text(proxy.engine->save_checkpoint().get_view()));
  proxy.engine->set_admission(0, 100, "capture_thread", /*refuses_early=*/true);
  for (int number = 1; number <= kCallCount; ++number) {
    fabric.start_call(6 + 0.03 * number, make_call(number));
    fabric.end_call(12, make_call(number));
  }
  fabric.run_until(15);

  const EngineStatistics statistics = proxy.engine->get_statistics();
  EXPECT_EQ(statistics.skipped_packet_count, statistics.observation_count);
  EXPECT_EQ(statistics.unaccounted_packet_count + statistics.leg_count, 0);
  for (const SharedBytes& piece : proxy.engine->take_log_batch()) {
    EXPECT_EQ(as_text(piece.get_view()).find("SIP/2.0"), std::string_view::npos);
    ASSERT_TRUE(replayed->replay_log_batch(piece).ok());
  }
  const std::vector<pb::Record> records = replayed->take_output().records;
  ASSERT_EQ(records.size(), kCallCount);
  for (size_t index = 0; index < records.size(); ++index)
    EXPECT_EQ(records[index].SerializeAsString(), proxy.records.at(index).SerializeAsString());
}

// The caller of the admitted call is silent, and a short stream reaches its ports just after its end.
CallResult check_call_before_short_stream(bool has_refused_call) {
  Fabric fabric;
  Call admitted = make_call(1);
  admitted.callee.address = *parse_ip_address(kCarrier);
  Call next = admitted;
  next.id = "next";
  fabric.start_call(1, admitted);
  fabric.send_rtp(1.4, 5, get_callee_route(admitted), 100, admitted.id);
  fabric.end_call(6, admitted);
  if (has_refused_call) fabric.start_call(6.05, next);
  fabric.send_rtp(6.4, 6.5, get_caller_route(next), 200, next.id);
  fabric.run_until(3);
  fabric.get_node(kProxy).engine->set_admission(0, 100, "capture_thread", /*refuses_early=*/true);
  fabric.run_until(60);
  return fabric.check_call(admitted);
}

TEST(EarlyRefusal, ShortStreamOfARefusedCallDoesNotJoinThePreviousCallOnItsPorts) {
  // Without any other call, the stream is the admitted call's.
  ASSERT_GT(check_call_before_short_stream(/*has_refused_call=*/false).foreign_count, 0);
  const CallResult result = check_call_before_short_stream(/*has_refused_call=*/true);
  EXPECT_GT(result.captured_count, 0);
  EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0);
}

}  // namespace
}  // namespace callcap::testing

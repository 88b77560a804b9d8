#include <gtest/gtest.h>

#include <future>

#include "correlate/engine.h"
#include "unit/correlate/packet_builder.h"

namespace callcap::testing {
namespace {

constexpr Timestamp kStart = 1'800'000'000 * kSecond;

// Enough that several threads copy them. No binding decides their packets, so a checkpoint has those too.
void send_streams(Engine& engine, int second) {
  constexpr int kStreamCount = 5000;
  for (int index = 0; index < kStreamCount; ++index) {
    const Bytes frame =
        make_udp_frame(make_endpoint("198.18.9.9", 10000 + index), make_endpoint("198.18.0.2", 20000 + index),
                       make_rtp_packet(index + 1, second, 160 * second));
    const Observation observation{
        .time = kStart + second * kSecond + index, .frame = frame, .direction = Direction::kIngress};
    engine.add_observations({&observation, 1});
  }
  engine.advance_time(kStart + (second + 1) * kSecond);
  engine.take_output();
  engine.take_log_batch();
}

TEST(SnapshotTest, LaterInputDoesNotChangeALargeSnapshot) {
  Engine engine({.node = "relay", .interfaces = {{"eth0"}}}, std::make_shared<Topology>());
  for (int second = 0; second < 5; ++second) send_streams(engine, second);
  const SharedBytes expected = engine.save_checkpoint();
  std::future concurrent = std::async(std::launch::async, engine.take_snapshot());
  DeferredBytes delayed = engine.take_snapshot();
  for (int second = 5; second < 15; ++second) send_streams(engine, second);

  EXPECT_TRUE(std::ranges::equal(concurrent.get().concatenate_pieces().get_view(), expected.get_view()));
  EXPECT_TRUE(std::ranges::equal(delayed().concatenate_pieces().get_view(), expected.get_view()));
  EXPECT_EQ(
      Engine::restore_checkpoint(as_text(expected.get_view())).value()->get_statistics().active_stream_count,
      5000);
}

}  // namespace
}  // namespace callcap::testing

#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

// The sniffer "gateway" always reaches the index, whose nodes are not its stores.
class StalledStorageTest : public NodeFixture {
 protected:
  StalledStorageTest() {
    cluster.emplace(SimulationOptions{.synchronize_clocks = true});
    add_node("gateway", "sniffer");
    for (const char* name : {"index1", "index2", "index3"}) add_node(name, "index");
    for (const char* name : kStores) add_node(name, "store");
    cluster->run_for(40 * kSecond);
  }

  void set_stores_isolated(bool is_isolated) {
    for (const char* name : kStores) cluster->set_node_isolated(name, is_isolated);
  }

  // For the call of the preceding send_call.
  void send_media(Duration duration) {
    for (int sequence = 0; sequence * 200 * kMillisecond < duration; ++sequence) {
      rings["gateway"].packets.emplace(
          cluster->get_time() + 1300 * kMillisecond + sequence * 200 * kMillisecond,
          ScheduledPacket{make_udp_frame(make_endpoint("198.18.9.9", 10000),
                                         make_endpoint("198.18.0.1", 10000),
                                         make_rtp_packet(7, sequence, 1))});
    }
  }

  void expect_unsealed_for(Duration duration) {
    for (Duration elapsed = 0; elapsed < duration; elapsed += kSecond) {
      cluster->run_for(kSecond);
      ASSERT_EQ(find_calls("call").at(0).state(), pb::Manifest::NOT_YET_SEALED) << elapsed / kSecond << " s";
    }
  }

  static constexpr std::array kStores = {"store1", "store2", "store3"};
};

TEST_F(StalledStorageTest, CallWithMediaIsSealedOnlyAfterItsBye) {
  send_call("call", 4 * kMinute);
  send_media(4 * kMinute);
  cluster->run_for(20 * kSecond);
  set_stores_isolated(true);
  expect_unsealed_for(3 * kMinute);
  set_stores_isolated(false);
  expect_unsealed_for(40 * kSecond);
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_calls("call").at(0);
  EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
  EXPECT_EQ(manifest.packet_count(), 1205u);
  EXPECT_EQ(manifest.gaps_size(), 0);
}

TEST_F(StalledStorageTest, CallWithoutMediaIsSealedWithinAMinuteOfAByeInTheStall) {
  set_stores_isolated(true);
  send_call("call", 2 * kMinute);
  cluster->run_for(5 * kSecond);
  expect_unsealed_for(2 * kMinute);
  cluster->run_for(55 * kSecond);
  const pb::Manifest manifest = find_calls("call").at(0);
  EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
  EXPECT_EQ(manifest.end_reason(), "bye");
  EXPECT_GT(manifest.gaps_size(), 0);
  set_stores_isolated(false);
  cluster->run_for(kMinute);
  expect_complete_call("call");
}

TEST_F(StalledStorageTest, CallIsSealedWithinAMinuteIfItsSnifferFailsToo) {
  set_stores_isolated(true);
  send_call("call", kHour);
  cluster->run_for(5 * kSecond);
  expect_unsealed_for(2 * kMinute);
  get_node("gateway").lose_power();
  cluster->run_for(kMinute);
  EXPECT_EQ(find_calls("call").at(0).end_reason(), "capture_lost");
}

}  // namespace
}  // namespace callcap::testing

#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

class LostStateTest : public NodeFixture {
 protected:
  void reboot_without_files(const std::function<bool(const std::string&)>& is_lost) {
    SimulatedNode& node = get_node("gateway");
    node.lose_power();
    SimulatedDisk::Snapshot disk = node.get_disk().take_snapshot();
    std::erase_if(disk, [&](const auto& file) { return is_lost(file.first); });
    node.get_disk().restore_snapshot(disk);
    cluster->run_for(kSecond);
    rings["gateway"].released_until = cluster->get_time();
    node.start_process();
    cluster->run_for(5 * kMinute);
  }
};

TEST_F(LostStateTest, StandaloneNodeWithoutItsTimeFileExpiresNoCallAfterAClockStep) {
  start_cluster({.is_standalone = true});
  send_call("call");
  cluster->run_for(2 * kMinute);
  get_node("gateway").get_clocks().wall_offset += 32 * kDay;
  reboot_without_files([](const std::string& path) { return path == "cluster/time"; });
  expect_complete_call("call");
}

TEST_F(LostStateTest, StandaloneNodeReportsALostIndexButNoOutageBeforeItsFirstStart) {
  start_cluster({.is_standalone = true});
  const auto coverage = get_node("gateway").run_task(get_roles("gateway").get_index_client().get_coverage());
  EXPECT_THAT(coverage.value().at(0).outages, ::testing::IsEmpty());
  const auto get_status = [&] { return get_roles("gateway").get_status().DebugString(); };
  reboot_without_files([](const std::string& /*path*/) { return false; });
  EXPECT_THAT(get_status(), ::testing::Not(::testing::HasSubstr("index_rows_lost")));
  reboot_without_files([](const std::string& path) { return path.starts_with("index/"); });
  EXPECT_THAT(get_status(), ::testing::HasSubstr("index_rows_lost"));
}

TEST_F(LostStateTest, MirrorPublishesTheLastCallsOfADecommissionedSnifferThatKeepsRunning) {
  start_cluster();
  send_call("call");
  cluster->run_for(2500 * kMillisecond);
  ASSERT_TRUE(get_node("index1").run_task(cluster->get_membership().decommission_node("gateway")).ok());
  cluster->run_for(kMinute);
  EXPECT_EQ(find_calls("call").at(0).packet_count(), 5u);
}

}  // namespace
}  // namespace callcap::testing

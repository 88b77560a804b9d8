#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

using ::testing::IsEmpty;

class WrongClockTest : public NodeFixture {
 protected:
  std::set<std::string> list_chunk_files(const std::string& node) {
    std::set<std::string> paths;
    for (const auto& [path, size] : get_node(node).get_disk().get_file_sizes()) {
      if (path.ends_with(".chunk")) paths.insert(path);
    }
    return paths;
  }

  void reboot_isolated_during_call(const std::string& call_id, Duration clock_step) {
    cluster->set_node_isolated("gateway", true);
    reboot_node("gateway", clock_step);
    cluster->run_for(2 * kSecond);
    send_call(call_id);
    cluster->run_for(40 * kSecond);
    cluster->set_node_isolated("gateway", false);
    cluster->run_for(4 * kSecond);
  }
};

TEST_F(WrongClockTest, StandaloneNodeExpiresCallsOnlyByElapsedTime) {
  for (const bool is_reboot : {false, true}) {
    SCOPED_TRACE(is_reboot);
    cluster.reset();
    rings.clear();
    start_cluster({.is_standalone = true, .retention = 20 * kMinute});
    send_call("before");
    cluster->run_for(kMinute);
    const std::set<std::string> chunk_files = list_chunk_files("gateway");
    ASSERT_FALSE(chunk_files.empty());
    for (const Duration step : {32 * kDay, -32 * kDay}) {
      get_node("gateway").get_clocks().wall_offset += step;
      if (is_reboot) reboot_node("gateway");
      cluster->run_for(10 * kSecond);
      EXPECT_NEAR(get_node("gateway").get_context().clock.get_wall_offset(), 0, kSecond);
      send_call(std::to_string(step));
      cluster->run_for(5 * kMinute);
      expect_complete_call("before");
      expect_complete_call(std::to_string(step));
      EXPECT_THAT(list_chunk_files("gateway"), ::testing::IsSupersetOf(chunk_files));
    }
    cluster->run_for(20 * kMinute);
    EXPECT_THAT(find_calls("before"), IsEmpty());
    EXPECT_FALSE(list_chunk_files("gateway").contains(*chunk_files.begin()));
    expect_complete_call(std::to_string(32 * kDay));
  }
}

TEST_F(WrongClockTest, StandaloneNodeStepsOnlyAfterItsCallsHaveEnded) {
  for (const Duration step : {50 * kSecond, 5 * kHour, -kMinute}) {
    for (const bool is_restarted : {false, true}) {
      SCOPED_TRACE(fmt::format("step {}, restart {}", step, is_restarted));
      cluster.reset();
      rings.clear();
      start_cluster({.is_standalone = true});
      send_call("during", 2 * kMinute);
      cluster->run_for(10 * kSecond);
      if (is_restarted) get_node("gateway").kill_process();
      get_node("gateway").get_clocks().wall_offset += step;
      if (is_restarted) get_node("gateway").start_process();
      cluster->run_for(100 * kSecond);
      EXPECT_NE(find_calls("during").at(0).state(), pb::Manifest::SEALED);
      cluster->run_for(72 * kSecond);
      expect_complete_call("during");
      const pb::Manifest call = find_calls("during").at(0);
      EXPECT_NEAR(call.end() - call.start(), 2 * kMinute, kSecond);
      EXPECT_LT(get_node("gateway").get_context().clock.get_wall_offset(), kSecond);
    }
  }
}

TEST_F(WrongClockTest, StandaloneNodeDoesNotStepWhileTheMediaOfACallPauses) {
  start_cluster({.is_standalone = true});
  send_call("paused", 3 * kMinute);
  for (uint32_t sequence = 0; sequence < 300; ++sequence) {
    rings["gateway"].packets.emplace(
        cluster->get_time() + 2 * kSecond + sequence * 20 * kMillisecond,
        ScheduledPacket{make_udp_frame(make_endpoint("198.18.9.9", 10000), make_endpoint("198.18.0.1", 10000),
                                       make_rtp_packet(1, sequence, 1))});
  }
  cluster->run_for(10 * kSecond);
  get_node("gateway").get_clocks().wall_offset += 5 * kHour;
  cluster->run_for(160 * kSecond);
  EXPECT_GT(get_node("gateway").get_context().clock.get_wall_offset(), 4 * kHour);
  cluster->run_for(100 * kSecond);
  EXPECT_LT(get_node("gateway").get_context().clock.get_wall_offset(), kSecond);
}

// The parameter is true if the sniffer has no power while the step is reverted.
class RevertedStepTest : public NodeFixture, public ::testing::WithParamInterface<bool> {
 protected:
  void set_wall_offsets(Duration offset) {
    for (const auto& [name, node] : cluster->get_nodes()) node->get_clocks().wall_offset = offset;
    cluster->run_for(30 * kSecond);
  }

  void send_call_before_outage(const std::string& call_id) {
    send_call(call_id);
    cluster->run_for(15 * kSecond);
    get_node("gateway").lose_power();
    cluster->run_for(5 * kSecond);
    reboot_node("gateway");
    cluster->run_for(69 * kSecond);
  }
};

TEST_P(RevertedStepTest, EachUseOfATimeHasItsOwnCoverage) {
  constexpr Duration kStep = 10 * kMinute;
  start_cluster();
  set_wall_offsets(kStep);
  const Timestamp reused_time = cluster->get_time() + kStep;
  send_call_before_outage("first interrupted");
  send_call("first complete");
  cluster->run_for(90 * kSecond);
  send_call("last");
  cluster->run_for(15 * kSecond);

  if (GetParam()) get_node("gateway").lose_power();
  set_wall_offsets(0);
  if (GetParam()) get_node("gateway").start_process();
  cluster->run_for(30 * kSecond);
  for (const auto& [name, node] : cluster->get_nodes())
    EXPECT_EQ(node->get_context().clock.get_timeline(), 1u) << name;
  expect_complete_call("first complete");
  EXPECT_EQ(find_calls("last").at(0).state(), pb::Manifest::SEALED);

  cluster->run_for(reused_time - cluster->get_time());
  send_call("second complete");
  cluster->run_for(90 * kSecond);
  send_call_before_outage("second interrupted");
  for (const std::string use : {"first", "second"}) {
    expect_complete_call(use + " complete");
    EXPECT_GT(find_calls(use + " interrupted").at(0).gaps_size(), 0) << use;
  }
}

// The parameter is true if the third replica is down while the step is reverted.
TEST_P(RevertedStepTest, LossOfTwoIndexDisksIsStillReported) {
  start_cluster();
  set_wall_offsets(kDay);
  cluster->run_for(kMinute);
  if (GetParam()) get_node("index3").lose_power();
  set_wall_offsets(0);
  cluster->run_for(kMinute);
  if (!GetParam()) get_node("index3").lose_power();
  send_call("call");
  cluster->run_for(2 * kMinute);
  for (const char* name : {"index1", "index2"}) {
    get_node(name).lose_power();
    get_node(name).get_disk().restore_snapshot({});
  }
  for (const char* name : {"index1", "index2", "index3"}) get_node(name).start_process();
  cluster->run_for(kMinute);
  EXPECT_THAT(get_roles("index3").get_status().DebugString(), ::testing::HasSubstr("index_rows_lost"));
}

INSTANTIATE_TEST_SUITE_P(Faults, RevertedStepTest, ::testing::Bool());

TEST_F(WrongClockTest, IsolatedBootWithACorrectClockLosesNothing) {
  start_cluster();
  reboot_isolated_during_call("isolated", 0);
  cluster->run_for(kMinute);
  expect_complete_call("isolated");
}

TEST_F(WrongClockTest, IsolatedBootWithAWrongClockIsAnOutageThatEndsInSeconds) {
  start_cluster();
  for (const Duration step : {kSecond, -5 * kSecond, 30 * kSecond, 32 * kDay}) {
    SCOPED_TRACE(step);
    const Timestamp boot_time = cluster->get_time();
    reboot_isolated_during_call("isolated", step);
    const Timestamp recovery_time = cluster->get_time();
    send_call(std::to_string(step));
    cluster->run_for(kMinute);
    expect_complete_call(std::to_string(step));
    EXPECT_THAT(find_calls("isolated"), IsEmpty());
    const NodeCoverage coverage =
        get_node("index3").run_task(get_roles("index3").get_index_client().get_coverage())->at(0);
    EXPECT_LE(coverage.outages.at(0).range().start(), boot_time);
    EXPECT_NEAR(coverage.outages.at(0).range().end() - recovery_time, -2 * kSecond, 2 * kSecond);
  }
}

TEST_F(WrongClockTest, CorruptRestorePointPublishesNothingWithARefutedTime) {
  start_cluster();
  cluster->set_node_isolated("gateway", true);
  reboot_node("gateway", -3 * kHour);
  send_call("isolated");
  cluster->run_for(5 * kSecond);
  get_node("gateway").kill_process();
  get_node("gateway").get_disk().flip_bit("cluster/capture-log-restore-point", 100);
  cluster->set_node_isolated("gateway", false);
  get_node("gateway").start_process();
  cluster->run_for(5 * kSecond);
  send_call("later");
  cluster->run_for(kMinute);
  EXPECT_THAT(find_calls("isolated"), IsEmpty());
  expect_complete_call("later");
}

}  // namespace
}  // namespace callcap::testing

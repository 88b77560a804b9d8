#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sniffer/local_log.h"
#include "sniffer/mirror_placement.h"
#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

// The relay has moved its mirror from the first of 20 candidates, which keeps its copy, to the last.
class MirrorTailTest : public SnifferClusterTest {
 protected:
  MirrorTailTest() {
    while (store_names.size() < 20) store_names.push_back(fmt::format("store{}", store_names.size() + 1));
    start_cluster();
    schedule_calls(35 * kSecond);
    cluster.run_for(2 * kSecond);
    incarnation = list_logs(get_relay().get_disk(), kLocalLogDirectory)->begin()->first;
    first_disk = get_relay().get_disk().take_snapshot();
    candidates = rank_mirror_candidates(*cluster.get_membership().get_view(), "relay", "");
    for (const std::string& node : candidates) cluster.set_link_blocked("relay", node, true);
    for (const std::string& node : candidates)
      start_task(get_relay().get_context().loop, get_relay().get_context().peers.send_probe(node));
    cluster.run_for(5 * kSecond);
    cluster.set_link_blocked("relay", candidates.back(), false);
    cluster.run_for(10 * kSecond);
    for (const std::string& node : std::span(candidates).subspan(1))
      cluster.set_link_blocked("relay", node, false);
  }

  void reconnect_first_mirror() { cluster.set_link_blocked("relay", candidates.front(), false); }

  void restart_relay_on_empty_disk(bool has_new_rings) {
    get_relay().kill_process();
    reconnect_first_mirror();
    get_relay().get_disk().restore_snapshot({});
    if (has_new_rings) reset_rings("relay");
    get_relay().start_process();
    finish_traffic();
  }

  bool has_resumed_log() {
    return list_logs(get_relay().get_disk(), kLocalLogDirectory)->contains(incarnation);
  }

  uint64_t incarnation = 0;
  SimulatedDisk::Snapshot first_disk;  // Of the relay, when its copy on the first candidate ended.
  std::vector<std::string> candidates;
};

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorTailTest, ::testing::Range(1, 3));

TEST_P(MirrorTailTest, RingsConfirmTheCopyOnTheLastCandidate) {
  cluster.get_node(candidates[1]).lose_power();
  restart_relay_on_empty_disk(/*has_new_rings=*/false);
  expect_complete_capture();
}

TEST_P(MirrorTailTest, RestartWaitsForAMirrorThatMissesTheFirstQuery) {
  // Only the first candidate has another copy, which is stale.
  if (GetParam() % 2 == 0) cluster.get_node(candidates.front()).lose_power();
  get_relay().kill_process();
  reconnect_first_mirror();
  cluster.run_for(100 * kMillisecond);
  cluster.get_node(candidates.back()).set_paused(true);
  get_relay().get_disk().restore_snapshot({});
  get_relay().start_process();
  cluster.run_for(3 * kSecond);
  cluster.get_node(candidates.back()).set_paused(false);
  finish_traffic();
  expect_complete_capture();
}

TEST_P(MirrorTailTest, RestartRepeatsAReadOfTheCopyThatTimesOut) {
  SimulatedDisk& mirror_disk = cluster.get_node(candidates.back()).get_disk();
  get_relay().kill_process();
  reconnect_first_mirror();
  cluster.run_for(kSecond);
  get_relay().get_disk().restore_snapshot({});
  if (GetParam() % 2 == 0) reset_rings("relay");
  mirror_disk.set_latency(2500 * kMillisecond);
  get_relay().start_process();
  cluster.run_for(kSecond);
  mirror_disk.set_latency(kMillisecond);
  finish_traffic();
  audit_capture("relay");
  EXPECT_TRUE(has_resumed_log());
}

TEST_P(MirrorTailTest, AnswersOfAllCandidatesConfirmTheCopyOnTheLastOne) {
  restart_relay_on_empty_disk(/*has_new_rings=*/true);
  audit_capture("relay");
  EXPECT_TRUE(has_resumed_log());
}

TEST_P(MirrorTailTest, StaleCopyIsNotResumedWhileTheMirrorIsDown) {
  cluster.get_node(candidates.back()).lose_power();
  restart_relay_on_empty_disk(/*has_new_rings=*/GetParam() % 2 == 0);
  audit_capture("relay");
  EXPECT_FALSE(has_resumed_log());
}

TEST_P(MirrorTailTest, OldDiskThatAStaleCopyMatchesLosesNoPacketSilently) {
  // Only the state that is lost has the binding of this call, and has published its receipt.
  schedule_call(100, cluster.get_time() + kSecond, 70 * kSecond);
  const std::span earlier_candidates = std::span(candidates).first(candidates.size() - 1);
  for (const std::string& node : earlier_candidates) cluster.set_link_blocked("relay", node, true);
  cluster.run_for(35 * kSecond);
  cluster.get_node(candidates.back()).lose_power();
  get_relay().lose_power();
  for (const std::string& node : earlier_candidates) cluster.set_link_blocked("relay", node, false);
  get_relay().get_disk().restore_snapshot(first_disk);
  cluster.run_for(kSecond);
  reset_rings("relay");
  get_relay().start_process();
  finish_traffic();
  // No answer shows that the state is stale, so only the proxy's updates can.
  EXPECT_TRUE(has_resumed_log());
  EXPECT_THAT(audit_capture("relay").uncovered_times, ::testing::Contains(::testing::Gt(80 * kSecond)));
}

TEST_P(MirrorTailTest, StaleCopyIsNotResumedAfterTheMirrorLostItsDisk) {
  const bool has_new_rings = GetParam() % 2 == 0;
  // The first mirror then learns that the log has continued.
  if (has_new_rings) reconnect_first_mirror();
  cluster.run_for(5 * kSecond);
  SimulatedNode& mirror = cluster.get_node(candidates.back());
  mirror.kill_process();
  mirror.get_disk().restore_snapshot({});
  mirror.start_process();
  restart_relay_on_empty_disk(has_new_rings);
  audit_capture("relay");
  EXPECT_FALSE(has_resumed_log());
}

}  // namespace
}  // namespace callcap::testing

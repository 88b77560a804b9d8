#include <fmt/format.h>

#include "cluster/maintenance.h"
#include "index/deletion_witness.h"
#include "index/shard_layout.h"
#include "index/witness_choice.h"
#include "unit/index/fleet_fixture.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class FixedWitnessTest : public FleetFixture {
 protected:
  static constexpr int kIdleNodeCount = 40;

  // Afterwards `names` reach only each other.
  void set_partition(const std::set<std::string>& names, bool is_blocked) {
    for (const std::string& name : names) {
      for (const auto& [other, node] : cluster->get_nodes()) {
        if (names.contains(other)) continue;
        cluster->set_link_blocked(name, other, is_blocked);
        cluster->set_link_blocked(other, name, is_blocked);
      }
    }
  }

  void expect_unavailable(const std::string& call_id) {
    for (int round = 0; round < 6; ++round) {
      EXPECT_TRUE(absl::IsUnavailable(find_calls(call_id).status())) << round;
      cluster->run_for(5 * kSecond);
    }
  }
};

TEST_F(FixedWitnessTest, RebootedReplicaCountsAndItsDeadPeerIsReplacedWhileOtherNodesAreDown) {
  start_fleet(kIdleNodeCount, 6);
  publish_calls("call", 50);
  cluster->run_for(kMinute);
  const std::vector<std::string> witnesses = list_idle_witnesses("index2");
  for (int index = 0; index < kIdleNodeCount; index += 4) {
    const std::string name = "node" + std::to_string(index);
    if (std::ranges::count(witnesses, name) == 0) get_node(name).lose_power();
  }
  for (const std::string& name : {std::string("index1"), std::string("relay"), witnesses.at(0)})
    get_node(name).lose_power();
  reboot_node("index2");
  cluster->run_for(8 * kSecond);
  expect_complete_calls("call", 50);
  EXPECT_EQ(search_call_ids({}).size(), 50u);

  // A reboot does not start the timeout again.
  cluster->run_for(8 * kMinute);
  reboot_node("index3");
  cluster->run_for(3 * kMinute);
  get_node("index2").lose_power();
  expect_complete_calls("call", 50);
}

TEST_F(FixedWitnessTest, WitnessesThatFailInTurnAreReplaced) {
  start_fleet(kIdleNodeCount);
  publish_calls("call", 5);
  cluster->run_for(kMinute);
  get_node("index1").lose_power();
  for (int round = 0; round < 6; ++round) {
    const std::vector<std::string> witnesses = list_idle_witnesses("index2");
    get_node(witnesses.at(0)).lose_power();
    get_node(witnesses.at(1)).get_disk().set_latency(kHour);
    ASSERT_EQ(run_task(get_client().put_entry({"key", 1, "value"})), absl::OkStatus()) << round;
    cluster->run_for(40 * kSecond);
  }
  reboot_node("index2");
  wait_until_ready("index2");
  expect_complete_calls("call", 5);
}

TEST_F(FixedWitnessTest, WitnessesThatFailTogetherAreReplacedWhileAllPeersAnswer) {
  start_fleet(kIdleNodeCount);
  for (const std::string& name : list_idle_witnesses("index2")) get_node(name).lose_power();
  cluster->run_for(30 * kSecond);
  get_node("index1").lose_power();
  EXPECT_EQ(run_task(get_client().put_entry({"key", 1, "value"})), absl::OkStatus());
}

TEST_F(FixedWitnessTest, NodeInMaintenanceIsReplacedAsAWitnessButNotAsAReplica) {
  start_fleet(kIdleNodeCount, 4);
  std::vector<std::string> names = list_idle_witnesses("index2");
  names.emplace_back("index1");
  pb::MaintenanceWindow window;
  window.mutable_range()->set_start(cluster->get_time());
  window.mutable_range()->set_end(cluster->get_time() + kHour);
  Membership& membership = cluster->get_membership();
  for (const std::string& name : names) {
    const pb::MaintenanceSchedule schedule = replace_maintenance_window(
        membership.get_view()->get_state().maintenance(), name, window, cluster->get_time());
    ASSERT_TRUE(run_task(membership.update_maintenance(schedule)).ok());
  }
  cluster->run_for(6 * kSecond);
  for (const std::string& name : names) get_node(name).lose_power();
  for (int index = 0; index < 10; ++index)
    EXPECT_EQ(run_task(get_client().put_entry({std::to_string(index), 1, "value"})), absl::OkStatus());
  cluster->run_for(11 * kMinute);
  EXPECT_EQ(std::popcount(ShardLayoutCache(membership).get_layout()->get_shards("index1")), 48);
  EXPECT_THAT(get_status("index2").alerts(), IsEmpty());
}

TEST_F(FixedWitnessTest, WriteWithoutAThirdReplicaAndWithoutWitnessesNamesThem) {
  start_fleet(kIdleNodeCount);
  const std::vector<std::string> witnesses = list_idle_witnesses("index2");
  for (const std::string& name : witnesses) get_node(name).lose_power();
  get_node("index1").lose_power();
  cluster->run_for(30 * kSecond);
  const Status status = run_task(get_client().put_entry({"key", 1, "value"}));
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_THAT(get_message(status), HasSubstr(witnesses.at(0)));
}

TEST_F(FixedWitnessTest, OldDiskIsRefusedByTheWitnessesThatItNamesAfterTheyWereReplaced) {
  start_fleet(kIdleNodeCount);
  publish_calls("call", 1);
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call0");
  const std::vector<std::string> old_witnesses = list_idle_witnesses("index2");
  // No node but the witnesses and index1 sees a later mark than that of the snapshot.
  for (const std::string& name : list_observers_and_index_nodes(*cluster->get_membership().get_view())) {
    if (name != "index1" && name != "index2" && name != "client" && !std::ranges::count(old_witnesses, name))
      get_node(name).lose_power();
  }
  for (const char* name : {"proxy", "relay"}) get_node(name).lose_power();
  cluster->run_for(30 * kSecond);
  const SimulatedDisk::Snapshot client_disk = get_node("client").get_disk().take_snapshot();
  const SimulatedDisk::Snapshot old_disk = get_node("index2").get_disk().take_snapshot();
  std::set<std::string> stopped_nodes;
  for (const std::string& name : list_idle_witnesses("index2")) {
    get_node(name).lose_power();
    stopped_nodes.insert(name);
    cluster->run_for(30 * kSecond);
  }
  const std::vector<std::string> new_witnesses = list_idle_witnesses("index2");
  ASSERT_TRUE(is_log_error(run_task(get_client().delete_call(manifest))));

  get_node("index1").lose_power();
  for (const std::string& name : new_witnesses) get_node(name).lose_power();
  restart_with_disk("client", client_disk);
  restart_with_disk("index2", old_disk);
  stopped_nodes.insert("index3");
  for (const std::string& name : stopped_nodes) get_node(name).start_process();
  expect_unavailable("call0");
  EXPECT_FALSE(get_status("index2").is_ready());
  get_node("index1").start_process();
  wait_until_ready("index2");
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
}

TEST_F(FixedWitnessTest, WitnessWithAnEmptyDiskVouchesForNoOldDisk) {
  start_cluster();
  publish_calls("call", 1);
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call0");
  const std::set<std::string> isolated_nodes = {"index3", "proxy", "client"};
  set_partition(isolated_nodes, true);
  const SimulatedDisk::Snapshot old_disk = get_node("index2").get_disk().take_snapshot();
  SimulatedNode& writer = get_node("index1");
  ASSERT_TRUE(is_log_error(writer.run_task(make_index_client(writer.get_context())->delete_call(manifest))));
  writer.lose_power();
  restart_with_disk("relay", {});
  restart_with_disk("index2", old_disk);
  set_partition(isolated_nodes, false);
  expect_unavailable("call0");
}

TEST_F(FixedWitnessTest, PublisherThatIsNoWitnessOrObserverRefutesAnOldDisk) {
  start_fleet(200);
  ASSERT_THAT(list_observers_and_index_nodes(*cluster->get_membership().get_view()), Not(Contains("proxy")));
  ASSERT_EQ(list_idle_witnesses("index2").size(), 6u);
  const std::set<std::string> isolated_nodes = {"index1", "index2", "proxy"};
  set_partition(isolated_nodes, true);
  const SimulatedDisk::Snapshot old_disk = get_node("index2").get_disk().take_snapshot();
  const uint64_t sequence = get_publisher("proxy").publish_record(make_leg("call").make_state("proxy"));
  cluster->run_for(20 * kSecond);
  ASSERT_GE(get_publisher("proxy").get_acknowledged_sequence(), sequence);
  get_node("index1").lose_power();
  restart_with_disk("index2", old_disk);
  set_partition(isolated_nodes, false);
  cluster->run_for(20 * kSecond);
  EXPECT_FALSE(get_status("index2").is_ready());
}

TEST_F(FixedWitnessTest, WritesContinueWithoutTheLargerOfTwoSites) {
  start_cluster(0);
  add_index_node("index1");
  add_index_node("index2");
  add_index_node("index3", "", "east");
  for (int index = 0; index < 20; ++index) add_idle_node("node" + std::to_string(index), "", "east");
  get_node("relay").lose_power();
  get_node("proxy").lose_power();
  cluster->run_for(kMinute);
  set_partition({"index1", "index2", "client"}, true);
  EXPECT_EQ(run_task(get_client().put_entry({"key", 1, "value"})), absl::OkStatus());
}

TEST_F(FixedWitnessTest, RequestsForMarksAndDeletionsDoNotGrowWithTheFleet) {
  const auto count_requests = [this](int node_count) {
    start_fleet(node_count - 6);
    for (int index = 0; index < node_count - 6; index += 50)
      get_node("node" + std::to_string(index)).lose_power();
    publish_calls("call", 20);
    cluster->run_for(kMinute);
    cluster->get_links().request_counts.clear();
    for (const char* name : {"index1", "index2", "index3"}) reboot_node(name);
    cluster->run_for(20 * kSecond);
    get_node("index1").lose_power();
    reboot_node("index2");
    cluster->run_for(20 * kSecond);
    for (int index = 0; index < 20; ++index)
      EXPECT_EQ(run_task(get_client().delete_call(find_call("call" + std::to_string(index)))),
                absl::OkStatus());
    cluster->run_for(2 * kMinute);
    return cluster->get_links().request_counts;
  };
  auto small_counts = count_requests(100);
  auto large_counts = count_requests(1000);
  for (const char* method : {"index.get_write_marks", "index.store_write_marks", "index.read_deletion_log",
                             "index.append_deletion_log"}) {
    RecordProperty(method, fmt::format("{} and {}", small_counts[method], large_counts[method]));
    EXPECT_GT(small_counts[method], 0u) << method;
    EXPECT_LE(large_counts[method], 1.5 * small_counts[method]) << method;
  }
}

class WitnessFaultTest : public FixedWitnessTest, public testing::WithParamInterface<uint64_t> {
 protected:
  // Keeps a tenth of the idle nodes down, paused or cut off, and gives some an old or empty disk.
  void rotate_idle_faults() {
    const std::string name = "node" + std::to_string(cluster->generate_uniform(0, kIdleNodeCount - 1));
    if (std::ranges::count(failed_nodes, name) != 0) return;
    old_disks.emplace(name, get_node(name).get_disk().take_snapshot());
    const int64_t fault = cluster->generate_uniform(0, 4);
    if (fault <= 2) get_node(name).lose_power();
    if (fault == 1) get_node(name).get_disk().restore_snapshot({});
    if (fault == 2) get_node(name).get_disk().restore_snapshot(old_disks[name]);
    get_node(name).set_paused(fault == 3);
    cluster->set_node_isolated(name, fault == 4);
    failed_nodes.push_back(name);
    if (failed_nodes.size() <= kIdleNodeCount / 10) return;
    heal_node(failed_nodes.front());
    failed_nodes.pop_front();
  }

  void heal_node(const std::string& name) {
    get_node(name).set_paused(false);
    cluster->set_node_isolated(name, false);
    if (!get_node(name).is_running()) get_node(name).start_process();
  }

  void run_with_idle_faults(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      rotate_idle_faults();
      cluster->run_for(15 * kSecond);
    }
  }

  std::deque<std::string> failed_nodes;
  std::map<std::string, SimulatedDisk::Snapshot> old_disks;
};

// One replica misses a write. Of the two that have it, one dies and the other reboots.
TEST_P(WitnessFaultTest, RebootedReplicaCountsExactlyIfItsDiskIsTheLatest) {
  enum DiskKind { kLatest, kOld, kEmpty };
  start_fleet(kIdleNodeCount, 3, {.seed = GetParam()});
  std::vector<std::string> replicas = {"index1", "index2", "index3"};
  for (uint64_t version = 1; version <= 8 && !HasFailure(); ++version) {
    std::swap(replicas[0], replicas[cluster->generate_uniform(0, 2)]);
    std::swap(replicas[1], replicas[cluster->generate_uniform(1, 2)]);
    const auto [lagging, dead, rebooted] = std::tie(replicas[0], replicas[1], replicas[2]);
    const int64_t fault = cluster->generate_uniform(0, 2);
    const int64_t disk_kind = cluster->generate_uniform(kLatest, kEmpty);
    SCOPED_TRACE(testing::Message() << "version " << version << ", fault " << fault << ", disk "
                                    << disk_kind);
    if (fault == 0) get_node(lagging).lose_power();
    get_node(lagging).set_paused(fault == 1);
    cluster->set_node_isolated(lagging, fault != 0);
    const SimulatedDisk::Snapshot old_disk = get_node(rebooted).get_disk().take_snapshot();
    run_with_idle_faults(cluster->generate_uniform(0, 4));
    ASSERT_EQ(run_task(get_client().put_entry({"key", version, "value"})), absl::OkStatus());

    get_node(dead).lose_power();
    get_node(rebooted).lose_power();
    if (disk_kind == kOld) get_node(rebooted).get_disk().restore_snapshot(old_disk);
    if (disk_kind == kEmpty) get_node(rebooted).get_disk().restore_snapshot({});
    if (cluster->generate_uniform(0, 1) == 1) {
      for (const char* name : {"proxy", "relay", "client"}) reboot_node(name);
    }
    for (const std::string& name : {rebooted, lagging}) heal_node(name);
    cluster->run_for(15 * kSecond);
    const StatusOr<CatalogEntry> entry = run_task(get_client().get_entry("key"));
    ASSERT_EQ(entry.status().code(),
              disk_kind == kLatest ? absl::StatusCode::kOk : absl::StatusCode::kUnavailable)
        << entry.status();
    if (entry.ok()) EXPECT_EQ(entry->version, version);
    heal_node(dead);
    for (const std::string& name : replicas) wait_until_ready(name);
    EXPECT_EQ(run_task(get_client().get_entry("key")).value().version, version);
    run_with_idle_faults(2);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, WitnessFaultTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace callcap

#include "index/row_losses.h"
#include "index/rpc_methods.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;

class LostShardTest : public IndexFixture {
 protected:
  static constexpr int kCallCount = 20;

  void store_calls(const std::string& prefix) {
    publish_calls(prefix, kCallCount);
    cluster->run_for(2 * kMinute);
  }

  // Adds the spare index nodes index4 to index6.
  void decommission_nodes(const std::vector<std::string>& names, bool is_down,
                          Duration run_duration = 3 * kMinute) {
    for (const std::string& name : names)
      ASSERT_TRUE(run_task(cluster->get_membership().decommission_node(name, is_down)).ok());
    for (const char* name : {"index4", "index5", "index6"}) add_index_node(name);
    cluster->run_for(run_duration);
  }

  void expect_reported_loss(const std::string& node) {
    EXPECT_THAT(get_status(node).alerts(), ElementsAre(Property(&pb::Alert::kind, "index_rows_lost")));
    for (int index = 0; index < kCallCount; ++index)
      EXPECT_TRUE(absl::IsUnavailable(find_calls("lost" + std::to_string(index)).status())) << index;
    store_calls("new");
    expect_complete_calls("new", kCallCount);
  }

  const std::vector<std::string> replicas = {"index1", "index2", "index3"};
};

TEST_F(LostShardTest, ShardIsRecreatedAfterItsThreeDeadReplicasAreDecommissioned) {
  start_cluster();
  store_calls("lost");
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/true);
  expect_reported_loss("index4");
}

TEST_F(LostShardTest, EmptyReplicaCountsAfterBothDeadPeersAreDecommissioned) {
  start_cluster();
  store_calls("lost");
  for (const char* name : {"index1", "index2"}) get_node(name).lose_power();
  restart_with_disk("index3", {});
  decommission_nodes({"index1", "index2"}, /*is_down=*/true);
  expect_reported_loss("index3");
}

TEST_F(LostShardTest, ShardWaitsForReplicasThatStopAfterTheyAreDecommissioned) {
  start_cluster();
  store_calls("call");
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/false);
  for (const std::string& name : replicas) get_node(name).start_process();
  cluster->run_for(2 * kMinute);
  for (const std::string& name : replicas) get_node(name).lose_power();
  expect_complete_calls("call", kCallCount);
  EXPECT_THAT(get_status("index4").alerts(), IsEmpty());
}

TEST_F(LostShardTest, RecreatedShardGetsTheRowsOfAFormerReplicaThatReturns) {
  start_cluster();
  store_calls("call");
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call0"))).ok());
  cluster->run_for(kSecond);
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/true);
  for (const char* name : {"index1", "index3"}) get_node(name).start_process();
  cluster->run_for(kMinute);
  for (const char* name : {"index1", "index3"}) get_node(name).lose_power();
  for (int index = 1; index < kCallCount; ++index)
    ASSERT_EQ(find_call("call" + std::to_string(index)).packet_count(), kCallPacketCount);
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
}

TEST_F(LostShardTest, FormerReplicaThatReturnsAfterTheRetentionRestoresKeptCalls) {
  start_cluster(3, {.retention = 5 * kMinute});
  store_calls("call");
  for (int index = 0; index < kCallCount; ++index) {
    const pb::Manifest call = find_call("call" + std::to_string(index));
    ASSERT_TRUE(
        run_task(get_client().keep_call(call, {call.fragments().begin(), call.fragments().end()})).ok());
  }
  cluster->run_for(20 * kSecond);
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/true);
  cluster->run_for(5 * kMinute);
  get_node("index1").start_process();
  cluster->run_for(kMinute);
  for (int index = 0; index < kCallCount; ++index)
    ASSERT_EQ(find_call("call" + std::to_string(index)).packet_count(), kCallPacketCount);
}

TEST_F(LostShardTest, RecoveryFromAFormerReplicaIsReportedUntilItsUnsealedRowsAreCopied) {
  start_cluster();
  publish_calls("call", kCallCount);
  cluster->run_for(15 * kSecond);
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/true, kMinute);
  const auto count_pending_shards = [&] {
    double shard_count = 0;
    for (const char* name : {"index4", "index5", "index6"})
      shard_count += get_metric(name, "index_catching_up_shards");
    return shard_count;
  };
  ASSERT_EQ(count_pending_shards(), 0);
  get_node("index1").start_process();
  ASSERT_TRUE(
      cluster->run_until([&] { return get_metric("index4", "index_catching_up_shards") > 0; }, 10 * kSecond));
  EXPECT_THAT(get_status("index4").alerts(), Contains(Property(&pb::Alert::kind, "awaiting_repair")));
  ASSERT_TRUE(cluster->run_until([&] { return count_pending_shards() == 0; }, 20 * kSecond));
  get_node("index1").lose_power();
  cluster->run_for(kMinute);
  for (int index = 0; index < kCallCount; ++index)
    ASSERT_EQ(find_call("call" + std::to_string(index)).packet_count(), kCallPacketCount);
  // The index was down at the calls' deadline, and any replica can have sealed them.
  for (const char* name : {"index4", "index5", "index6"}) {
    std::set<std::string> expected_kinds = {"index_rows_lost"};
    if (get_metric(name, "index_late_seals_total") > 0) expected_kinds.insert("late_seals");
    std::set<std::string> kinds;
    for (const pb::NodeStatus status = get_status(name); const pb::Alert& alert : status.alerts())
      kinds.insert(alert.kind());
    EXPECT_EQ(kinds, expected_kinds) << name;
  }
}

TEST_F(LostShardTest, FormerReplicaRemovesItsRowsOnceAllReplicasHaveCopiedThem) {
  start_cluster();
  store_calls("call");
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/true);
  get_node("index6").kill_process();
  get_node("index1").start_process();
  cluster->run_for(kMinute);
  EXPECT_THAT(list_keys("index1", make_table_prefix(Table::kLegs)), testing::Not(IsEmpty()));
  get_node("index6").start_process();
  cluster->run_for(kMinute);
  for (const Table table : {Table::kLegs, Table::kSearch})
    EXPECT_EQ(list_keys("index1", make_table_prefix(table)).size(), 0u);
  for (int index = 0; index < kCallCount; ++index)
    ASSERT_EQ(find_call("call" + std::to_string(index)).packet_count(), kCallPacketCount);
}

TEST_F(LostShardTest, DeletedCallIsNotFoundIfItsTombstoneIsNotInTheFirstRowOfItsCallId) {
  start_cluster();
  cluster->run_for(kMinute);
  for (const std::string& name : replicas) get_node(name).lose_power();
  decommission_nodes(replicas, /*is_down=*/true);
  TestLeg deleted_leg = make_leg("call");
  TestLeg other_leg = deleted_leg;
  other_leg.from_tag = "other";
  if (make_leg_key(deleted_leg.get_id()) < make_leg_key(other_leg.get_id()))
    std::swap(deleted_leg, other_leg);
  publish_call(deleted_leg);
  // The other call has expired, but its row has not.
  other_leg.start -= cluster->get_options().retention;
  get_publisher("proxy").publish_record(
      other_leg.make_state("proxy", other_leg.start + kSecond, cluster->get_time()));
  cluster->run_for(kMinute);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call"))).ok());
  const StatusOr<std::vector<pb::Manifest>> calls = find_calls("call");
  ASSERT_EQ(calls.status(), absl::OkStatus());
  EXPECT_THAT(*calls, IsEmpty());
}

TEST_F(LostShardTest, StandaloneNodeReportsAnOutdatedIndexDirectory) {
  start_cluster(1, {.is_standalone = true});
  store_calls("early");
  SimulatedDisk::Snapshot disk = get_node("index1").get_disk().take_snapshot();
  store_calls("lost");
  const std::string marks_path = "cluster/write-marks";
  disk[marks_path] = get_node("index1").get_disk().take_snapshot().at(marks_path);
  restart_with_disk("index1", disk);
  cluster->run_for(kMinute);
  expect_reported_loss("index1");
  expect_complete_calls("early", kCallCount);
}

// The parameter is true if the other nodes are down while the index nodes start.
class ReplacedDiskTest : public LostShardTest, public testing::WithParamInterface<bool> {
 protected:
  ReplacedDiskTest() {
    start_cluster();
    store_calls("early");
    for (const std::string& name : replicas) old_disks[name] = get_node(name).get_disk().take_snapshot();
    store_calls("lost");
  }

  void restart_replicas(std::map<std::string, SimulatedDisk::Snapshot> disks) {
    const std::vector<std::string> witnesses =
        GetParam() ? std::vector<std::string>{"proxy", "relay", "client"} : std::vector<std::string>();
    for (const std::string& name : witnesses) get_node(name).lose_power();
    for (const std::string& name : replicas) get_node(name).lose_power();
    cluster->run_for(10 * kSecond);
    for (const std::string& name : replicas) restart_with_disk(name, disks[name]);
    cluster->run_for(20 * kSecond);
    for (const std::string& name : witnesses) get_node(name).start_process();
    cluster->run_for(20 * kSecond);
  }

  SimulatedDisk::Snapshot get_disk(const std::string& name) {
    return get_node(name).get_disk().take_snapshot();
  }

  std::map<std::string, SimulatedDisk::Snapshot> old_disks;
};

INSTANTIATE_TEST_SUITE_P(StartOrders, ReplacedDiskTest, testing::Bool());

TEST_P(ReplacedDiskTest, ThreeEmptyDisksAreALoss) {
  restart_replicas({});
  expect_reported_loss("index1");
}

TEST_P(ReplacedDiskTest, ThreeOldDisksAreALoss) {
  restart_replicas(old_disks);
  expect_reported_loss("index1");
  expect_complete_calls("early", kCallCount);
}

TEST_P(ReplacedDiskTest, TwoOldDisksAndAnEmptyOneAreALoss) {
  old_disks.erase("index2");
  restart_replicas(old_disks);
  expect_reported_loss("index1");
  expect_complete_calls("early", kCallCount);
}

TEST_P(ReplacedDiskTest, OldAndEmptyDiskAreALossOfWhatTheThirdReplicaMissed) {
  // The third disk is the latest one of a replica that was down for the later calls.
  get_node("index3").lose_power();
  cluster->run_for(kMinute);
  publish_calls("missed", 1);
  cluster->run_for(kMinute);
  restart_replicas({{"index2", old_disks["index2"]}, {"index3", get_disk("index3")}});
  EXPECT_TRUE(absl::IsUnavailable(find_calls("missed0").status()));
  expect_complete_calls("lost", kCallCount);
}

TEST_P(ReplacedDiskTest, OneOldDiskIsNoLoss) {
  for (const std::string& name : replicas) get_node(name).lose_power();
  restart_replicas(
      {{"index1", get_disk("index1")}, {"index2", old_disks["index2"]}, {"index3", get_disk("index3")}});
  for (const std::string& name : replicas) EXPECT_THAT(get_status(name).alerts(), IsEmpty());
  expect_complete_calls("lost", kCallCount);
}

TEST_F(LostShardTest, OldDisksOfAllReplicasUndoNoDeletion) {
  start_cluster();
  store_calls("call");
  std::map<std::string, SimulatedDisk::Snapshot> disks;
  for (const std::string& name : replicas) disks[name] = get_node(name).get_disk().take_snapshot();
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call0"))).ok());
  for (const std::string& name : replicas) restart_with_disk(name, disks[name]);
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(find_calls("call0").value(), IsEmpty());
}

TEST_F(LostShardTest, OldDisksAreReportedAfterASecondRestartWithoutWitnesses) {
  start_cluster();
  std::map<std::string, SimulatedDisk::Snapshot> disks;
  // The replicas need two observers. These know no later marks, so "proxy" is the only witness.
  for (const char* name : {"index1", "index2", "index3", "client", "relay"})
    disks[name] = get_node(name).get_disk().take_snapshot();
  store_calls("lost");
  for (const auto& [name, node] : cluster->get_nodes()) node->lose_power();
  cluster->run_for(10 * kSecond);
  for (const auto& [name, disk] : disks) restart_with_disk(name, disk);
  cluster->run_for(20 * kSecond);
  // Any write advances the marks beyond those that the witnesses have.
  SimulatedNode& writer = get_node("index1");
  ASSERT_TRUE(writer.run_task(make_index_client(writer.get_context())->put_entry({"entry", 1})).ok());
  cluster->run_for(kSecond);
  for (const auto& [name, disk] : disks) get_node(name).kill_process();
  for (const auto& [name, node] : cluster->get_nodes()) node->start_process();
  cluster->run_for(20 * kSecond);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("lost0").status()));
  for (const std::string& name : replicas)
    EXPECT_THAT(get_node(name).get_disk().list_files("index/rollback-checks").value(), IsEmpty());
}

TEST_F(LostShardTest, TwoEmptyDisksAreALossIfTheThirdReplicaFailedDirectlyAfterItsReplacement) {
  start_cluster();
  store_calls("early");
  restart_with_disk("index2", {});
  wait_until_ready("index2");
  cluster->run_for(2 * kSecond);
  get_node("index2").lose_power();
  store_calls("lost");
  for (const char* name : {"index1", "index3"}) restart_with_disk(name, {});
  get_node("index2").start_process();
  cluster->run_for(kMinute);
  expect_reported_loss("index1");
  expect_complete_calls("early", kCallCount);
}

TEST_F(LostShardTest, TwoEmptyDisksAreALossIfTheThirdReplicaHasNoCompleteTime) {
  std::vector<pb::RepairProgress> progress(3);
  progress[0].set_initialized_shards(kAllShards);
  EXPECT_EQ(find_shard_losses(0, progress, kDay).size(), 1u);
  for (const size_t index : {1, 2}) progress[index].set_precedes_shard_map(true);
  EXPECT_THAT(find_shard_losses(0, progress, kDay), IsEmpty());
}

TEST_F(LostShardTest, TornJournalFilesOfAllReplicasAreNoLoss) {
  start_cluster();
  // The row of a call in progress keeps the journal files.
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy"));
  cluster->run_for(5 * kSecond);
  for (const std::string& name : replicas) get_node(name).lose_power();
  // The second restart replays marks that follow the torn append.
  for (const std::string& name : replicas) {
    SimulatedDisk::Snapshot disk = get_node(name).get_disk().take_snapshot();
    std::prev(disk.lower_bound("index/journal0"))->second.push_back(1);
    restart_with_disk(name, disk);
  }
  cluster->run_for(8 * kSecond);
  for (const std::string& name : replicas) get_node(name).lose_power();
  cluster->run_for(5 * kSecond);
  for (const std::string& name : replicas) get_node(name).start_process();
  cluster->run_for(20 * kSecond);
  for (const std::string& name : replicas) EXPECT_THAT(get_status(name).alerts(), IsEmpty());
  EXPECT_EQ(find_calls("unknown").status(), absl::OkStatus());
}

TEST_F(LostShardTest, SealAfterALossThatIsRecordedLateHidesNoGap) {
  start_cluster();
  publish_calls("call", 1);
  const Timestamp loss_end = cluster->get_time() + kSecond;
  cluster->run_for(kMinute);
  expect_complete_calls("call", 1);
  pb::RowBatch batch;
  for (size_t shard = 0; shard < kShardCount; ++shard)
    *batch.add_rows() = make_loss_row(shard, RangeSet(get_shard_positions(shard)), {0, loss_end});
  pb::WriteRowsRequest request;
  request.add_batches(batch.SerializeAsString());
  for (const std::string& name : replicas) call_replica(name, kWriteRows, request);
  EXPECT_THAT(find_call("call0").gaps(), Contains(Property(&pb::ManifestGap::reason, "index_rows_lost")));
}

TEST_F(LostShardTest, NewClusterReportsNoLossIfAReplicaRestartsBeforeItHasCaughtUp) {
  cluster = std::make_unique<SimulatedCluster>(SimulationOptions());
  for (const std::string& name : replicas) add_index_node(name);
  const auto has_shard_map = [&] {
    return cluster->get_membership().get_view()->get_shard_map().epoch() > 0;
  };
  ASSERT_TRUE(cluster->run_until(has_shard_map, kMinute));
  for (const std::string& name : replicas) get_node(name).lose_power();
  for (const std::string& name : replicas) get_node(name).start_process();
  cluster->run_for(kMinute);
  for (const std::string& name : replicas) {
    EXPECT_THAT(list_keys(name, make_table_prefix(Table::kLegs)), IsEmpty());
    EXPECT_TRUE(get_status(name).is_ready());
  }
}

TEST_F(LostShardTest, NodeThatKnewAnEarlierShardMapRevealsTheLoss) {
  start_cluster();
  ASSERT_THAT(find_calls("lost0").value(), IsEmpty());
  pb::NodeInfo info = get_node("client").get_info();
  info.set_index_restart_time(cluster->get_membership().get_view()->get_shard_map().created_at());
  cluster->get_membership().register_node(info);
  cluster->run_for(10 * kSecond);
  expect_reported_loss("index1");
}

TEST_F(LostShardTest, CallThatWasJustSealedGainsNoGapIfTwoOfItsReplicasLoseTheirDisks) {
  start_cluster();
  cluster->run_for(kMinute);
  publish_call(make_leg("call"));
  cluster->run_for(30 * kSecond);
  for (int second = 0; second < 30 && find_call("call").state() != pb::Manifest::SEALED; ++second)
    cluster->run_for(kSecond);
  const pb::Manifest first = find_call("call");
  ASSERT_EQ(first.state(), pb::Manifest::SEALED);
  for (const char* node : {"index1", "index2"}) restart_with_disk(node, {});
  cluster->run_for(2 * kMinute);
  ASSERT_TRUE(absl::IsUnavailable(find_calls("unknown").status()));
  EXPECT_EQ(find_call("call").revision(), first.revision());
}

TEST_F(LostShardTest, RecordAfterTheSealThatOnlyTwoLostReplicasHadIsInAPossibleGap) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  publish_call(leg);
  cluster->run_for(3 * kMinute);
  const pb::Manifest first = find_call("call");
  EXPECT_THAT(first.possible_gaps(), testing::IsEmpty());
  cluster->set_node_isolated("index3", true);
  get_publisher("relay").publish_record(leg.make_fragment("relay", first.end() + 10 * kSecond));
  cluster->run_for(10 * kSecond);
  ASSERT_GT(find_call("call").packet_count(), first.packet_count());
  // The publisher would otherwise still deliver the record to the third replica.
  restart_with_disk("relay", {});
  for (const char* node : {"index1", "index2"}) restart_with_disk(node, {});
  cluster->set_node_isolated("index3", false);
  cluster->run_for(2 * kMinute);
  const pb::Manifest last = find_call("call");
  ASSERT_EQ(last.packet_count(), first.packet_count());
  ASSERT_EQ(last.possible_gaps_size(), 1);
  EXPECT_EQ(last.possible_gaps(0).reason(), "index_rows_lost");
  EXPECT_TRUE(from_proto(last.possible_gaps(0).range()).contains(first.end() + 10 * kSecond));

  publish_call(make_leg("later"));
  cluster->run_for(2 * kMinute);
  EXPECT_THAT(find_call("later").possible_gaps(), testing::IsEmpty());
}

}  // namespace
}  // namespace callcap

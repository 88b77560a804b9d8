#include "index/deletion_witness.h"
#include "index/disk_verification.h"
#include "index/quorum_client.h"
#include "index/row.h"
#include "index/rpc_methods.h"
#include "index/shard_planner.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using ReplicationTest = IndexFixture;

TEST_F(ReplicationTest, LookupDoesNotWaitForAPausedReplica) {
  start_cluster();
  publish_calls("call", 1);
  cluster->run_for(kMinute);
  get_node("index1").set_paused(true);
  const Timestamp start = cluster->get_time();
  expect_complete_calls("call", 1);
  EXPECT_LT(cluster->get_time() - start, 20 * kMillisecond);
}

TEST_F(ReplicationTest, LookupWritesBackOnlyTheCoverageThatItsAnswerNeeds) {
  start_cluster();
  publish_calls("old", 1);
  cluster->run_for(kMinute);
  cluster->set_link_blocked("relay", "index1", true);
  for (const char* peer : {"index2", "index3"}) cluster->set_link_blocked("index1", peer, true);
  cluster->set_link_blocked("client", "index3", true);
  cluster->run_for(10 * kSecond);
  get_node("index1").get_disk().set_capacity(0);
  expect_complete_calls("old", 1);

  publish_calls("new", 1);
  cluster->run_for(kMinute);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("new0").status()));
  get_node("index1").get_disk().set_capacity(uint64_t{1} << 30);
  expect_complete_calls("new", 1);
}

TEST_F(ReplicationTest, UnsealedCallThatOneQuorumFoundIsFoundByEveryLaterQuorum) {
  start_cluster();
  publish_calls("reused", 1);
  cluster->run_for(10 * kSecond);
  for (const char* replica : {"index2", "index3"}) {
    cluster->set_link_blocked("proxy", replica, true);
    cluster->set_link_blocked("index1", replica, true);
  }
  for (const char* call_id : {"new", "reused0"})
    get_publisher("proxy").publish_record(make_leg(call_id).make_state("proxy"));
  cluster->run_for(2 * kSecond);

  for (const char* unreachable_replica : {"index3", "index1", "index2"}) {
    SCOPED_TRACE(unreachable_replica);
    cluster->set_link_blocked("client", unreachable_replica, true);
    EXPECT_EQ(find_calls("new").value().size(), 1u);
    EXPECT_EQ(find_calls("reused0").value().size(), 2u);
    cluster->set_link_blocked("client", unreachable_replica, false);
  }
}

TEST_F(ReplicationTest, LinkThatOneLegHasIsFoundFromTheOtherLegAfterALookup) {
  start_cluster();
  const TestLeg root = make_leg("call");
  const TestLeg child = make_child_leg(root);
  write_to_first_replica(
      {root.make_state("proxy"), child.make_state("proxy"), child.make_link(pb::LinkRecord::PARENT, root)});
  EXPECT_EQ(find_calls_without("index3", child.call_id).at(0).legs_size(), 2);
  EXPECT_EQ(find_calls_without("index1", root.call_id).at(0).legs_size(), 2);
}

TEST_F(ReplicationTest, CallExpiresForAClientOnlyOnceAQuorumHasExpiredIt) {
  start_cluster();
  publish_calls("call", 1);
  cluster->run_for(70 * kSecond);
  get_node("index1").get_context().retention = kMinute;
  EXPECT_EQ(find_calls_without("index3", "call0").size(), 1u);
  get_node("index2").get_context().retention = kMinute;
  EXPECT_EQ(find_calls_without("index3", "call0").size(), 0u);
}

TEST_F(ReplicationTest, PublisherAcknowledgesOnlyAQuorum) {
  start_cluster();
  get_node("index1").kill_process();
  get_node("index2").get_disk().set_capacity(0);
  Publisher& publisher = get_publisher("proxy");
  const uint64_t sequence = publisher.publish_record(make_leg("call").make_state("proxy"));
  cluster->run_for(kMinute);
  EXPECT_LT(publisher.get_acknowledged_sequence(), sequence);
  EXPECT_FALSE(get_status("index2").is_ready());
  get_node("index2").get_disk().set_capacity(uint64_t{1} << 30);
  EXPECT_TRUE(cluster->run_until([&] { return publisher.get_backlog_size() == 0; }, 5 * kSecond));
  EXPECT_GT(publisher.get_acknowledged_sequence(), sequence);
}

TEST_F(ReplicationTest, PublisherDoesNotCountAConfirmationFromBeforeALongOutage) {
  start_cluster();
  for (const char* replica : {"index2", "index3"}) {
    cluster->set_link_blocked("proxy", replica, true);
    cluster->set_link_blocked("index1", replica, true);
  }
  const uint64_t sequence = get_publisher("proxy").publish_record(make_leg("call").make_state("proxy"));
  cluster->run_for(3 * kSecond);
  restart_with_disk("index1", {});
  for (const char* replica : {"index2", "index3"}) cluster->set_link_blocked("index1", replica, false);
  cluster->run_for(20 * kSecond);
  cluster->set_link_blocked("proxy", "index2", false);
  while (get_publisher("proxy").get_acknowledged_sequence() < sequence) cluster->run_for(10 * kMillisecond);
  EXPECT_EQ(find_calls_without("index2", "call").size(), 1u);
}

TEST_F(ReplicationTest, DataSurvivesErasingEveryDiskInTurn) {
  start_cluster();
  publish_calls("sealed", 30);
  cluster->run_for(kMinute);
  publish_calls("buffered", 30);
  cluster->run_for(kSecond);
  for (const char* node : {"index1", "index2", "index3"}) {
    restart_with_disk(node, {});
    wait_until_ready(node);
  }
  cluster->run_for(kMinute);
  expect_complete_calls("sealed", 30);
  expect_complete_calls("buffered", 30);
  EXPECT_EQ(search_call_ids({}).size(), 60u);
}

TEST_F(ReplicationTest, OldDisksCatchUpOnlyOnWhatTheyMissed) {
  start_cluster();
  publish_calls("old", 200);
  cluster->run_for(2 * kMinute);
  const std::array disks = {get_node("index1").get_disk().take_snapshot(),
                            get_node("index2").get_disk().take_snapshot()};
  publish_calls("new", 10);
  cluster->run_for(2 * kMinute);
  cluster->get_links().request_counts.clear();
  restart_with_disk("index1", disks[0]);
  restart_with_disk("index2", disks[1]);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("new0").status()));
  wait_until_ready("index1");
  wait_until_ready("index2");
  EXPECT_LT(cluster->get_links().request_counts["index.list_digests"], 20u);
  get_node("index3").kill_process();
  expect_complete_calls("new", 10);
}

TEST_F(ReplicationTest, TwoEmptyReplicasWaitForTheThird) {
  start_cluster();
  publish_calls("call", 5);
  cluster->run_for(kMinute);
  get_node("index3").set_paused(true);
  restart_with_disk("index1", {});
  restart_with_disk("index2", {});
  cluster->run_for(kMinute);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
  get_node("index3").set_paused(false);
  wait_until_ready("index1");
  expect_complete_calls("call", 5);
}

TEST_F(ReplicationTest, RestartedProcessNeedsNeitherADeadPeerNorAllWitnesses) {
  resident_marks["index2"] = 0;
  start_cluster();
  publish_calls("call", 5);
  cluster->run_for(kMinute);
  for (const char* name : {"index1", "relay"}) get_node(name).lose_power();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    cluster->run_for(10 * kSecond);
    get_node("index2").kill_process();
    get_node("index2").start_process();
    cluster->run_for(kSecond);
    expect_complete_calls("call", 5);
  }
}

TEST_F(ReplicationTest, TwoReplicasRestartWithoutTheThirdOrEtcd) {
  start_cluster();
  publish_calls("call", 20);
  cluster->run_for(50 * kSecond);
  cluster->set_etcd_down(true);
  for (const char* node : {"index1", "index2", "index3"}) get_node(node).lose_power();
  for (const char* node : {"index1", "index2"}) get_node(node).start_process();
  for (const char* node : {"index1", "index2"}) wait_until_ready(node);
  expect_complete_calls("call", 20);
}

enum class LaggingFault { kKilled, kPartitioned };
enum class DiskFault { kOld, kEmpty, kOldAfterPowerFailure, kOldAndRestartedTwice };

class StaleQuorumTest : public IndexFixture,
                        public testing::WithParamInterface<std::tuple<LaggingFault, DiskFault, bool>> {};

TEST_P(StaleQuorumTest, AnswersUnavailableUntilTheOnlyCompleteReplicaReturns) {
  const auto [lagging_fault, disk_fault, has_resident_mark] = GetParam();
  if (has_resident_mark) resident_marks = {{"index2", 0}, {"index3", 0}};
  start_cluster();
  publish_calls("deleted", 5);
  cluster->run_for(kMinute);
  const SimulatedDisk::Snapshot old_disk = get_node("index2").get_disk().take_snapshot();
  cluster->set_node_isolated("index3", true);
  if (lagging_fault == LaggingFault::kKilled) get_node("index3").kill_process();
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("deleted0"))).ok());
  publish_calls("new", 5);
  cluster->run_for(70 * kSecond);

  get_node("index1").kill_process();
  restart_with_disk("index2", disk_fault == DiskFault::kEmpty ? SimulatedDisk::Snapshot() : old_disk);
  if (disk_fault == DiskFault::kOldAfterPowerFailure) {
    for (const char* name : {"proxy", "relay"}) {
      get_node(name).lose_power();
      get_node(name).start_process();
    }
  }
  cluster->set_node_isolated("index3", false);
  if (lagging_fault == LaggingFault::kKilled) get_node("index3").start_process();
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(absl::IsUnavailable(find_calls(round % 2 ? "new0" : "deleted0").status())) << round;
    cluster->run_for(kSecond);
    if (round == 10 && disk_fault == DiskFault::kOldAndRestartedTwice)
      restart_with_disk("index2", get_node("index2").get_disk().take_snapshot());
  }
  EXPECT_THAT(get_status("index2").problems(),
              testing::Contains(testing::HasSubstr("index1 may have writes")));

  get_node("index1").start_process();
  wait_until_ready("index2");
  EXPECT_THAT(find_calls("deleted0").value(), testing::IsEmpty());
  expect_complete_calls("new", 5);
}

INSTANTIATE_TEST_SUITE_P(Faults, StaleQuorumTest,
                         testing::Combine(testing::Values(LaggingFault::kKilled, LaggingFault::kPartitioned),
                                          testing::Values(DiskFault::kOld, DiskFault::kEmpty,
                                                          DiskFault::kOldAfterPowerFailure,
                                                          DiskFault::kOldAndRestartedTwice),
                                          testing::Bool()));

class OldDiskTest : public IndexFixture {
 protected:
  // Copies the disk of index2 just after `isolated_nodes` saw it for the last time.
  void start_with_isolated_nodes(std::vector<std::string> names) {
    isolated_nodes = std::move(names);
    start_cluster();
    publish_calls("call", 1);
    cluster->run_for(kMinute);
    manifest = find_call("call0");
    for (const std::string& name : isolated_nodes) cluster->set_node_isolated(name, true);
    cluster->run_for(2 * kSecond);
    old_disk = get_node("index2").get_disk().take_snapshot();
  }

  Status delete_call_through(const std::string& node) {
    const auto client = make_index_client(get_node(node).get_context());
    return get_node(node).run_task(client->delete_call(manifest));
  }

  void restore_old_disk() {
    get_node("index1").lose_power();
    restart_with_disk("index2", old_disk);
    for (const std::string& name : isolated_nodes) cluster->set_node_isolated(name, false);
  }

  void expect_unavailable() {
    cluster->run_for(20 * kSecond);
    EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
  }

  std::vector<std::string> isolated_nodes;
  pb::Manifest manifest;
  SimulatedDisk::Snapshot old_disk;
};

using WitnessTest = IndexFixture;

TEST_F(WitnessTest, WriteFindsOneOutsideALargeDomainWithStalledDisks) {
  start_cluster(0);
  for (const char* name : {"index1", "index2", "index3"}) add_index_node(name);
  for (int index = 0; index < 80; ++index) {
    pb::NodeInfo info;
    info.set_name("a" + std::to_string(index));
    info.set_failure_domain("east");
    cluster->add_node(info, [](NodeContext& context) {
      context.loop.spawn_task(serve_write_marks(context));
      return std::make_shared<int>();
    });
  }
  cluster->run_for(20 * kSecond);
  for (const auto& [name, node] : cluster->get_nodes()) {
    if (name.starts_with("a") || name == "client") node->get_disk().set_latency(kMinute);
  }
  get_node("index3").kill_process();
  const Timestamp start_time = cluster->get_time();
  EXPECT_EQ(run_task(get_client().put_entry({"key", 1, "value"})), absl::OkStatus());
  EXPECT_LT(cluster->get_time() - start_time, kSecond);
}

TEST_F(OldDiskTest, WaitsForTheOnlyWitnessOfADeletion) {
  start_with_isolated_nodes({"index3", "proxy", "client"});
  ASSERT_TRUE(is_log_error(delete_call_through("index1")));
  get_node("relay").lose_power();
  restore_old_disk();
  expect_unavailable();
  get_node("relay").start_process();
  expect_unavailable();
  get_node("index1").start_process();
  wait_until_ready("index2");
  EXPECT_THAT(find_calls("call0").value(), testing::IsEmpty());
}

TEST_F(OldDiskTest, ClientRemembersItsDeletionAcrossAPowerFailure) {
  start_with_isolated_nodes({"index3", "proxy", "relay"});
  ASSERT_TRUE(is_log_error(delete_call_through("client")));
  get_node("client").lose_power();
  get_node("client").start_process();
  restore_old_disk();
  expect_unavailable();
}

TEST_F(OldDiskTest, TwoReplicasWithoutAWitnessConfirmNoDeletion) {
  start_with_isolated_nodes({"index3", "proxy", "relay", "client"});
  EXPECT_TRUE(absl::IsUnavailable(delete_call_through("index1")));
}

TEST_F(ReplicationTest, OldDiskIsRefusedAfterItServedOnlySomeOfItsShards) {
  start_cluster();
  NodeContext& context = get_node("index1").get_context();
  pb::ReplicaState state;
  state.set_write_mark(cluster->get_time() + kHour);
  state.set_unverified_mark(state.write_mark() + kMinute);
  const auto is_refuted = [&] {
    record_write_mark(get_node("proxy").get_context(), "index1", state);
    DiskVerification verification(context, state.write_mark(), state.unverified_mark());
    context.loop.spawn_task(verification.query_nodes());
    cluster->run_for(2 * kSecond);
    return verification.is_refuted();
  };
  EXPECT_FALSE(is_refuted());
  state.set_unverified_mark(state.unverified_mark() + kMinute);
  EXPECT_TRUE(is_refuted());
}

// The parameter is true if the replaced node fails too.
class TakeoverTest : public IndexFixture, public testing::WithParamInterface<bool> {};

TEST_P(TakeoverTest, NewReplicaNeedsTheWritesThatItsOnlyPeerMissed) {
  start_cluster();
  publish_calls("call", 100);
  cluster->run_for(kMinute);
  add_index_node("index4");
  ShardLayoutCache layouts(cluster->get_membership());
  ASSERT_TRUE(
      cluster->run_until([&] { return layouts.get_layout()->get_incoming_shards("index4"); }, kMinute));
  cluster->set_etcd_down(true);
  cluster->run_for(30 * kSecond);

  const ShardMask incoming_shards = layouts.get_layout()->get_incoming_shards("index4");
  TestLeg leg = make_leg("call0");
  for (int index = 1; !(get_leg_shard(leg.get_id()) & incoming_shards); ++index)
    leg = make_leg("call" + std::to_string(index));
  pb::ShardMap map = layouts.get_layout()->map;
  pb::ShardReplicas& replicas = *map.mutable_shards(get_shard(leg.get_id().call_id_hash));
  const std::string outgoing_node = replicas.outgoing_node();
  std::vector<std::string> nodes = get_replicas(leg);
  std::erase(nodes, outgoing_node);

  const pb::Manifest manifest = find_call(leg.call_id);
  cluster->set_link_blocked("client", nodes[0], true);
  ASSERT_EQ(run_task(get_client().delete_call(manifest)), absl::OkStatus());
  get_node(nodes[1]).lose_power();
  if (GetParam()) get_node(outgoing_node).lose_power();
  get_node("client").kill_process();
  nodes.emplace_back("index4");
  replicas.Clear();
  replicas.mutable_nodes()->Assign(nodes.begin(), nodes.end());
  map.set_epoch(map.epoch() + 1);
  cluster->set_etcd_down(false);
  ASSERT_TRUE(get_node("proxy").run_task(cluster->get_membership().update_shard_map(map)).ok());
  cluster->run_for(10 * kSecond);
  cluster->set_link_blocked("client", nodes[0], false);
  get_node("client").start_process();

  QuorumClient quorum(get_node("client").get_context(), kSecond);
  const RowSet rows = run_task(quorum.read_keys({make_leg_key(leg.get_id())}));
  ASSERT_EQ(rows.failures.error.ok(), !GetParam());
  if (GetParam()) return;
  EXPECT_EQ(select_records(rows.rows.begin()->second.values, {pb::Record::kDeletion}).size(), 1u);
}

INSTANTIATE_TEST_SUITE_P(Faults, TakeoverTest, testing::Bool());

TEST_F(ReplicationTest, TwoReplicasAnswerAfterAllNodesLostPower) {
  start_cluster();
  publish_calls("call", 20);
  cluster->run_for(kMinute);
  for (const auto& [name, node] : cluster->get_nodes()) node->lose_power();
  cluster->run_for(kHour);
  for (const auto& [name, node] : cluster->get_nodes()) {
    if (name != "index1") node->start_process();
  }
  for (const char* node : {"index2", "index3"}) wait_until_ready(node);
  expect_complete_calls("call", 20);
}

TEST_F(ReplicationTest, EmptyReplicaStopsWaitingForADecommissionedNode) {
  start_cluster();
  publish_calls("call", 20);
  cluster->run_for(kMinute);
  get_node("index1").lose_power();
  restart_with_disk("index2", {});
  cluster->run_for(kMinute);
  EXPECT_TRUE(absl::IsUnavailable(find_calls("call0").status()));
  ASSERT_TRUE(run_task(cluster->get_membership().decommission_node("index1")).ok());
  wait_until_ready("index2");
  expect_complete_calls("call", 20);
}

TEST_F(ReplicationTest, LookupSucceedsWhileEachReplicaNamesAnotherNode) {
  start_cluster();
  for (const char* replica : {"index1", "index2", "index3"}) {
    for (const char* peer : {"index1", "index2", "index3"}) cluster->set_link_blocked(replica, peer, true);
  }
  for (int index = 0; index < 100; ++index) {
    const TestLeg leg = make_leg("call" + std::to_string(index));
    for (const std::string replica : {"index1", "index2", "index3"}) {
      pb::RowBatch batch;
      *batch.add_rows() = make_record_row(leg.make_state("sniffer-of-" + replica));
      pb::WriteRowsRequest request;
      request.add_batches(batch.SerializeAsString());
      ASSERT_TRUE(
          run_task(get_node("client").get_context().peers.call_rpc(replica, kWriteRows, request, kSecond))
              .ok());
    }
    ASSERT_EQ(find_calls(leg.call_id).status(), absl::OkStatus());
  }
}

TEST_F(ReplicationTest, EveryCallIdOfALongChainFindsTheSameCall) {
  constexpr int kLegCount = 1500;
  start_cluster();
  const Timestamp end = cluster->get_time();
  std::optional<TestLeg> parent;
  for (int index = 0; index < kLegCount; ++index) {
    TestLeg leg = make_leg("chain" + std::to_string(index));
    leg.start += index * 100;
    get_publisher("proxy").publish_record(leg.make_state("proxy", end - kSecond, end));
    if (parent) {
      get_publisher("proxy").publish_record(parent->make_link(pb::LinkRecord::CHILD, leg));
      get_publisher("proxy").publish_record(leg.make_link(pb::LinkRecord::PARENT, *parent));
    }
    parent = leg;
  }
  cluster->run_for(kMinute);
  for (const int index : {0, kLegCount / 2, kLegCount - 1}) {
    const pb::Manifest manifest = find_call("chain" + std::to_string(index));
    ASSERT_EQ(manifest.legs_size(), kLegCount);
    EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
    EXPECT_LT(manifest.sealed_at(), end + kMinute);
  }
}

TEST_F(ReplicationTest, PartitionedReplicaIsRepairedWithoutReads) {
  start_cluster();
  cluster->set_node_isolated("index2", true);
  publish_calls("call", 20);
  cluster->run_for(2 * kMinute);
  cluster->set_node_isolated("index2", false);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(list_keys("index2", "e").size(), 40u);
  EXPECT_EQ(list_keys("index2", "e"), list_keys("index1", "e"));
  EXPECT_EQ(list_keys("index2", "s"), list_keys("index1", "s"));
}

TEST_F(ReplicationTest, CorruptJournalIsRepairedFromPeers) {
  start_cluster();
  publish_calls("call", 20);
  cluster->run_for(kSecond);
  for (const char* node : {"index1", "index2", "index3"}) {
    get_node(node).kill_process();
    for (const auto& [path, size] : get_node(node).get_disk().get_file_sizes()) {
      if (path.starts_with("index/journal")) get_node(node).get_disk().flip_bit(path, size * 4);
    }
    get_node(node).start_process();
    wait_until_ready(node);
  }
  cluster->run_for(kMinute);
  expect_complete_calls("call", 20);
}

TEST_F(ReplicationTest, CorruptTablesAreCopiedFromPeers) {
  start_cluster();
  publish_calls("call", 20);
  cluster->run_for(2 * kMinute);
  for (const char* node : {"index1", "index2", "index3"}) {
    get_node(node).kill_process();
    get_node(node).get_disk().flip_bit(SimulatedKeyValueStore::kPath, 1000);
    get_node(node).start_process();
    wait_until_ready(node);
  }
  expect_complete_calls("call", 20);
  EXPECT_THAT(get_node("index1").get_disk().list_files("index/tables.corrupt").value(), testing::IsEmpty());
}

TEST_F(ReplicationTest, AllShardsMoveToNewNodesWhileCallsArrive) {
  start_cluster();
  ASSERT_TRUE(run_task(get_client().put_entry({.key = "key", .value = "value"})).ok());
  publish_calls("before", 40);
  cluster->run_for(kMinute);
  add_index_node("index4", "rack");
  add_index_node("index5", "rack");
  add_index_node("index6");
  add_index_node("index7");
  get_node("index1").lose_power();
  for (const char* node : {"index1", "index2", "index3"})
    ASSERT_TRUE(run_task(cluster->get_membership().decommission_node(node)).ok());
  publish_calls("during", 1000);
  cluster->run_for(kMinute);
  EXPECT_THAT(list_keys("index2", "e"), testing::IsEmpty());
  for (const char* node : {"index2", "index3", "index7"}) get_node(node).kill_process();
  expect_complete_calls("before", 40);
  expect_complete_calls("during", 1000);
  EXPECT_EQ(run_task(get_client().get_entry("key")).value().value, "value");
  const auto view = cluster->get_membership().get_view();
  EXPECT_EQ(count_colocated_shards(view->get_shard_map(), *view), 0u);
  EXPECT_EQ(get_metric("index4", "index_shards"), 32);
}

TEST_F(ReplicationTest, DeadNodeIsReplacedWithoutAnOperatorAndRegainsShardsWhenItReturns) {
  start_cluster(4);
  publish_calls("call", 100);
  get_node("index1").lose_power();
  cluster->run_for(9 * kMinute);
  EXPECT_EQ(get_metric("index2", "index_shards"), 48);
  cluster->run_for(2 * kMinute);
  get_node("index2").lose_power();
  expect_complete_calls("call", 100);

  for (const char* node : {"index1", "index2"}) get_node(node).start_process();
  publish_calls("later", 100);
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(get_metric("index1", "index_shards"), 48);
  get_node("index3").lose_power();
  expect_complete_calls("call", 100);
  expect_complete_calls("later", 100);
}

TEST_F(ReplicationTest, TwoDeadReplicasAreNotReplacedWithoutAnOperator) {
  start_cluster(5);
  const std::vector<std::string> replicas = get_replicas(make_leg("call"));
  for (int index = 0; index < 2; ++index) get_node(replicas[index]).lose_power();
  cluster->run_for(12 * kMinute);
  EXPECT_EQ(get_replicas(make_leg("call")), replicas);
}

// The parameter determines the failed node and the time of its failure.
class FailureDuringMoveTest : public IndexFixture, public testing::WithParamInterface<int> {};

TEST_P(FailureDuringMoveTest, EveryShardStaysAvailable) {
  start_cluster();
  publish_calls("call", 200);
  cluster->run_for(kMinute);
  add_index_node("index4");
  get_node("index4").get_disk().set_latency(300 * kMillisecond);
  cluster->run_for(GetParam() * 2300 * kMillisecond);
  const std::string failed_node = "index" + std::to_string(1 + GetParam() % 4);
  get_node(failed_node).lose_power();
  expect_complete_calls("call", 200);
  get_node(failed_node).start_process();
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(get_metric("index4", "index_shards"), 48);
}

INSTANTIATE_TEST_SUITE_P(Steps, FailureDuringMoveTest, testing::Range(1, 21));

class RandomFaultTest : public IndexFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  // Publishes calls, and checks that earlier ones are found and that sealed ones never change.
  void run_workload(int step_count) {
    for (int step = 0; step < step_count; ++step) {
      publish_call(make_leg("call" + std::to_string(call_count++)));
      cluster->run_for(kSecond);
      for (int lookup = 0; lookup < 3 && call_count > 10; ++lookup) {
        const std::string call_id = "call" + std::to_string(cluster->generate_uniform(0, call_count - 10));
        const pb::Manifest manifest = find_call(call_id);
        if (manifest.state() == pb::Manifest::SEALED) revisions.emplace(call_id, manifest.revision());
        if (revisions.contains(call_id)) ASSERT_EQ(manifest.revision(), revisions[call_id]) << call_id;
        ASSERT_LE(manifest.sealed_at(), manifest.end() + 60 * kSecond) << call_id;
      }
    }
  }

  int call_count = 0;
  std::map<std::string, std::string> revisions;
};

TEST_P(RandomFaultTest, OneFaultAtATimeChangesNoAnswer) {
  enum Fault { kKill, kPowerLoss, kEmptyDisk, kOldDisk, kPause, kPartition, kSlowDisk };
  const int node_count = 3 + GetParam() % 3;
  start_cluster(node_count, {.seed = GetParam()});
  std::map<std::string, SimulatedDisk::Snapshot> old_disks;
  for (int round = 0; round < 10 && !HasFailure(); ++round) {
    const std::string name = "index" + std::to_string(cluster->generate_uniform(1, node_count));
    SimulatedNode& node = get_node(name);
    old_disks.emplace(name, node.get_disk().take_snapshot());
    const int64_t fault = cluster->generate_uniform(kKill, kSlowDisk);
    SCOPED_TRACE(testing::Message() << "fault " << fault << " on " << name);
    if (fault <= kOldDisk) fault == kKill ? node.kill_process() : node.lose_power();
    node.set_paused(fault == kPause);
    cluster->set_node_isolated(name, fault == kPartition);
    node.get_disk().set_latency(fault == kSlowDisk ? 2 * kSecond : kMillisecond);
    run_workload(cluster->generate_uniform(1, 60));
    node.set_paused(false);
    cluster->set_node_isolated(name, false);
    node.get_disk().set_latency(kMillisecond);
    if (fault == kEmptyDisk) node.get_disk().restore_snapshot({});
    if (fault == kOldDisk) node.get_disk().restore_snapshot(old_disks[name]);
    if (!node.is_running()) node.start_process();
    run_workload(1);
    wait_until_ready(name);
  }
  cluster->run_for(kMinute);
  expect_complete_calls("call", call_count);
  EXPECT_EQ(std::ssize(search_call_ids({})), call_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace callcap

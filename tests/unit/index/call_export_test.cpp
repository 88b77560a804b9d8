#include "index/call_record.h"
#include "index/rpc_methods.h"
#include "unit/index/call_record_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

class CallExportTest : public CallRecordFixture {};

TEST_F(CallExportTest, ListsEachSealedCallOnceAndResumesAfterAnyOfThem) {
  start_with_edge();
  const Timestamp first_start = make_leg("").start;
  const std::vector<std::string> call_ids = publish_failovers("call", 300);
  EXPECT_THAT(export_call_ids(), IsEmpty());
  cluster->run_for(kMinute);
  ExportQuery query;
  const std::vector<ExportedCall> calls = export_calls(query);
  ASSERT_EQ(calls.size(), call_ids.size());
  EXPECT_EQ(format_manifest_id(calls[7].id), find_call("call7").id());
  EXPECT_EQ(calls[7].record.answered_at(), calls[7].id.start + kSecond);
  EXPECT_EQ(calls[7].record.attempts_size(), 3);
  EXPECT_THAT(export_call_ids(query), IsEmpty());
  for (const size_t index : {0, 123, 299})
    EXPECT_THAT(export_call_ids({.cursor = calls[index].cursor}),
                ElementsAreArray(std::span(call_ids).subspan(index + 1)));
  EXPECT_THAT(
      export_call_ids({.start_range = {first_start + 10 * kMillisecond, first_start + 30 * kMillisecond}}),
      ElementsAre("call1", "call2"));
}

TEST_F(CallExportTest, HasACallAsSoonAsALookupHasSealedIt) {
  start_with_edge();
  publish_failovers("call", 1);
  do {
    cluster->run_for(kSecond);
  } while (find_call("call0").state() != pb::Manifest::SEALED);
  EXPECT_EQ(count_caller_attempts(), 1);
  ExportQuery query;
  EXPECT_THAT(export_call_ids(query), ElementsAre("call0"));
  cluster->run_for(kMinute);
  EXPECT_THAT(export_call_ids(query), IsEmpty());
}

TEST_F(CallExportTest, FollowerGetsLateSealsAndRevisions) {
  start_with_edge();
  const TestLeg late = make_leg("late");
  const TestLeg revised = make_leg("revised");
  get_publisher("proxy").publish_record(make_failover_state(revised));
  cluster->run_for(kMinute);
  ExportQuery query{.follows = true};
  const std::vector<ExportedCall> first_calls = export_calls(query);
  ASSERT_EQ(first_calls.size(), 1u);

  cluster->run_for(kHour);
  get_publisher("proxy").publish_record(make_failover_state(late));
  get_publisher("proxy").publish_record(revised.make_fragment("proxy", revised.start + kSecond));
  cluster->run_for(20 * kSecond);
  std::map<std::string, std::string> revisions;
  for (const ExportedCall& call : export_calls(query))
    revisions[call.record.call_ids(0)] += call.record.revision();
  EXPECT_EQ(revisions["late"], find_call("late").revision());
  EXPECT_EQ(revisions["revised"], find_call("revised").revision());
  EXPECT_NE(revisions["revised"], first_calls[0].record.revision());
  EXPECT_EQ(export_call_ids().size(), 2u);
  EXPECT_EQ(count_caller_attempts(), 2);
}

TEST_F(CallExportTest, CallThatGetsAnotherIdReplacesItsRecord) {
  start_with_edge();
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(make_failover_state(leg));
  cluster->run_for(kMinute);
  const std::string first_id = find_call("call").id();
  pb::Record earlier = leg.make_state("relay", leg.start + kSecond, leg.start + 2 * kSecond);
  earlier.mutable_leg_state()->set_start(leg.start - 5 * kMillisecond);
  earlier.mutable_leg_state()->set_is_originated(true);
  get_publisher("relay").publish_record(earlier);
  cluster->run_for(kMinute);
  ExportQuery query;
  const std::vector<ExportedCall> calls = export_calls(query);
  ASSERT_EQ(calls.size(), 1u);
  EXPECT_EQ(format_manifest_id(calls[0].id), find_call("call").id());
  EXPECT_THAT(calls[0].record.replaced_ids(), ElementsAre(first_id));
  EXPECT_EQ(count_caller_attempts(), 1);
}

TEST_F(CallExportTest, FollowerMissesNothingThroughFailuresAndShardMoves) {
  start_with_edge();
  ExportQuery query{.follows = true};
  std::vector<std::string> expected_ids;
  std::vector<std::string> exported_ids;
  const auto run_traffic = [&](const std::string& prefix, int second_count) {
    for (int second = 0; second < second_count; ++second) {
      std::ranges::move(publish_failovers(prefix + std::to_string(second) + '-', 4, 250 * kMillisecond),
                        std::back_inserter(expected_ids));
      std::ranges::move(export_call_ids(query), std::back_inserter(exported_ids));
    }
  };
  run_traffic("start", 60);
  get_node("index1").lose_power();
  run_traffic("outage", 60);
  get_node("index1").start_process();
  run_traffic("return", 30);
  for (const char* node : {"index4", "index5"}) add_index_node(node);
  ASSERT_TRUE(run_task(cluster->get_membership().decommission_node("index2")).ok());
  run_traffic("move", 180);
  ASSERT_EQ(get_metric("index2", "index_shards"), 0);
  cluster->run_for(70 * kSecond);
  std::ranges::move(export_call_ids(query), std::back_inserter(exported_ids));
  EXPECT_THAT(exported_ids, UnorderedElementsAreArray(expected_ids));
  EXPECT_THAT(list_keys("index2", "r"), IsEmpty());
  for (const char* node : {"index1", "index3", "index4"}) {
    cluster->set_link_blocked("client", node, true);
    EXPECT_EQ(count_caller_attempts(), std::ssize(expected_ids)) << "without " << node;
    cluster->set_link_blocked("client", node, false);
    cluster->run_for(10 * kSecond);
  }
}

// The record of a call is only on index1, which is isolated, and a follower has passed its time.
class LateRecordTest : public CallRecordFixture {
 protected:
  void SetUp() override {
    start_with_edge();
    const TestLeg leg = make_leg("call");
    seal = make_record(leg.get_id(), "", leg.start);
    seal.mutable_seal()->set_sealed_at(cluster->get_time());
    pb::CallRecordVersion& version = *seal.mutable_seal()->add_call_records();
    version.set_start(leg.start);
    version.set_written_at(cluster->get_time());
    version.mutable_content()->add_call_ids("call");
    write_to_first_replica({seal});
    cluster->set_node_isolated("index1", true);
    cluster->run_for(kMinute);
    EXPECT_THAT(export_call_ids(query), IsEmpty());
  }

  void reconnect_first_replica() {
    cluster->set_node_isolated("index1", false);
    for (const char* replica : {"index2", "index3"}) cluster->set_link_blocked("index1", replica, false);
  }

  void restart_other_replicas() {
    for (const char* replica : {"index2", "index3"}) get_node(replica).lose_power();
    for (const char* replica : {"index2", "index3"}) get_node(replica).start_process();
  }

  void expect_exported_call() {
    cluster->run_for(kMinute);
    EXPECT_THAT(export_call_ids(query), ElementsAre("call"));
    cluster->run_for(kMinute);
    EXPECT_THAT(export_call_ids(query), IsEmpty());
  }

  pb::Record seal;
  ExportQuery query{.follows = true};
};

TEST_F(LateRecordTest, IsWrittenAgainOnceItReachesAQuorum) {
  reconnect_first_replica();
  expect_exported_call();
}

TEST_F(LateRecordTest, IsExportedAfterBothOtherReplicasRestart) {
  restart_other_replicas();
  reconnect_first_replica();
  expect_exported_call();
}

TEST_F(LateRecordTest, IsExportedAfterBothOtherReplicasRestartWithoutTheJournalOfTheRead) {
  cluster->run_for(kHour);
  restart_other_replicas();
  reconnect_first_replica();
  expect_exported_call();
}

TEST_F(LateRecordTest, IsExportedIfBothOtherReplicasRestartAsItArrives) {
  pb::RowBatch batch;
  *batch.add_rows() = make_record_row(seal);
  pb::WriteRowsRequest request;
  request.add_batches(batch.SerializeAsString());
  for (const char* replica : {"index2", "index3"}) {
    call_replica(replica, kWriteRows, request);
    get_node(replica).lose_power();
  }
  for (const char* replica : {"index2", "index3"}) get_node(replica).start_process();
  reconnect_first_replica();
  expect_exported_call();
}

TEST_F(CallExportTest, DeletedCallIsGoneAtOnceAlsoIfAReplicaMissedTheDeletion) {
  start_with_edge();
  publish_failovers("call", 2);
  cluster->run_for(3 * kMinute);
  const pb::Manifest manifest = find_call("call0");
  cluster->set_node_isolated("index1", true);
  ASSERT_TRUE(run_task(get_client().delete_call(manifest)).ok());
  EXPECT_EQ(count_caller_attempts(), 1);
  cluster->set_node_isolated("index1", false);
  for (const char* node : {"index2", "index3"}) cluster->set_link_blocked("index1", node, true);
  cluster->set_link_blocked("client", "index3", true);
  EXPECT_THAT(export_call_ids(), ElementsAre("call1"));

  for (const char* node : {"index1", "client"}) cluster->set_link_blocked(node, "index3", false);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call1"))).ok());
  cluster->run_for(kMinute);
  for (const char* node : {"index1", "index2", "index3"}) {
    // The feed has only times and hashes.
    for (const std::string& key : list_keys(node, "r"))
      EXPECT_THAT(key[2], testing::AnyOf(kFeedSeries, kPositionSeries)) << node;
  }
}

TEST_F(CallExportTest, RetentionExpiresRecordsAndRefusesAnOldCursor) {
  start_with_edge(3, {.retention = kHour});
  publish_failovers("call", 5);
  cluster->run_for(kMinute);
  ExportQuery query;
  EXPECT_EQ(export_call_ids(query).size(), 5u);
  cluster->run_for(kHour);
  EXPECT_THAT(export_call_ids(), IsEmpty());
  EXPECT_TRUE(absl::IsInvalidArgument(run_task(get_client().export_calls(query)).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(run_task(get_client().export_calls({.cursor = "other"})).status()));
  cluster->run_for(kHour + 5 * kMinute);
  // The rollups of a day expire with its end.
  for (const std::string& key : list_keys("index1", "r"))
    EXPECT_THAT(key[2], testing::AnyOf('A', 'D', 'G', kPositionSeries));
}

TEST_F(CallExportTest, RaisedRetentionRevivesNoRecordAndNoCursor) {
  start_with_edge();
  ExportQuery old_query;
  export_calls(old_query);
  publish_failovers("old", 3);
  cluster->run_for(3 * kMinute);
  publish_failovers("new", 1);
  ASSERT_EQ(export_call_ids().size(), 3u);
  for (const Duration retention : {2 * kMinute, kDay}) {
    for (const auto& [name, node] : cluster->get_nodes()) node->get_context().retention = retention;
    cluster->run_for(40 * kSecond);
  }
  EXPECT_THAT(export_call_ids(), testing::ElementsAre("new0"));
  EXPECT_TRUE(absl::IsInvalidArgument(run_task(get_client().export_calls(old_query)).status()));
}

}  // namespace
}  // namespace callcap

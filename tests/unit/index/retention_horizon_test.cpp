#include "index/row.h"
#include "index/rpc_methods.h"
#include "records/conversions.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class RetentionHorizonTest : public IndexFixture {
 protected:
  // As on an empty etcd, three new nodes know of no node with a longer retention. They get a call if
  // `call_age` is given, and the replicas return once it has that age.
  void run_with_shorter_retention(std::optional<Duration> call_age) {
    const std::vector<std::string> replicas = {"index1", "index2", "index3"};
    const std::vector<std::string> new_nodes = {"index4", "index5", "index6"};
    start_cluster();
    publish_calls("call", 20);
    cluster->run_for(4 * kMinute);
    for (const std::string& name : replicas) {
      get_node(name).kill_process();
      pb::NodeInfo info = get_node(name).get_info();
      info.clear_retention();
      cluster->get_membership().register_node(info);
    }
    for (const std::string& name : new_nodes) {
      add_index_node(name);
      pb::NodeInfo info = get_node(name).get_info();
      info.clear_retention();
      cluster->get_membership().register_node(info);
      get_node(name).get_context().retention = kMinute;
    }
    cluster->run_for(30 * kSecond);
    if (call_age) {
      const TestLeg leg = make_leg("new");
      pb::Record seal = make_record(leg.get_id(), "", leg.start);
      seal.mutable_seal()->mutable_search_entry()->set_call_start(leg.start);
      pb::RowBatch batch;
      *batch.add_rows() = make_record_row(leg.make_state("proxy"));
      *batch.add_rows() = make_record_row(seal);
      pb::WriteRowsRequest request;
      request.add_batches(batch.SerializeAsString());
      for (const std::string& name : new_nodes) call_replica(name, kWriteRows, request);
      cluster->run_for(*call_age);
    }
    for (const std::string& name : new_nodes)
      get_node(name).get_context().retention = cluster->get_options().retention;
    for (const std::string& name : replicas) get_node(name).start_process();
    cluster->run_for(kMinute);
  }
};

TEST_F(RetentionHorizonTest, EmptyIndexNodesWithAShorterRetentionExpireNoCallOfReturningReplicas) {
  run_with_shorter_retention(std::nullopt);
  expect_complete_calls("call", 20);
}

TEST_F(RetentionHorizonTest, NewCallsOnIndexNodesWithAShorterRetentionExpireNoCallOfReturningReplicas) {
  run_with_shorter_retention(30 * kSecond);
  expect_complete_calls("call", 20);
}

TEST_F(RetentionHorizonTest, CallsThatExpiredOnNewIndexNodesExpireNoCallOfReturningReplicas) {
  run_with_shorter_retention(90 * kSecond);
  expect_complete_calls("call", 20);

  for (int number = 1; number <= 6; ++number) {
    SimulatedNode& node = get_node("index" + std::to_string(number));
    node.kill_process();
    node.start_process();
  }
  cluster->run_for(kMinute);
  expect_complete_calls("call", 20);
}

TEST_F(RetentionHorizonTest, CallsThatExpiredOnNewIndexNodesAreRecordedAsLost) {
  run_with_shorter_retention(90 * kSecond);
  for (const std::string name : {"index4", "index5", "index6"}) {
    const auto alerts = get_status(name).alerts();
    EXPECT_EQ(std::ranges::count(alerts, "index_rows_lost", &pb::Alert::kind), 1) << name;
  }
}

}  // namespace
}  // namespace callcap

#include "index/row.h"
#include "index/rpc_methods.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class PreviousReleaseTest : public IndexFixture {
 protected:
  // Release 0.3.0 does not set reads_all_records.
  Status read_as_previous_release(const TestLeg& leg) {
    pb::ReadRowsRequest request;
    request.mutable_selection()->add_keys(make_leg_key(leg.get_id()));
    return run_task(get_node("client").get_context().peers.call_rpc("index1", kReadRows, request, kSecond))
        .status();
  }

  void register_as_previous_release(const std::string& name) {
    pb::NodeInfo info = get_node(name).get_info();
    info.clear_storage_format_version();
    cluster->get_membership().register_node(info);
  }

  void set_retention(const std::vector<std::string>& names, Duration retention) {
    for (const std::string& name : names) get_node(name).get_context().retention = retention;
  }

  const std::vector<std::string> replicas = {"index1", "index2", "index3"};
};

TEST_F(PreviousReleaseTest, GetsNoRowWhosePacketsOrGapsItWouldOmit) {
  start_cluster();
  const TestLeg plain = make_leg("plain");
  const TestLeg divided = make_leg("divided");
  for (const TestLeg& leg : {plain, divided}) publish_call(leg);
  pb::Record record = divided.make_fragment("relay", cluster->get_time(), 3);
  pb::FragmentRecord& fragment = *record.mutable_fragment();
  add_packet_index(*fragment.mutable_partial_runs(), fragment.track_keys(0), 300);
  get_publisher("relay").publish_record(record);
  cluster->run_for(kMinute);
  EXPECT_EQ(read_as_previous_release(plain), absl::OkStatus());
  EXPECT_THAT(get_message(read_as_previous_release(divided)), testing::HasSubstr("ask an upgraded node"));
  EXPECT_EQ(find_call("divided").state(), pb::Manifest::SEALED);

  register_as_previous_release("index2");
  EXPECT_EQ(read_as_previous_release(divided), absl::OkStatus());
}

TEST_F(PreviousReleaseTest, NewNodesWithAShorterRetentionExpireNoCall) {
  start_cluster();
  for (const std::string& name : replicas) register_as_previous_release(name);
  publish_calls("call", 20);
  cluster->run_for(4 * kMinute);
  const std::vector<std::string> new_nodes = {"index4", "index5", "index6"};
  for (const std::string& name : new_nodes) add_index_node(name);
  set_retention(new_nodes, kMinute);
  cluster->run_for(2 * kMinute);
  set_retention(new_nodes, cluster->get_options().retention);
  for (const std::string& name : replicas) cluster->get_membership().register_node(get_node(name).get_info());
  cluster->run_for(10 * kSecond);
  get_node("index1").kill_process();
  expect_complete_calls("call", 20);
}

TEST_F(PreviousReleaseTest, RetentionOfTheLastUpgradedNodeAppliesFromItsRegistration) {
  start_cluster(3, {.retention = 2 * kMinute});
  register_as_previous_release("index3");
  publish_calls("call", 1);
  cluster->run_for(5 * kMinute);
  pb::NodeInfo upgraded_node = get_node("index3").get_info();
  upgraded_node.mutable_retention()->set_calls(kDay);
  cluster->get_membership().register_node(upgraded_node);
  cluster->run_for(10 * kSecond);
  set_retention({"index1", "index2", "index3", "client"}, kDay);
  expect_complete_calls("call", 1);
}

TEST_F(PreviousReleaseTest, ExpiredRowsAreHiddenDuringTheUpgradeAndRemovedAfterIt) {
  start_cluster(3, {.retention = 2 * kMinute});
  register_as_previous_release("index3");
  publish_calls("call", 1);
  cluster->run_for(5 * kMinute);
  EXPECT_THAT(find_calls("call0").value(), testing::IsEmpty());
  EXPECT_THAT(search_call_ids({}), testing::IsEmpty());
  cluster->get_membership().register_node(get_node("index3").get_info());
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(list_keys("index1", make_table_prefix(Table::kLegs)), testing::IsEmpty());
}

}  // namespace
}  // namespace callcap

#include "index/row.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

// The registration that release 0.3.0 left in etcd has no retention.
class UnregisteredRetentionTest : public IndexFixture {
 protected:
  void register_without_retention(const std::string& name) {
    pb::NodeInfo info = get_node(name).get_info();
    info.clear_storage_format_version();
    cluster->get_membership().register_node(info);
  }

  void set_retention(const std::vector<std::string>& names, Duration retention) {
    for (const std::string& name : names) get_node(name).get_context().retention = retention;
  }

  const std::vector<std::string> replicas = {"index1", "index2", "index3"};
};

TEST_F(UnregisteredRetentionTest, NewNodesWithAShorterRetentionExpireNoCall) {
  start_cluster();
  for (const std::string& name : replicas) register_without_retention(name);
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

TEST_F(UnregisteredRetentionTest, RetentionOfTheLastUpgradedNodeAppliesFromItsRegistration) {
  start_cluster(3, {.retention = 2 * kMinute});
  register_without_retention("index3");
  publish_calls("call", 1);
  cluster->run_for(5 * kMinute);
  pb::NodeInfo upgraded_node = get_node("index3").get_info();
  upgraded_node.mutable_retention()->set_calls(kDay);
  cluster->get_membership().register_node(upgraded_node);
  cluster->run_for(10 * kSecond);
  set_retention({"index1", "index2", "index3", "client"}, kDay);
  expect_complete_calls("call", 1);
}

TEST_F(UnregisteredRetentionTest, ExpiredRowsAreHiddenDuringTheUpgradeAndRemovedAfterIt) {
  start_cluster(3, {.retention = 2 * kMinute});
  register_without_retention("index3");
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

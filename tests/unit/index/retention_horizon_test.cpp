#include "index/row.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class RetentionHorizonTest : public IndexFixture {};

// As on an empty etcd, the new nodes know of no node with a longer retention.
TEST_F(RetentionHorizonTest, EmptyIndexNodesWithAShorterRetentionExpireNoCallOfReturningReplicas) {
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
  for (const std::string& name : new_nodes)
    get_node(name).get_context().retention = cluster->get_options().retention;
  for (const std::string& name : replicas) get_node(name).start_process();
  cluster->run_for(kMinute);
  expect_complete_calls("call", 20);
}

}  // namespace
}  // namespace callcap

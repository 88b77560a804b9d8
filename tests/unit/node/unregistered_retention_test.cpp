#include "store/segment.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

// Has a sealed call on three upgraded nodes, and a retention of 20 minutes.
class UnregisteredRetentionTest : public NodeFixture {
 protected:
  UnregisteredRetentionTest() {
    start_cluster({.retention = 20 * kMinute});
    send_call("call");
    cluster->run_for(kMinute);
    location = find_calls("call").at(0).fragments(0).fragment().location();
  }

  // The registration that release 0.3.0 left in etcd has no retention.
  void add_node_without_retention(const std::string& name, const std::string& roles) {
    add_node(name, roles);
    pb::NodeInfo info = get_node(name).get_info();
    info.clear_storage_format_version();
    cluster->get_membership().register_node(info);
  }

  void set_upgraded_retention(Duration retention) {
    for (const char* name : {"index1", "index2", "index3"})
      get_node(name).get_context().retention = retention;
  }

  bool is_readable() {
    return get_node("index3").run_task(get_roles("index3").get_store_client().read_block(location)).ok();
  }

  size_t count_chunks() { return get_node("index3").get_disk().list_files(kChunkDirectory).value().size(); }

  pb::BlockLocation location;
};

TEST_F(UnregisteredRetentionTest, ShorterRetentionOfAllUpgradedNodesRemovesNoChunk) {
  add_node_without_retention("store", "store");
  set_upgraded_retention(kMinute);
  cluster->run_for(10 * kMinute);
  EXPECT_TRUE(is_readable());
  set_upgraded_retention(20 * kMinute);
  expect_complete_call("call");
}

TEST_F(UnregisteredRetentionTest, UnreachableNodeDelaysTheExpiryUntilItIsDecommissioned) {
  add_node_without_retention("store", "store");
  get_node("store").lose_power();
  set_upgraded_retention(kMinute);
  cluster->run_for(10 * kMinute);
  EXPECT_TRUE(is_readable());
  ASSERT_TRUE(get_node("index3").run_task(cluster->get_membership().decommission_node("store", false)).ok());
  cluster->run_for(kMinute);
  EXPECT_EQ(count_chunks(), 0u);
}

}  // namespace
}  // namespace callcap::testing

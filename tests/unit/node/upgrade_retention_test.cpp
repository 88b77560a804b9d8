#include "store/segment.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

// Has a sealed call on three upgraded nodes, and a retention of 20 minutes.
class UpgradeRetentionTest : public NodeFixture {
 protected:
  UpgradeRetentionTest() {
    start_cluster({.retention = 20 * kMinute});
    send_call("call");
    cluster->run_for(kMinute);
    location = find_calls("call").at(0).fragments(0).fragment().location();
  }

  void add_previous_release(const std::string& name, const std::string& roles) {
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

  bool has_expiry_alert() {
    const StatusOr<pb::NodeStatus> status = get_node("index3").run_task(
        get_node("index3").get_context().peers.call_rpc("index3", kGetNodeStatus, {}, kSecond));
    return std::ranges::count(status.value().alerts(), "expiry_delayed", &pb::Alert::kind) > 0;
  }

  size_t count_chunks() { return get_node("index3").get_disk().list_files(kChunkDirectory).value().size(); }

  pb::BlockLocation location;
};

TEST_F(UpgradeRetentionTest, ShorterRetentionOfAllUpgradedNodesRemovesNoChunk) {
  add_previous_release("store", "store");
  set_upgraded_retention(kMinute);
  cluster->run_for(10 * kMinute);
  EXPECT_TRUE(is_readable());
  EXPECT_TRUE(has_expiry_alert());
  set_upgraded_retention(20 * kMinute);
  expect_complete_call("call");
  EXPECT_FALSE(has_expiry_alert());
}

TEST_F(UpgradeRetentionTest, OneLongerRetentionOfThePreviousReleaseRetainsTheChunks) {
  for (const char* name : {"store1", "store2"}) add_previous_release(name, "store");
  get_node("store1").get_context().retention = kMinute;
  set_upgraded_retention(kMinute);
  cluster->run_for(10 * kMinute);
  EXPECT_TRUE(is_readable());
}

TEST_F(UpgradeRetentionTest, EqualRetentionExpiresChunksDuringTheUpgrade) {
  add_previous_release("store", "store");
  cluster->run_for(23 * kMinute);
  EXPECT_EQ(count_chunks(), 0u);
  EXPECT_FALSE(has_expiry_alert());
}

TEST_F(UpgradeRetentionTest, UnreachablePreviousReleaseDelaysTheExpiryUntilItIsDecommissioned) {
  add_previous_release("store", "store");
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

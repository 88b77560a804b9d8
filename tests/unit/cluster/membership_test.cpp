#include <gtest/gtest.h>

#include "cluster/etcd_client.h"
#include "cluster/registration.h"
#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

pb::NodeInfo make_node(const std::string& name, const std::string& address) {
  pb::NodeInfo node;
  node.set_name(name);
  node.add_addresses()->set_address(address);
  return node;
}

bool is_owned(const pb::NodeInfo& node, const char* address, Timestamp time) {
  return ClusterView({}).replace_node(node)->get_topology()->find_owner(*parse_ip_address(address), time) !=
         nullptr;
}

TEST(Registration, KeepsTheHistoryOfAddresses) {
  pb::NodeInfo node = merge_registration({}, make_node("relay", "198.18.0.1"), 100);
  EXPECT_EQ(merge_registration(node, make_node("relay", "198.18.0.1"), 150).SerializeAsString(),
            node.SerializeAsString());
  node = merge_registration(node, make_node("relay", "198.18.0.2"), 200);
  EXPECT_TRUE(is_owned(node, "198.18.0.1", 199));
  EXPECT_FALSE(is_owned(node, "198.18.0.1", 200));
  EXPECT_TRUE(is_owned(node, "198.18.0.2", 200));
  EXPECT_EQ(node.registered_at(), 100);
}

TEST(Registration, CorrectsTheTimesOfAClockThatWasAhead) {
  pb::NodeInfo node = merge_registration({}, make_node("relay", "198.18.0.1"), 32 * kDay);
  node = merge_settings(node, make_node("relay", "198.18.0.2"));
  node = merge_registration(node, make_node("relay", "198.18.0.1"), 100);
  EXPECT_EQ(node.addresses_size(), 1);
  EXPECT_TRUE(is_owned(node, "198.18.0.1", 100));
  EXPECT_EQ(node.registered_at(), 100);
}

TEST(Registration, DecommissioningSurvivesARestart) {
  pb::NodeInfo node = make_decommissioned(merge_registration({}, make_node("relay", "198.18.0.1"), 100), 200);
  node = merge_registration(node, make_node("relay", "198.18.0.1"), 300);
  EXPECT_TRUE(node.is_decommissioned());
  EXPECT_TRUE(is_owned(node, "198.18.0.1", 150));
  EXPECT_FALSE(is_owned(node, "198.18.0.1", 350));
}

TEST(Registration, KeepsTheTimeWithTheSnifferRole) {
  pb::NodeInfo store = make_node("gateway", "198.18.0.1");
  pb::NodeInfo sniffer = store;
  sniffer.set_is_sniffer(true);
  pb::NodeInfo node = merge_registration({}, store, 100);
  EXPECT_EQ(get_sniffer_range(node), std::nullopt);
  node = merge_registration(merge_settings(node, sniffer), sniffer, 200);
  EXPECT_EQ(get_sniffer_range(node), TimeRange(200, kMaxTimestamp));
  EXPECT_EQ(get_sniffer_range(make_decommissioned(node, 250)), TimeRange(200, 250));
  node = merge_registration(merge_settings(node, store), store, 300);
  EXPECT_EQ(get_sniffer_range(merge_registration(node, store, 400)), TimeRange(200, 300));
}

TEST(Registration, OrdersTheEntriesOfANode) {
  const pb::NodeInfo first = merge_registration({}, make_node("relay", "198.18.0.1"), 100);
  const pb::NodeInfo second = merge_registration(first, make_node("relay", "198.18.0.2"), 200);
  EXPECT_TRUE(is_outdated(first, second));
  EXPECT_FALSE(is_outdated(second, first));
  EXPECT_FALSE(is_outdated(second, second));
  EXPECT_TRUE(is_outdated(second, make_decommissioned(first, 150)));
}

TEST(Registration, DistinguishesDiskSpaceFromOtherChanges) {
  pb::NodeInfo node = make_node("relay", "198.18.0.1");
  const std::string original = node.SerializeAsString();
  set_disk_space(node, {}, {.total_bytes = 1000, .free_bytes = 500});
  EXPECT_TRUE(differ_only_in_disk_space(node.SerializeAsString(), original));
  EXPECT_FALSE(differ_only_in_disk_space(node.SerializeAsString(), ""));
  node.add_addresses()->set_address("198.18.0.2");
  EXPECT_FALSE(differ_only_in_disk_space(node.SerializeAsString(), original));
}

TEST(Peers, SuspectsANodeUntilItAnswersAProbe) {
  SimulatedCluster cluster;
  const auto create_no_roles = [](NodeContext& /*context*/) { return nullptr; };
  SimulatedNode& client = cluster.add_node(make_node("client", "198.18.0.1"), create_no_roles);
  SimulatedNode& server = cluster.add_node(make_node("server", "198.18.0.2"), create_no_roles);
  Peers& peers = client.get_context().peers;
  server.set_paused(true);
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      client.run_task(peers.call_rpc("server", kGetNodeStatus, {}, kSecond)).status()));
  cluster.run_for(kMinute);
  EXPECT_TRUE(peers.is_suspected("server"));
  server.set_paused(false);
  cluster.run_for(4 * kSecond);
  EXPECT_FALSE(peers.is_suspected("server"));
}

TEST(EtcdUrl, RequiresHttpsAndAPort) {
  EXPECT_EQ(parse_etcd_url(" https://[2001:db8::1]:2379/ ")->text, "https://[2001:db8::1]:2379");
  EXPECT_EQ(parse_etcd_url("https://etcd.example:2379")->port, 2379);
  for (const char* text : {"http://etcd.example:2379", "https://etcd.example", "https://etcd.example:70000"})
    EXPECT_FALSE(parse_etcd_url(text).ok()) << text;
}

}  // namespace
}  // namespace callcap

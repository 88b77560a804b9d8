#include "store/format_upgrade.h"

#include <gtest/gtest.h>

#include "cluster/storage_format.h"
#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

constexpr uint32_t kPreviousVersion = kStorageFormatVersion - 1;

// Has 20 store nodes, "node0" to "node19".
class FormatUpgradeTest : public testing::Test {
 protected:
  FormatUpgradeTest() {
    for (int index = 0; index < 20; ++index) {
      pb::NodeInfo info;
      info.set_name("node" + std::to_string(index));
      info.set_is_store(true);
      cluster.add_node(info, [](NodeContext& context) { return std::make_shared<FormatUpgrade>(context); });
    }
    cluster.run_for(kSecond);
  }

  void set_outdated(const std::string& name, bool is_reader = true) {
    pb::NodeInfo info = *cluster.get_membership().get_view()->find_node(name);
    info.set_storage_format_version(kPreviousVersion);
    info.set_is_store(is_reader);
    info.set_lacks_api(true);
    cluster.get_membership().register_node(info);
  }

  // Returns the last choice of a writer that opens a segment each minute.
  uint32_t write_segments(int count) {
    uint32_t version = 0;
    for (int index = 0; index < count; ++index) {
      cluster.run_for(kMinute);
      version = cluster.get_node("node0").get_roles<FormatUpgrade>()->choose_version();
    }
    return version;
  }

  SimulatedCluster cluster;
};

TEST_F(FormatUpgradeTest, WaitsForAnOutdatedNodeOnlyWhileItAnswers) {
  set_outdated("node1");
  EXPECT_EQ(write_segments(15), kPreviousVersion);
  cluster.get_node("node1").set_paused(true);
  EXPECT_EQ(write_segments(9), kPreviousVersion);
  EXPECT_EQ(write_segments(4), kStorageFormatVersion);
  cluster.get_node("node1").set_paused(false);
  EXPECT_EQ(write_segments(1), kPreviousVersion);
}

TEST_F(FormatUpgradeTest, WaitsForManyOutdatedNodesThatAreCutOff) {
  for (const char* name : {"node1", "node2", "node3"}) {
    set_outdated(name);
    cluster.set_node_isolated(name, true);
  }
  EXPECT_EQ(write_segments(15), kPreviousVersion);
}

TEST_F(FormatUpgradeTest, DoesNotWaitForANodeThatReadsNoSegment) {
  set_outdated("node1", /*is_reader=*/false);
  EXPECT_EQ(write_segments(1), kStorageFormatVersion);
}

}  // namespace
}  // namespace callcap

#include "cluster/peer_connector.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

TEST(PeerConnector, ProbesEachPairOnceAndAgainBeforeItsConnectionIsIdle) {
  SimulatedCluster cluster({});
  const auto add_node = [&](int number) {
    pb::NodeInfo info;
    info.set_name("node" + std::to_string(number));
    info.set_is_index(number == 0);
    cluster.add_node(info, [](NodeContext& context) {
      context.loop.spawn_task(keep_peers_connected(context));
      return nullptr;
    });
  };
  const auto count_probes = [&](Duration duration) {
    cluster.run_for(duration);
    return std::exchange(cluster.get_links().request_counts[kProbe.name], 0);
  };
  for (int number = 0; number < 10; ++number) add_node(number);
  EXPECT_EQ(count_probes(kMinute), 45U + 9);
  add_node(10);
  EXPECT_EQ(count_probes(10 * kMinute), 10U + 1);
  EXPECT_EQ(count_probes(9 * kMinute), 55U + 10);
}

}  // namespace
}  // namespace callcap

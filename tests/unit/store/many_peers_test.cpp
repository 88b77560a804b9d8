// Each of several relays has one call with each of several gateways, and a proxy has the SIP of all calls.

#include <gmock/gmock.h>

#include "store/store_rpc.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

constexpr int kNodeCount = 10;  // Of relays, and of gateways.
constexpr int kCallCount = kNodeCount * kNodeCount;

IpAddress get_address(int node) { return *parse_ip_address("198.18.0." + std::to_string(node + 1)); }
std::string get_name(int node) {
  return (node < kNodeCount ? "media_relay" : "media_gateway") + std::to_string(node);
}

class ManyPeersTest : public testing::Test {
 protected:
  ManyPeersTest() {
    for (int node = 0; node < 2 * kNodeCount; ++node) {
      pb::NodeInfo info;
      info.set_name(get_name(node));
      info.set_is_sniffer(true);
      info.add_addresses()->set_address(format_ip_address(get_address(node)));
      cluster.add_store(info);
    }
    pb::NodeInfo hub;
    hub.set_name("hub");
    hub.set_is_index(true);
    cluster.add_client(hub);
    cluster.run_for(2 * kSliceDuration);
  }

  void write_fragment(const std::string& node, uint64_t call, int64_t slice, FragmentOrigin origin) {
    origin.is_live = true;
    const Track track = {.key = 1, .interface = {"core"}, .is_signaling = true, .packets = {{0, 0, 100}}};
    cluster.start_write({.leg = {call, call},
                         .node = node,
                         .slice = slice,
                         .tracks = {track},
                         .payloads = SharedBytes(make_random_bytes(100, call))},
                        origin);
  }

  // Returns the number of direct queries. Expects one block per call, of which `relay_block_count` are on
  // relays.
  uint64_t write_slice(size_t relay_track_count, size_t gateway_track_count, int relay_block_count) {
    const double initial_count = cluster.sum_metric("store_blocks_total");
    const double initial_relay_count = cluster.sum_metric("store_blocks_total", "media_relay");
    const int64_t slice = cluster.run_until_emission();
    for (int call = 0; call < kCallCount; ++call) {
      const int relay = call / kNodeCount, gateway = kNodeCount + call % kNodeCount;
      const RtpRoute route = {.addresses = {get_address(relay), get_address(gateway)}};
      write_fragment(get_name(relay), call + 1, slice, {.rtp_routes = std::vector(relay_track_count, route)});
      write_fragment(get_name(gateway), call + 1, slice,
                     {.rtp_routes = std::vector(gateway_track_count, route)});
      write_fragment("relay", call + 1, slice, {.media_nodes = {get_name(relay), get_name(gateway)}});
    }
    cluster.finish_writes();
    EXPECT_EQ(cluster.sum_metric("store_blocks_total") - initial_count, kCallCount);
    EXPECT_EQ(cluster.sum_metric("store_blocks_total", "media_relay") - initial_relay_count,
              relay_block_count);
    return std::exchange(cluster.get_links().request_counts[kGetPlan.name], 0);
  }

  StoreCluster cluster{0, {.min_bundling_node_count = 0}};
};

TEST_F(ManyPeersTest, NodesAskForRanksOnlyWhenACallChangesOrTheAnswerIsOld) {
  EXPECT_EQ(write_slice(4, 2, kCallCount), 2 * kCallCount);
  EXPECT_EQ(write_slice(4, 2, kCallCount), 0);
  EXPECT_EQ(write_slice(2, 4, 0), 2 * kCallCount);
  uint64_t query_count = 0;
  for (int slice = 0; slice < 14; ++slice) query_count += write_slice(2, 4, 0);
  EXPECT_EQ(query_count, 2 * kCallCount);
  EXPECT_TRUE(cluster.are_all_readable());
}

}  // namespace
}  // namespace callcap

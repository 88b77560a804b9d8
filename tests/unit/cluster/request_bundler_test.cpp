#include "cluster/request_bundler.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

// The response's name is that of the answering node, and its help text that of the request.
constexpr RpcMethod<pb::Metric, pb::Metric> kEcho{"test.echo", RpcDelivery::kDeferred};
constexpr Duration kTimeout = 3 * kSecond;
constexpr int kNodeCount = kMinBundlingNodeCount;

class RequestBundlerTest : public ::testing::Test {
 protected:
  using Response = Future<StatusOr<pb::Metric>>;

  RequestBundlerTest() {
    add_node("hub");
    for (int number = 1; number < kNodeCount; ++number) add_node(std::to_string(number));
  }

  void add_node(const std::string& name) {
    pb::NodeInfo info;
    info.set_name(name);
    info.set_is_index(name == "hub");
    cluster.add_node(info, [](NodeContext& context) {
      register_rpc(context.network, kEcho, [&context](pb::Metric request) -> Task<StatusOr<pb::Metric>> {
        if (request.help() == "invalid") co_return absl::InvalidArgumentError("invalid help");
        request.set_name(context.name);
        co_return request;
      });
      return nullptr;
    });
  }

  Response send_echo(const std::string& sender, const std::string& destination,
                     const std::string& text = "") {
    NodeContext& context = cluster.get_node(sender).get_context();
    pb::Metric request;
    request.set_help(text);
    return start_task(context.loop,
                      context.peers.call_bundled_rpc(sender, destination, kEcho, request, kTimeout));
  }

  static bool is_answered(const Response& response) {
    return response.is_ready() && response.get_value().ok();
  }
  uint64_t take_request_count(const char* method) {
    return std::exchange(cluster.get_links().request_counts[method], 0);
  }

  SimulatedCluster cluster;
};

TEST_F(RequestBundlerTest, SendsOneMessagePerSenderAndOnePerDestination) {
  std::map<std::pair<std::string, std::string>, Response> responses;
  for (const std::string sender : {"1", "2", "3", "hub"}) {
    for (const auto& [destination, node] : cluster.get_nodes())
      responses.emplace(std::pair(sender, destination), send_echo(sender, destination, sender));
  }
  cluster.run_for(500 * kMillisecond);
  for (const auto& [nodes, response] : responses) {
    ASSERT_TRUE(is_answered(response));
    EXPECT_EQ(std::pair(response.get_value()->help(), response.get_value()->name()), nodes);
  }
  EXPECT_EQ(take_request_count(kDeliverBundleMethod), 4U + kNodeCount - 1);
  EXPECT_EQ(take_request_count(kEcho.name), 0U);
}

TEST_F(RequestBundlerTest, BodyForThreeDestinationsReachesTheHubOnce) {
  std::string text;
  while (text.size() < 8000) text += static_cast<char>(cluster.generate_uniform(' ', '~'));
  std::vector<Response> responses;
  for (const char* destination : {"2", "3", "4"}) responses.push_back(send_echo("1", destination, text));
  cluster.run_for(50 * kMillisecond);
  EXPECT_LT(cluster.get_links().byte_counts[kDeliverBundleMethod], text.size());
  cluster.run_for(kSecond);
  for (const Response& response : responses) EXPECT_EQ(response.get_value().value().help(), text);
  EXPECT_EQ(take_request_count(kEcho.name), 0U);
}

TEST_F(RequestBundlerTest, SendsDirectlyAroundAPausedHub) {
  cluster.get_node("hub").set_paused(true);
  const Response first = send_echo("1", "2");
  cluster.run_for(1500 * kMillisecond);
  EXPECT_TRUE(is_answered(first));
  cluster.run_for(2 * kSecond);
  const Response second = send_echo("1", "2");
  cluster.run_for(50 * kMillisecond);
  EXPECT_TRUE(is_answered(second));
}

TEST_F(RequestBundlerTest, SendsDirectlyToANodeThatTheHubCannotReach) {
  cluster.set_link_blocked("hub", "2", true);
  const Response blocked = send_echo("1", "2");
  const Response other = send_echo("1", "3");
  cluster.run_for(1100 * kMillisecond);
  EXPECT_TRUE(is_answered(blocked));
  EXPECT_TRUE(is_answered(other));
  EXPECT_EQ(take_request_count(kEcho.name), 1U);
}

TEST_F(RequestBundlerTest, SuspectsAPausedDestinationWithinTheTimeout) {
  cluster.get_node("2").set_paused(true);
  const Response response = send_echo("1", "2");
  cluster.run_for(kTimeout + kMillisecond);
  ASSERT_TRUE(response.is_ready());
  EXPECT_TRUE(absl::IsDeadlineExceeded(response.get_value().status()));
  const Peers& peers = cluster.get_node("1").get_context().peers;
  EXPECT_TRUE(peers.is_suspected("2"));
  EXPECT_FALSE(peers.is_suspected("hub"));
}

TEST_F(RequestBundlerTest, ReturnsTheErrorOfTheHandler) {
  const Response response = send_echo("1", "2", "invalid");
  cluster.run_for(500 * kMillisecond);
  ASSERT_TRUE(response.is_ready());
  EXPECT_TRUE(absl::IsInvalidArgument(response.get_value().status()));
}

TEST_F(RequestBundlerTest, SendsNoBundleWithALargeRequest) {
  const Response response = send_echo("1", "2", std::string(size_t{1} << 20, 'x'));
  cluster.run_for(50 * kMillisecond);
  EXPECT_TRUE(is_answered(response));
  EXPECT_EQ(take_request_count(kDeliverBundleMethod), 0U);
}

}  // namespace
}  // namespace callcap

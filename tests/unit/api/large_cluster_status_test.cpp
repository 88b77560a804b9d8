#include <fmt/format.h>

#include "api/cluster_metrics.h"
#include "api/status_json.h"
#include "client/status_report.h"
#include "cluster/maintenance.h"
#include "simulator/simulated_cluster.h"
#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;
using testing::Not;

// 1,000 API nodes, of which every 50th is down and every 10th has a warning. The first three are index nodes.
class LargeClusterStatusTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 1000;

  LargeClusterStatusTest() {
    for (int number = 0; number < kNodeCount; ++number) {
      pb::NodeInfo info;
      info.set_name(get_name(number));
      info.set_is_index(number < 3);
      info.set_is_store(true);
      SimulatedNode& node = cluster.add_node(info, [=, this](NodeContext& context) {
        serve_status(context, number % 10 == 5);
        if (info.is_index()) serve_cluster_metrics(context);
        return nullptr;
      });
      if (number % 50 == 49) node.lose_power();
    }
    cluster.run_for(kSecond);
  }

  static std::string get_name(int number) { return fmt::format("node{:03}", number); }

  void serve_status(NodeContext& context, bool has_warning) {
    register_rpc(context.network, kGetNodeStatus,
                 [=, this](pb::Empty /*request*/) -> Task<StatusOr<pb::NodeStatus>> {
                   ++request_count;
                   pb::NodeStatus status;
                   status.set_is_ready(true);
                   add_metric(status, "store_chunks", "", 7);
                   if (has_warning) raise_alert(status, "disk_almost_full", "under 1/8 is free");
                   co_return status;
                 });
  }

  nlohmann::ordered_json get_status() {
    SimulatedNode& node = cluster.get_node("node000");
    return make_status_json(node.get_context(), *node.run_task(cache.get_report(node.get_context(), index)),
                            true);
  }

  std::string get_metrics(int number) {
    SimulatedNode& node = cluster.get_node(get_name(number));
    ClusterMetrics metrics;
    return node.run_task(metrics.get_text(node.get_context()));
  }

  SimulatedCluster cluster;
  FakeIndex index;
  ClusterReportCache cache;
  int request_count = 0;
};

TEST_F(LargeClusterStatusTest, DoesNotWaitForNodesThatAreKnownToBeDown) {
  get_status();
  cluster.run_for(10 * kSecond);
  const Timestamp start = cluster.get_time();
  const auto status = get_status();
  EXPECT_LT(cluster.get_time() - start, 100 * kMillisecond);
  EXPECT_EQ(status["nodes"][48]["state"], "ready");
  EXPECT_EQ(status["nodes"][49]["state"], "down");
}

TEST_F(LargeClusterStatusTest, FrequentRequestsShareAReport) {
  for (int count = 0; count < 5; ++count) get_status();
  EXPECT_EQ(request_count, 980);
  cluster.run_for(3 * kSecond);
  get_status();
  EXPECT_EQ(request_count, 2 * 980);
}

TEST_F(LargeClusterStatusTest, TextHasProblemsFirstAndDetailsOnRequest) {
  const auto status = get_status();
  const std::string text = format_status_report(status, {});
  EXPECT_LT(std::ranges::count(text, '\n'), 45) << text;
  EXPECT_THAT(text,
              testing::ContainsRegex("980 of 1000 nodes ready, 20 down.*Problems.*and 17 more \\[node_down\\]"
                                     ".*Warnings.*and 97 more \\[disk_almost_full\\].*node999 "));
  EXPECT_THAT(format_status_report(status, {.lists_all = true}), HasSubstr("node995: under 1/8 is free"));
  EXPECT_THAT(format_status_report(status, {.node = "node995"}),
              testing::AllOf(HasSubstr("node995: under 1/8 is free"), Not(HasSubstr("node005"))));
}

TEST_F(LargeClusterStatusTest, EveryApiNodeReportsAllAlertsAndOneCollectsThem) {
  for (int number = 100; number < 110; ++number) {
    EXPECT_THAT(
        get_metrics(number),
        testing::AllOf(
            HasSubstr(
                R"(callcap_cluster_alert{node="node995",kind="disk_almost_full",severity="warning"} 1)"),
            HasSubstr(R"(callcap_cluster_node_up{node="node049"} 0)")));
  }
  EXPECT_EQ(request_count, 980);
  cluster.get_node("node000").lose_power();
  EXPECT_THAT(get_metrics(100), HasSubstr(R"(callcap_cluster_node_up{node="node000"} 0)"));
}

TEST_F(LargeClusterStatusTest, NodeInMaintenanceRaisesNoAlertUntilItsWindowEnds) {
  pb::MaintenanceWindow window;
  window.mutable_range()->set_end(cluster.get_time() + kMinute);
  SimulatedNode& node = cluster.get_node("node000");
  const pb::MaintenanceSchedule schedule =
      replace_maintenance_window({}, "node049", window, cluster.get_time());
  ASSERT_TRUE(node.run_task(node.get_context().membership.update_maintenance(schedule)).ok());
  const std::string alert = R"(node="node049",kind="node_down")";
  EXPECT_THAT(get_metrics(0),
              testing::AllOf(Not(HasSubstr(alert)),
                             HasSubstr(R"(callcap_cluster_node_maintenance{node="node049"} 1)")));
  EXPECT_THAT(format_status_report(get_status(), {}), HasSubstr("down, maintenance until"));
  cluster.run_for(kMinute);
  EXPECT_THAT(get_metrics(0), HasSubstr(alert));
}

}  // namespace
}  // namespace callcap::test

#include "cluster/maintenance.h"

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

class MaintenanceTest : public testing::Test {
 protected:
  MaintenanceTest() {
    pb::NodeInfo info;
    info.set_name("api");
    cluster.add_node(info, [](NodeContext& /*context*/) { return nullptr; });
  }

  NodeContext& get_context() { return cluster.get_node("api").get_context(); }

  pb::MaintenanceSchedule make_schedule(const std::string& node, Duration duration) {
    pb::MaintenanceWindow window;
    window.mutable_range()->set_end(cluster.get_time() + duration);
    return replace_maintenance_window(get_context().membership.get_view()->get_state().maintenance(), node,
                                      window, cluster.get_time());
  }

  Status store_schedule(const pb::MaintenanceSchedule& schedule) {
    return cluster.get_node("api").run_task(get_context().membership.update_maintenance(schedule));
  }

  SimulatedCluster cluster;
};

TEST_F(MaintenanceTest, WindowExpiresAndIsThenRemoved) {
  ASSERT_TRUE(store_schedule(make_schedule("relay1", kMinute)).ok());
  EXPECT_TRUE(is_in_maintenance(get_context(), "relay1"));
  EXPECT_FALSE(is_in_maintenance(get_context(), "relay2"));
  cluster.run_for(kMinute);
  EXPECT_FALSE(is_in_maintenance(get_context(), "relay1"));
  EXPECT_EQ(make_schedule("relay2", kMinute).entries_size(), 1);
}

TEST_F(MaintenanceTest, OnlyOneSuccessorOfAScheduleIsStored) {
  const pb::MaintenanceSchedule second = make_schedule("relay2", kMinute);
  ASSERT_TRUE(store_schedule(make_schedule("relay1", kMinute)).ok());
  EXPECT_TRUE(absl::IsAborted(store_schedule(second)));
  EXPECT_FALSE(is_in_maintenance(get_context(), "relay2"));
}

}  // namespace
}  // namespace callcap

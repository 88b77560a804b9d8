#include "rules/standalone_rules.h"

#include <gtest/gtest.h>

#include "rules/rule_follower.h"
#include "rules/rule_store.h"
#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

struct NodeRules {
  explicit NodeRules(NodeContext& context)
      : standalone_rules(context), follower(context, &standalone_rules) {}

  StandaloneRules standalone_rules;
  RuleFollower follower;
};

// The node "solo" follows a fake index that has `index_rules`.
class StandaloneRulesTest : public testing::Test {
 protected:
  StandaloneRulesTest() {
    pb::Rule& rule = index_rules.emplace_back();
    rule.set_id(7);
    rule.set_finding(kAnyFinding);
    start_node(/*is_standalone=*/true);
  }

  // Keeps the synced content of the previous node's disk.
  void start_node(bool is_standalone) {
    SimulatedDisk::Snapshot disk;
    if (cluster) {
      get_node().lose_power();
      disk = get_node().get_disk().take_snapshot();
    }
    cluster.emplace(SimulationOptions{.is_standalone = is_standalone});
    pb::NodeInfo info;
    info.set_name("solo");
    info.set_is_index(true);
    cluster->add_node(info, [this](NodeContext& context) {
      register_rpc(context.network, kFollowRules, [&](pb::RuleCursor) { return get_update(context); });
      return std::make_shared<NodeRules>(context);
    });
    get_node().kill_process();
    get_node().get_disk().restore_snapshot(disk);
    get_node().start_process();
    cluster->run_for(kSecond);
  }

  Task<StatusOr<pb::RuleUpdate>> get_update(NodeContext& context) {
    co_await sleep_for(context.loop, kSecond);
    pb::RuleUpdate update;
    update.mutable_rules()->Assign(index_rules.begin(), index_rules.end());
    update.set_confirmed_at(context.clock.get_time());
    co_return update;
  }

  SimulatedNode& get_node() { return cluster->get_node("solo"); }

  size_t count_applied_rules() {
    RuleFollower& follower = get_node().get_roles<NodeRules>()->follower;
    const size_t rule_count =
        get_node().run_task(follower.wait_for_rules(cluster->get_time()))->get_finding_rules().size();
    cluster->run_for(5 * kSecond);
    return rule_count;
  }

  int count_alerts() {
    pb::NodeStatus status;
    get_node().get_roles<NodeRules>()->standalone_rules.report_status(status);
    return status.alerts_size();
  }

  std::vector<pb::Rule> index_rules;
  std::optional<SimulatedCluster> cluster;
};

TEST_F(StandaloneRulesTest, ApplyInAClusterUntilItsIndexHasThem) {
  ASSERT_EQ(count_applied_rules(), 1u);
  EXPECT_EQ(count_alerts(), 0);
  const std::vector<pb::Rule> backup_rules = std::exchange(index_rules, {});
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_node(/*is_standalone=*/false);
    EXPECT_EQ(count_applied_rules(), 1u);
    EXPECT_EQ(count_alerts(), 1);
  }
  index_rules = backup_rules;
  cluster->run_for(5 * kSecond);
  EXPECT_EQ(count_alerts(), 0);
  EXPECT_TRUE(absl::IsNotFound(read_file(get_node().get_disk(), "cluster/standalone-rules").status()));
}

TEST_F(StandaloneRulesTest, RemovedRuleRaisesNoAlertInACluster) {
  ASSERT_EQ(count_applied_rules(), 1u);
  index_rules[0].set_removed_at(cluster->get_time());
  cluster->run_for(5 * kSecond);
  index_rules.clear();
  start_node(/*is_standalone=*/false);
  count_applied_rules();
  EXPECT_EQ(count_alerts(), 0);
}

}  // namespace
}  // namespace callcap

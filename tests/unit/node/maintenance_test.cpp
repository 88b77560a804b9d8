#include "cluster/maintenance.h"

#include <ranges>

#include "api/maintenance_planner.h"
#include "base/address.h"
#include "store/segment_catalog.h"
#include "store/stop_safety.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class MaintenanceTest : public NodeFixture {
 protected:
  MaintenanceTest() { start_cluster(); }

  std::vector<std::string> add_store_nodes(int count) {
    std::vector<std::string> names;
    for (int number = 1; number <= count; ++number)
      add_node(names.emplace_back(fmt::format("store{}", number)), "store");
    cluster->run_for(60 * kSecond);
    return names;
  }

  MaintenancePlanner& get_planner(const std::string& api_node) {
    return planners.try_emplace(api_node, get_node(api_node).get_context(), etcd).first->second;
  }

  std::vector<std::string> list_risks(const std::string& node) {
    return get_node("index3").run_task(get_planner("index3").assess_node(node)).value().risks;
  }

  bool start_maintenance(const std::string& node) {
    return get_node("index3")
        .run_task(get_planner("index3").start_maintenance({node, kHour}))
        .value()
        .window.has_value();
  }

  void end_maintenance(const std::string& node) {
    ASSERT_TRUE(get_node("index3").run_task(get_planner("index3").end_maintenance(node)).ok());
  }

  std::string find_mirror(const std::string& sniffer) {
    for (const auto& [name, node] : cluster->get_nodes()) {
      if (node->is_running() &&
          std::ranges::count(get_roles(name).get_status().mirrored_nodes(), sniffer) > 0)
        return name;
    }
    return "";
  }

  std::vector<SegmentEntry> list_segments() {
    return get_node("index3")
        .run_task(scan_segments(get_roles("index3").get_index_client(), 0, UINT64_MAX))
        .value();
  }

  bool can_read_call(const std::string& call_id) {
    const pb::BlockLocation location = find_calls(call_id).at(0).fragments(0).fragment().location();
    return get_node("index3").run_task(get_roles("index3").get_store_client().read_block(location)).ok();
  }

  EtcdMembers etcd;
  std::map<std::string, MaintenancePlanner> planners;
};

TEST_F(MaintenanceTest, EachNodeOfAHealthyClusterIsSafe) {
  send_call("call");
  cluster->run_for(20 * kSecond);
  for (const auto& [name, node] : cluster->get_nodes()) EXPECT_THAT(list_risks(name), IsEmpty()) << name;
}

TEST_F(MaintenanceTest, IndexNodeIsUnsafeWhileAnotherIsDownOrInMaintenance) {
  add_store_nodes(1);
  ASSERT_TRUE(start_maintenance("index1"));
  EXPECT_THAT(list_risks("index2"),
              Contains(HasSubstr("no quorum; their other unavailable replicas: index1")));
  get_node("index1").lose_power();
  end_maintenance("index1");
  EXPECT_FALSE(start_maintenance("index2"));
  get_node("index1").start_process();
  cluster->run_for(40 * kSecond);
  EXPECT_TRUE(start_maintenance("index2"));
}

TEST_F(MaintenanceTest, OnlyOneOfConcurrentRequestsToDifferentApiNodesSucceeds) {
  std::vector<Future<StatusOr<MaintenanceDecision>>> decisions;
  for (const char* name : {"index1", "index2", "index3"})
    decisions.push_back(
        start_task(get_node(name).get_context().loop, get_planner(name).start_maintenance({name, kHour})));
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(
      std::ranges::count_if(
          decisions, [](const auto& decision) { return decision.get_value().value().window.has_value(); }),
      1);
}

TEST_F(MaintenanceTest, StoreNodesStopTogetherOnlyWhileEverySegmentIsReadable) {
  const std::vector<std::string> names = add_store_nodes(8);
  send_call("call");
  cluster->run_for(60 * kSecond);
  const std::vector<SegmentEntry> segments = list_segments();
  ASSERT_FALSE(segments.empty());
  std::set<std::string> stopped_nodes = {names.front()};
  get_node(names.front()).lose_power();
  size_t refusal_count = 0;
  for (const std::string& name : names | std::views::drop(1)) {
    const bool is_readable = std::ranges::all_of(segments, [&](const SegmentEntry& entry) {
      return is_segment_readable(entry.segment, [&](const std::string& holder) {
        return holder != name && !stopped_nodes.contains(holder);
      });
    });
    ASSERT_EQ(start_maintenance(name), is_readable) << name;
    if (is_readable) {
      stopped_nodes.insert(name);
    } else {
      ++refusal_count;
      EXPECT_THAT(list_risks(name), Contains(HasSubstr("segments would be unreadable")));
    }
  }
  EXPECT_GT(stopped_nodes.size(), 1u);
  EXPECT_GT(refusal_count, 0u);
  for (const std::string& name : stopped_nodes) {
    if (get_node(name).is_running()) get_node(name).lose_power();
  }
  EXPECT_TRUE(can_read_call("call"));
}

TEST_F(MaintenanceTest, ReadyNodeWithAnEmptiedDiskDoesNotCountAsAHolder) {
  add_store_nodes(8);
  send_call("call");
  cluster->run_for(60 * kSecond);
  const pb::Segment segment = list_segments().at(0).segment;
  std::vector<std::string> holders;
  std::ranges::copy_if(segment.holders(), std::back_inserter(holders),
                       [](const std::string& name) { return name.starts_with("store"); });
  const size_t parity_count = get_parity_count(segment);
  for (size_t index = 2; index <= parity_count; ++index) ASSERT_TRUE(start_maintenance(holders.at(index)));
  ASSERT_THAT(list_risks(holders[1]), IsEmpty());
  SimulatedNode& emptied = get_node(holders[0]);
  emptied.lose_power();
  emptied.get_disk().restore_snapshot({});
  emptied.start_process();
  cluster->run_for(2 * kSecond);
  ASSERT_TRUE(get_roles(holders[0]).get_status().is_ready());
  EXPECT_THAT(list_risks(holders[1]), Contains(HasSubstr(holders[0])));
}

TEST_F(MaintenanceTest, RestartsRackByRackWhileAnotherNodeIsDown) {
  std::map<std::string, std::vector<std::string>> racks;
  for (int number = 0; number < 24; ++number) {
    const std::string rack = fmt::format("rack{}", number / 4);
    add_node(racks[rack].emplace_back(fmt::format("store{}", number)), "store", rack);
  }
  cluster->run_for(60 * kSecond);
  send_call("before");
  cluster->run_for(60 * kSecond);
  get_node(racks["rack0"].back()).lose_power();
  racks["rack0"].pop_back();
  for (const auto& [rack, names] : racks) {
    for (const std::string& name : names)
      ASSERT_TRUE(start_maintenance(name)) << ::testing::PrintToString(list_risks(name));
    for (const std::string& name : names) get_node(name).lose_power();
    send_call(rack);
    cluster->run_for(60 * kSecond);
    for (const std::string& call_id : {rack, std::string("before")}) {
      expect_complete_call(call_id);
      EXPECT_TRUE(can_read_call(call_id)) << call_id << " without " << rack;
    }
    for (const std::string& name : names) get_node(name).start_process();
    cluster->run_for(30 * kSecond);
    for (const std::string& name : names) end_maintenance(name);
  }
}

TEST_F(MaintenanceTest, SnifferLeavesAMirrorInMaintenanceAndWaitsUntilThen) {
  const std::string mirror = find_mirror("gateway");
  ASSERT_TRUE(start_maintenance(mirror));
  EXPECT_THAT(list_risks("gateway"), Contains(HasSubstr("no mirror that keeps running")));
  cluster->run_for(40 * kSecond);
  EXPECT_NE(find_mirror("gateway"), mirror);
  EXPECT_TRUE(start_maintenance("gateway"));
}

TEST_F(MaintenanceTest, MirrorOfAStoppingSnifferIsUnsafeUntilItHasPublishedTheLog) {
  const std::string mirror = find_mirror("gateway");
  ASSERT_TRUE(start_maintenance("gateway"));
  EXPECT_THAT(list_risks(mirror), Contains(HasSubstr("only mirror of the capture log of gateway")));
  get_node("gateway").lose_power();
  cluster->run_for(40 * kSecond);
  EXPECT_THAT(list_risks(mirror), IsEmpty());
}

TEST_F(MaintenanceTest, MachineWithAnEtcdMemberIsUnsafeWhileAnotherMemberIsDown) {
  for (const std::string& host : {format_ip_address(get_node("gateway").get_address()),
                                  std::string("index1.example.com"), std::string("etcd3")})
    etcd.urls.push_back({"https://" + host, host});
  bool is_member_down = false;
  etcd.probe_member = [&](const EtcdUrl& url) {
    return is_member_down && url.host == "etcd3" ? absl::UnavailableError("refused") : absl::OkStatus();
  };
  EXPECT_THAT(list_risks("gateway"), IsEmpty());
  is_member_down = true;
  EXPECT_THAT(list_risks("gateway"), Contains(HasSubstr("also unavailable: https://etcd3")));
  EXPECT_THAT(list_risks("index2"), IsEmpty());
  is_member_down = false;
  ASSERT_TRUE(start_maintenance("index1"));
  EXPECT_THAT(list_risks("gateway"), Contains(HasSubstr("also unavailable: https://index1.example.com")));
}

TEST_F(MaintenanceTest, StartReturnsOnlyOnceTheOtherApiNodesKnowTheWindow) {
  cluster->set_etcd_machine("gateway");
  get_node("index2").get_context().membership.get_view();
  cluster->set_link_blocked("index2", "gateway", true);
  const auto decision =
      start_task(get_node("index3").get_context().loop,
                 get_planner("index3").start_maintenance({"index1", kHour, "", /*is_forced=*/true}));
  cluster->run_for(3 * kSecond);
  EXPECT_TRUE(is_in_maintenance(get_node("index3").get_context(), "index1"));
  EXPECT_FALSE(decision.is_ready());
  cluster->set_link_blocked("index2", "gateway", false);
  cluster->run_for(3 * kSecond);
  EXPECT_TRUE(decision.is_ready());
}

TEST_F(MaintenanceTest, NothingIsSafeWithoutEtcd) {
  cluster->set_etcd_down(true);
  EXPECT_THAT(list_risks("gateway"), Contains(HasSubstr("etcd is unreachable")));
}

}  // namespace
}  // namespace callcap::testing

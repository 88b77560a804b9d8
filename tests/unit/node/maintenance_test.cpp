#include "cluster/maintenance.h"

#include <random>
#include <ranges>

#include "api/maintenance_planner.h"
#include "base/address.h"
#include "store/audit_requests.h"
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

  MaintenancePlanner& get_planner(const std::string& node) {
    return planners.try_emplace(node, get_node(node).get_context(), etcd).first->second;
  }

  std::vector<std::string> list_risks(const std::string& node) {
    return get_node(api_node).run_task(get_planner(api_node).assess_node(node)).value().risks;
  }

  bool start_maintenance(const std::string& node) {
    return get_node(api_node)
        .run_task(get_planner(api_node).start_maintenance({node, kHour}))
        .value()
        .window.has_value();
  }

  void end_maintenance(const std::string& node) {
    ASSERT_TRUE(get_node(api_node).run_task(get_planner(api_node).end_maintenance(node)).ok());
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
    return get_node(api_node)
        .run_task(scan_segments(get_roles(api_node).get_index_client(), 0, UINT64_MAX))
        .value();
  }

  bool can_read_call(const std::string& call_id) {
    const pb::BlockLocation location = find_calls(call_id).at(0).fragments(0).fragment().location();
    return get_node(api_node).run_task(get_roles(api_node).get_store_client().read_block(location)).ok();
  }

  // Returns the holders without the index role.
  std::vector<std::string> add_holders_of_one_call() {
    add_store_nodes(8);
    send_call("call");
    cluster->run_for(60 * kSecond);
    std::vector<std::string> holders;
    std::ranges::copy_if(list_segments().at(0).segment.holders(), std::back_inserter(holders),
                         [](const std::string& name) { return name.starts_with("store"); });
    return holders;
  }

  void reinstall_node(const std::string& name) {
    if (get_node(name).is_running()) get_node(name).lose_power();
    get_node(name).get_disk().restore_snapshot({});
    get_node(name).start_process();
  }

  std::string api_node = "index3";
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

TEST_F(MaintenanceTest, NodeWithAStalledDiskIsNeitherAReplicaNorAStore) {
  get_node("index1").get_disk().set_latency(kHour, cluster->get_time() + 2 * kMinute);
  send_call("call");
  cluster->run_for(30 * kSecond);
  EXPECT_THAT(list_risks("index2"),
              Contains(HasSubstr("no quorum; their other unavailable replicas: index1")));
  EXPECT_THAT(list_risks("index2"), Contains(HasSubstr("too few failure domains")));
  cluster->run_for(3 * kMinute);
  EXPECT_THAT(list_risks("index2"), IsEmpty());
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
  // Repair can rebuild the chunk after a second, also on another node.
  for (int step = 0; step < 20; ++step) {
    cluster->run_for(100 * kMillisecond);
    ASSERT_TRUE(get_roles(holders[0]).get_status().is_ready());
    const std::vector<std::string> risks = list_risks(holders[1]);
    const bool is_rebuilt = !emptied.get_disk().list_files(kChunkDirectory).value().empty() ||
                            std::ranges::count(list_segments().at(0).segment.holders(), holders[0]) == 0;
    if (step > 0 && is_rebuilt) break;
    EXPECT_THAT(risks, Contains(HasSubstr(holders[0])));
  }
}

TEST_F(MaintenanceTest, HolderWhoseDiskWasJustReplacedInItsWindowDoesNotCount) {
  const std::vector<std::string> holders = add_holders_of_one_call();
  const size_t parity_count = get_parity_count(list_segments().at(0).segment);
  for (size_t index = 2; index <= parity_count; ++index) ASSERT_TRUE(start_maintenance(holders.at(index)));
  ASSERT_TRUE(start_maintenance(holders[0]));
  end_maintenance(holders[0]);
  EXPECT_THAT(list_risks(holders[1]), IsEmpty());
  ASSERT_TRUE(start_maintenance(holders[0]));
  get_node(holders[0]).get_disk().restore_snapshot({});
  end_maintenance(holders[0]);
  EXPECT_THAT(list_risks(holders[1]), Contains(HasSubstr(holders[0])));
}

TEST_F(MaintenanceTest, HolderWhoseDiskWasJustReplacedWithoutAWindowDoesNotCount) {
  const std::vector<std::string> holders = add_holders_of_one_call();
  const size_t parity_count = get_parity_count(list_segments().at(0).segment);
  for (size_t index = 2; index <= parity_count; ++index) ASSERT_TRUE(start_maintenance(holders.at(index)));
  EXPECT_THAT(list_risks(holders[1]), IsEmpty());
  get_node(holders[0]).get_disk().restore_snapshot({});
  EXPECT_THAT(list_risks(holders[1]), Contains(HasSubstr(holders[0])));
}

TEST_F(MaintenanceTest, NodeWithoutTheStoreRoleDoesNotCountAsAHolder) {
  const std::vector<std::string> holders = add_holders_of_one_call();
  const size_t parity_count = get_parity_count(list_segments().at(0).segment);
  for (size_t index = 2; index <= parity_count; ++index) ASSERT_TRUE(start_maintenance(holders.at(index)));
  ASSERT_THAT(list_risks(holders[1]), IsEmpty());
  pb::NodeInfo info = *cluster->get_membership().get_view()->find_node(holders[0]);
  info.set_is_store(false);
  cluster->get_membership().register_node(info);
  EXPECT_THAT(list_risks(holders[1]), Contains(HasSubstr(holders[0])));
}

TEST_F(MaintenanceTest, RestartOfOneHolderDoesNotMakeAnotherSafe) {
  const std::vector<std::string> names = add_holders_of_one_call();
  for (const std::string& name : {names[0], names[1]}) ASSERT_TRUE(start_maintenance(name));
  get_node(names[2]).kill_process();
  get_node(names[2]).start_process();
  for (int count = 0; count < 50; ++count) {
    ASSERT_THAT(list_risks(names[3]), Contains(HasSubstr("segments would be unreadable")));
    cluster->run_for(200 * kMillisecond);
  }
}

TEST_F(MaintenanceTest, HolderStaysIncompleteAfterItsAuditorHasStopped) {
  std::vector<std::string> holders = add_holders_of_one_call();
  const pb::Segment segment = list_segments().at(0).segment;
  const std::vector<std::string> auditors = list_auditors(*cluster->get_membership().get_view());
  size_t rank = 0;
  while (!get_audited_range(rank, auditors.size()).contains(segment.id())) ++rank;
  std::erase(holders, auditors[rank]);
  if (auditors[rank] == api_node) api_node = "index2";
  if (std::ranges::count(segment.holders(), auditors[rank]) == 0)
    ASSERT_TRUE(start_maintenance(holders.at(2)));
  get_node(auditors[rank]).lose_power();
  reinstall_node(holders[0]);
  const auto is_rebuilt = [&] {
    return !get_node(holders[0]).get_disk().list_files(kChunkDirectory).value().empty() ||
           std::ranges::count(list_segments().at(0).segment.holders(), holders[0]) == 0;
  };
  for (; !is_rebuilt(); cluster->run_for(500 * kMillisecond)) {
    const bool is_safe = list_risks(holders[1]).empty();
    ASSERT_TRUE(!is_safe || is_rebuilt());
  }
}

TEST_F(MaintenanceTest, ReinstalledHolderIsConfirmedWhileAnAuditorIsDown) {
  const std::vector<std::string> names = add_store_nodes(4);
  send_call("call");
  cluster->run_for(60 * kSecond);
  ASSERT_TRUE(start_maintenance(names[0]));
  get_node(names[0]).lose_power();
  reinstall_node(names[1]);
  cluster->run_for(90 * kSecond);
  EXPECT_THAT(list_risks(names[2]), IsEmpty());
}

TEST_F(MaintenanceTest, LastWitnessesOfTwoReplicasAreUnsafeAndTheirLossIsReported) {
  add_node("gateway2", "sniffer", "", "198.18.0.2");
  add_node("gateway3", "sniffer", "", "198.18.0.3");
  send_call("call");
  cluster->run_for(60 * kSecond);
  for (const char* name : {"index1", "gateway", "gateway2"}) {
    ASSERT_TRUE(start_maintenance(name)) << ::testing::PrintToString(list_risks(name));
    get_node(name).lose_power();
    cluster->run_for(40 * kSecond);
  }
  EXPECT_THAT(list_risks("gateway3"), Contains(HasSubstr("index2, index3 would have too few witnesses")));
  const auto write_entry = [&] {
    return get_node("index3").run_task(get_roles("index3").get_index_client().put_entry({"token/1", 1, "x"}));
  };
  EXPECT_EQ(write_entry(), absl::OkStatus());
  get_node("gateway3").lose_power();
  EXPECT_FALSE(write_entry().ok());
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(get_roles("index3").get_status().problems(),
              Contains(HasSubstr("cannot write without index1")));
}

TEST_F(MaintenanceTest, DecommissionedReplicaWritesBesideAReservedOne) {
  add_store_nodes(3);
  pb::NodeInfo info = *cluster->get_membership().get_view()->find_node("index1");
  info.set_is_decommissioned(true);
  cluster->get_membership().register_node(info);
  cluster->run_for(40 * kSecond);
  ASSERT_TRUE(start_maintenance("index2")) << ::testing::PrintToString(list_risks("index2"));
  get_node("index2").lose_power();
  send_call("call");
  cluster->run_for(60 * kSecond);
  expect_complete_call("call");
}

// Scripts on different API nodes reinstall one store node after another, while one further node crashes.
class RandomMaintenanceTest : public MaintenanceTest, public ::testing::WithParamInterface<uint64_t> {
 protected:
  struct Script {
    enum class Step { kIdle, kRequested, kReserved, kStopped, kStarted };

    Step step = Step::kIdle;
    Timestamp due_time = 0;
    std::optional<Future<StatusOr<MaintenanceDecision>>> decision;
  };

  Timestamp draw_time(Duration max_delay) { return cluster->get_time() + random_() % max_delay; }

  void advance_script(const std::string& name, Script& script) {
    using enum Script::Step;
    if (cluster->get_time() < script.due_time) return;
    if (script.step == kIdle) {
      const std::string server = fmt::format("index{}", 2 + random_() % 2);
      script.decision = start_task(get_node(server).get_context().loop,
                                   get_planner(server).start_maintenance({name, kHour}));
      script.step = kRequested;
    } else if (script.step == kRequested && script.decision->is_ready()) {
      const StatusOr<MaintenanceDecision>& decision = script.decision->get_value();
      script = {decision.ok() && decision->window ? kReserved : kIdle, draw_time(2 * kSecond)};
    } else if (script.step == kReserved) {
      if (get_node(name).is_running()) get_node(name).lose_power();
      stopped_nodes_.insert(name);
      script = {kStopped, draw_time(random_() % 2 == 0 ? kSecond : 20 * kSecond)};
    } else if (script.step == kStopped) {
      // The slow disk prolongs the rebuild.
      get_node(name).get_disk().set_latency(random_() % (400 * kMillisecond), draw_time(30 * kSecond));
      reinstall_node(name);
      stopped_nodes_.erase(name);
      ++reinstall_count_;
      script.step = kStarted;
    } else if (script.step == kStarted && is_ready(name)) {
      end_maintenance(name);
      script = {kIdle, draw_time(10 * kSecond)};
    }
  }

  bool is_ready(const std::string& name) {
    return get_node(name).get_roles<Process>() && get_roles(name).get_status().is_ready();
  }

  std::mt19937_64 random_{GetParam()};
  std::set<std::string> stopped_nodes_;
  size_t reinstall_count_ = 0;
};

TEST_P(RandomMaintenanceTest, ReinstallsAndOneCrashLoseNoSealedCall) {
  const std::vector<std::string> names = add_store_nodes(4 + static_cast<int>(random_() % 4));
  std::map<std::string, Script> scripts = {{"index1", {}}};
  for (const std::string& name : names) scripts[name];
  std::vector<std::string> call_ids;
  for (int round = 0; round < 8; ++round) {
    const std::string& call_id = call_ids.emplace_back(fmt::format("call{}", round));
    send_call(call_id);
    const auto run_scripts = [&](Duration duration) {
      for (const Timestamp end = cluster->get_time() + duration; cluster->get_time() < end;) {
        for (auto& [name, script] : scripts) advance_script(name, script);
        cluster->run_for(100 * kMillisecond);
      }
    };
    run_scripts(60 * kSecond);
    // Only reserved nodes are down now.
    expect_complete_call(call_id);
    for (const std::string& id : call_ids) ASSERT_TRUE(can_read_call(id)) << id << " in round " << round;
    const std::string& crashed = names[random_() % names.size()];
    if (stopped_nodes_.contains(crashed)) continue;
    get_node(crashed).lose_power();
    run_scripts(static_cast<Duration>(random_() % (5 * kSecond)));
    if (!get_node(crashed).is_running() && !stopped_nodes_.contains(crashed))
      get_node(crashed).start_process();
  }
  for (const std::string& name : stopped_nodes_) reinstall_node(name);
  cluster->run_for(2 * kMinute);
  for (const std::string& id : call_ids) EXPECT_TRUE(can_read_call(id)) << id;
  EXPECT_GE(reinstall_count_, 16u);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMaintenanceTest, ::testing::Range<uint64_t>(1, 7));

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
  // They remain as witnesses.
  add_store_nodes(2);
  const std::string mirror = find_mirror("gateway");
  ASSERT_TRUE(start_maintenance(mirror));
  EXPECT_THAT(list_risks("gateway"), Contains(HasSubstr("no mirror that keeps running")));
  cluster->run_for(40 * kSecond);
  EXPECT_NE(find_mirror("gateway"), mirror);
  EXPECT_TRUE(start_maintenance("gateway"));
}

TEST_F(MaintenanceTest, MirrorOfAStoppingSnifferIsUnsafeUntilItHasPublishedTheLog) {
  // They remain as witnesses.
  add_store_nodes(2);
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

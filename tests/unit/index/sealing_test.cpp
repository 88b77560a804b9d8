#include "records/inherited_media.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using SealingTest = IndexFixture;
using testing::IsEmpty;

MATCHER(is_sealed_on_time, "") {
  return arg.state() == pb::Manifest::SEALED && arg.sealed_at() - arg.end() <= 60 * kSecond;
}

TEST_F(SealingTest, SealsAsSoonAsCoveragePassesTheTail) {
  start_cluster();
  publish_calls("call", 50);
  cluster->run_for(35 * kSecond);
  EXPECT_EQ(find_call("call0").state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_THAT(find_calls("unknown").value(), IsEmpty());
  cluster->run_for(kMinute);
  expect_complete_calls("call", 50);
  const pb::Manifest manifest = find_call("call7");
  EXPECT_LE(manifest.sealed_at() - manifest.end(), 49 * kSecond);
  EXPECT_EQ(find_call("call7-b2b").SerializeAsString(), manifest.SerializeAsString());
  EXPECT_EQ(find_call(manifest.id()).revision(), manifest.revision());
  double sealed_count = 0;
  for (const char* node : {"index1", "index2", "index3"}) {
    sealed_count += get_metric(node, "index_sealed_calls_total");
    EXPECT_EQ(get_metric(node, "index_unsealed_legs"), 0);
    EXPECT_EQ(list_keys(node, "e").size(), 100u);
  }
  EXPECT_EQ(sealed_count, 50);
}

TEST_F(SealingTest, SealsACallThatOnlyARelaySawWithoutALookup) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  cluster->set_node_isolated("proxy", true);
  get_publisher("relay").publish_record(leg.make_expectation("relay", "proxy", 0));
  get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
  cluster->run_for(3 * kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
  EXPECT_LE(manifest.sealed_at() - manifest.end(), 60 * kSecond);
}

TEST_F(SealingTest, SealsACallInProgressWhoseShardLeavesANodeAndReturns) {
  start_cluster();
  std::vector<TestLeg> legs;
  while (legs.size() < 200) {
    const TestLeg& leg = legs.emplace_back(make_leg("call" + std::to_string(legs.size())));
    get_publisher("proxy").publish_record(leg.make_state("proxy"));
  }
  cluster->run_for(2 * kSecond);
  for (const char* node : {"index4", "index5", "index6"}) add_index_node(node);
  cluster->run_for(40 * kSecond);
  for (const char* node : {"index4", "index5", "index6"})
    ASSERT_TRUE(run_task(cluster->get_membership().decommission_node(node)).ok());
  cluster->run_for(kMinute);
  for (const char* node : {"index1", "index2", "index3"})
    EXPECT_EQ(get_metric(node, "index_unsealed_legs"), legs.size());
  cluster->run_for(6 * kMinute);
  for (const TestLeg& leg : legs) ASSERT_THAT(find_call(leg.call_id), is_sealed_on_time());
}

TEST_F(SealingTest, SealsLegsWithAnySubsetOfTheirRecordsWithoutALookup) {
  start_cluster();
  const Timestamp now = cluster->get_time();
  const TestLeg child = make_leg("child");
  for (const pb::Record& record :
       {make_leg("fragment").make_fragment("relay", now), make_leg("receipt").make_receipt("relay", 1),
        make_leg("parent").make_link(pb::LinkRecord::CHILD, make_leg("lost child")),
        child.make_state("proxy", 0, now),
        child.make_link(pb::LinkRecord::PARENT, make_leg("lost parent"))}) {
    get_publisher(record.node()).publish_record(record);
  }
  cluster->run_for(3 * kMinute);
  for (const char* call_id : {"fragment", "receipt", "parent", "child"})
    EXPECT_THAT(find_call(call_id), is_sealed_on_time()) << call_id;
  for (const char* node : {"index1", "index2", "index3"})
    EXPECT_EQ(get_metric(node, "index_unsealed_legs"), 0);
}

TEST_F(SealingTest, SealsAReuseThatOnlyARelaySawWithoutALookup) {
  start_cluster();
  publish_call(make_leg("call"));
  cluster->run_for(20 * kSecond);
  pb::Record session = make_leg("call").make_expectation("relay", "proxy", 0);
  session.mutable_expectation()->set_call_id("call");
  get_publisher("relay").publish_record(session);
  cluster->run_for(3 * kMinute);
  EXPECT_THAT(find_calls("call").value(), testing::ElementsAre(is_sealed_on_time(), is_sealed_on_time()));
}

TEST_F(SealingTest, SealsACallWithoutAnEndThatItsPrimaryReplicaNeverReceived) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  const std::string primary = get_replicas(leg).front();
  cluster->set_node_isolated(primary, true);
  get_publisher("proxy").publish_record(leg.make_state("proxy"));
  cluster->run_for(2 * kSecond);
  get_node("proxy").lose_power();
  cluster->run_for(5 * kSecond);
  cluster->set_node_isolated(primary, false);
  cluster->run_for(2 * kMinute);
  EXPECT_THAT(find_call("call"), is_sealed_on_time());
}

TEST_F(SealingTest, SealsALegThatOnlyAPartitionedNodeSawAsSoonAsItReturns) {
  start_cluster();
  cluster->set_node_isolated("proxy", true);
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy", 0, cluster->get_time()));
  cluster->run_for(2 * kMinute);
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
  cluster->set_node_isolated("proxy", false);
  const Timestamp return_time = cluster->get_time();
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_THAT(manifest.gaps(), IsEmpty());
  EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
  EXPECT_LE(manifest.sealed_at(), return_time + 5 * kSecond);
}

TEST_F(SealingTest, StandaloneNodeSealsAndSurvivesPowerLoss) {
  start_cluster(1, {.is_standalone = true});
  publish_calls("call", 5);
  cluster->run_for(50 * kSecond);
  expect_complete_calls("call", 5);
  get_node("index1").lose_power();
  get_node("index1").start_process();
  wait_until_ready("index1");
  expect_complete_calls("call", 5);
}

TEST_F(SealingTest, SealsOnTimeWithoutARelayAndAReplicaAndRevisesLater) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  cluster->set_node_isolated("relay", true);
  publish_call(leg);
  cluster->run_for(54 * kSecond);
  get_node(get_replicas(leg).front()).set_paused(true);
  cluster->run_for(20 * kSecond);
  const pb::Manifest first = find_call("call");
  EXPECT_EQ(first.state(), pb::Manifest::SEALED);
  EXPECT_LE(first.sealed_at() - first.end(), 60 * kSecond);
  std::vector<std::string> gaps;
  for (const pb::ManifestGap& gap : first.gaps()) gaps.push_back(gap.node() + " " + gap.reason());
  EXPECT_THAT(gaps, testing::UnorderedElementsAre("relay node_down", "proxy relay_outage"));
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").revision(), first.revision());

  cluster->set_node_isolated("relay", false);
  cluster->run_for(10 * kSecond);
  const pb::Manifest second = find_call("call");
  EXPECT_THAT(second.gaps(), IsEmpty());
  EXPECT_EQ(second.packet_count(), kCallPacketCount);
  EXPECT_NE(second.revision(), first.revision());
  EXPECT_EQ(second.sealed_at(), first.sealed_at());
}

TEST_F(SealingTest, LongCallWithoutByeSealsOnTimeAcrossRestarts) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(leg.make_state("proxy", cluster->get_time()));
  for (int slice = 0; slice < 80; ++slice) {
    cluster->run_for(kSliceDuration);
    get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
    if (slice != 60) continue;
    for (const char* node : {"index1", "index2", "index3"})
      restart_with_disk(node, get_node(node).get_disk().take_snapshot());
  }
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
  cluster->run_for(2 * kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_EQ(manifest.end_reason(), "media_timeout");
  EXPECT_EQ(manifest.packet_count(), 80u * 250);
  EXPECT_LE(manifest.sealed_at() - manifest.end(), 50 * kSecond);
}

TEST_F(SealingTest, CallWhoseNodesAllDiedSealsOnTime) {
  start_cluster();
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy", cluster->get_time()));
  cluster->run_for(kMinute);
  get_node("proxy").lose_power();
  const Timestamp failure_time = cluster->get_time();
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(find_call("call").end_reason(), "capture_lost");
  EXPECT_LE(find_call("call").sealed_at(), failure_time + 56 * kSecond);
}

class DeadMediaNodeTest : public IndexFixture {
 protected:
  TestLeg start_call_and_kill_relay() {
    start_cluster();
    TestLeg leg = make_leg("call");
    get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start));
    cluster->run_for(10 * kSecond);
    get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
    cluster->run_for(10 * kSecond);
    get_node("relay").lose_power();
    cluster->run_for(5 * kMinute);
    EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
    return leg;
  }

  // The lookup follows `deadline`, so it cannot be what seals the call.
  void expect_sealed_with_relay_gap(Timestamp deadline) {
    cluster->run_for(deadline + kMinute - cluster->get_time());
    const pb::Manifest manifest = find_call("call");
    EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
    EXPECT_LE(manifest.sealed_at(), deadline);
    EXPECT_THAT(manifest.gaps(), testing::Contains(testing::Property(&pb::ManifestGap::node, "relay")));
  }
};

TEST_F(DeadMediaNodeTest, CallStaysUnsealedUntilItsBye) {
  const TestLeg leg = start_call_and_kill_relay();
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start, cluster->get_time()));
  expect_sealed_with_relay_gap(cluster->get_time() + kMinute);
  EXPECT_EQ(find_call("call").end_reason(), "bye");
}

TEST_F(DeadMediaNodeTest, CallWithoutByeIsSealedWithinAMinuteOfTheNodesReturn) {
  start_call_and_kill_relay();
  get_node("relay").start_process();
  expect_sealed_with_relay_gap(cluster->get_time() + kMinute);
}

TEST_F(DeadMediaNodeTest, CallWithoutByeIsSealedAfterFourHours) {
  const Timestamp last_media = start_call_and_kill_relay().start + 10 * kSecond;
  expect_sealed_with_relay_gap(last_media + 4 * kHour + kMinute);
}

TEST_F(SealingTest, IndexOutageDoesNotSealCallsInProgress) {
  start_cluster();
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy", cluster->get_time()));
  cluster->run_for(kSecond);
  for (const char* node : {"index1", "index2", "index3"}) get_node(node).lose_power();
  cluster->run_for(2 * kMinute);
  for (const char* node : {"index1", "index2", "index3"}) get_node(node).start_process();
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
}

TEST_F(SealingTest, SupersededIdStaysAnAlias) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  TestLeg parent = make_leg("parent");
  parent.start -= kSecond;
  publish_call(leg);
  cluster->run_for(kMinute);
  const std::string first_id = find_call("call").id();
  for (const pb::Record& record :
       {parent.make_state("proxy", 0, leg.start), parent.make_link(pb::LinkRecord::CHILD, leg),
        leg.make_link(pb::LinkRecord::PARENT, parent)}) {
    get_publisher("proxy").publish_record(record);
  }
  cluster->run_for(10 * kSecond);
  EXPECT_NE(find_call(first_id).id(), first_id);
  EXPECT_EQ(find_call(first_id).legs_size(), 3);
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("parent"));
}

TEST_F(SealingTest, PausedShardDelaysOnlyItsOwnCalls) {
  start_cluster(6);
  const auto is_paused = [&](const TestLeg& leg) {
    return std::ranges::count_if(get_replicas(leg),
                                 [&](const std::string& node) { return get_node(node).is_paused(); }) == 2;
  };
  const std::vector<std::string> replicas = get_replicas(make_leg("call0"));
  for (int index = 0; index < 2; ++index) get_node(replicas[index]).set_paused(true);
  publish_calls("call", 30);
  cluster->run_for(2 * kMinute);
  int unaffected_count = 0;
  for (int index = 0; index < 30; ++index) {
    const TestLeg leg = make_leg("call" + std::to_string(index));
    if (is_paused(leg) || is_paused(make_child_leg(leg))) {
      const Status status = find_calls(leg.call_id).status();
      EXPECT_TRUE(absl::IsUnavailable(status));
      EXPECT_THAT(get_message(status), testing::HasSubstr(replicas[0]));
      continue;
    }
    ++unaffected_count;
    const pb::Manifest manifest = find_call(leg.call_id);
    EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
    EXPECT_THAT(manifest.gaps(), IsEmpty());
    EXPECT_LE(manifest.sealed_at() - manifest.end(), 52 * kSecond);
  }
  EXPECT_GT(unaffected_count, 0);
  for (int index = 0; index < 2; ++index) get_node(replicas[index]).set_paused(false);
  cluster->run_for(10 * kSecond);
  expect_complete_calls("call", 30);
  EXPECT_LT(get_publisher("proxy").get_backlog_size(), 1000u);
}

TEST_F(SealingTest, ConstantCallIdIsBoundedAndDelaysNoOtherCall) {
  start_cluster();
  TestLeg constant = make_leg("constant");
  for (int index = 0; index < 2000; ++index) {
    constant.from_tag = std::to_string(index);
    publish_call(constant);
  }
  publish_calls("call", 10);
  cluster->run_for(kMinute);
  expect_complete_calls("call", 10);
  for (const char* node : {"index1", "index2", "index3"})
    EXPECT_LE(get_metric(node, "index_seal_delay_seconds"), 50);
  EXPECT_EQ(find_calls("constant").value().size(), 200u);
}

TEST_F(SealingTest, OversizedRowIsRefused) {
  start_cluster();
  for (int index = 0; index < 17; ++index) {
    pb::Record record = make_record(make_leg("call").get_id(), "proxy", cluster->get_time() + index);
    record.mutable_event()->set_message(std::string(1 << 20, 'x'));
    get_publisher("proxy").publish_record(std::move(record));
  }
  cluster->run_for(5 * kSecond);
  EXPECT_TRUE(absl::IsResourceExhausted(find_calls("call").status()));
}

TEST_F(SealingTest, CallWhoseNodesLostTheirStateIsSealedOnlyAfterItsInheritedMediaStops) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  const Timestamp loss_time = cluster->get_time();
  Publisher& publisher = get_publisher("relay");
  for (const pb::Record& record : {leg.make_state("gateway", leg.start + kSecond),
                                   leg.make_receipt("gateway", 7), leg.make_fragment("gateway", loss_time)})
    publisher.publish_record(record);
  publisher.publish_coverage(make_test_coverage("gateway", {loss_time - kMinute, loss_time}));
  const auto capture_without_state = [&](Duration duration, uint32_t binding_key) {
    for (; duration > 0; duration -= kSliceDuration) {
      cluster->run_for(kSliceDuration);
      pb::Coverage coverage =
          make_test_coverage("gateway", {cluster->get_time() - kSliceDuration, cluster->get_time()});
      coverage.set_state_start(loss_time);
      pb::Loss& loss = *coverage.add_losses();
      *loss.mutable_range() = coverage.range();
      loss.set_address_owner(make_inherited_media_name("gateway"));
      loss.set_binding_key(binding_key);
      publisher.publish_coverage(coverage);
    }
  };
  capture_without_state(5 * kMinute, 7);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
  const Timestamp media_end = cluster->get_time();
  capture_without_state(2 * kMinute, 8);
  EXPECT_THAT(find_call("call").sealed_at() - media_end,
              testing::AllOf(testing::Gt(30 * kSecond), testing::Lt(60 * kSecond)));
}

}  // namespace
}  // namespace callcap

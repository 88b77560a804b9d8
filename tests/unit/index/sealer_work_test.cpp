#include "index/seal_filter.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class SealerWorkTest : public IndexFixture {
 protected:
  static constexpr int kIndexNodeCount = 12;

  void SetUp() override { start_cluster(kIndexNodeCount); }

  uint64_t get_read_count() { return cluster->get_links().request_counts["index.read_rows"]; }

  double count_seals() {
    double count = 0;
    for (int number = 1; number <= kIndexNodeCount; ++number)
      count += get_metric("index" + std::to_string(number), "index_sealed_calls_total");
    return count;
  }

  // Returns the time from the end of the call to its seal, which precedes the lookup.
  Duration find_seal_delay(const std::string& call_id) {
    const pb::Manifest manifest = find_call(call_id);
    EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
    return manifest.sealed_at() - manifest.end();
  }
};

TEST_F(SealerWorkTest, OneSealerSealsEachCallOfADeadNode) {
  cluster->set_node_isolated("relay", true);
  publish_calls("call", 30);
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(count_seals(), 30);
  EXPECT_LE(find_seal_delay("call0"), 56 * kSecond);
}

TEST_F(SealerWorkTest, OneSealerSealsEachCallOfABacklog) {
  cluster->set_node_isolated("proxy", true);
  for (int index = 0; index < 30; ++index) {
    get_publisher("proxy").publish_record(
        make_leg("call" + std::to_string(index)).make_state("proxy", 0, cluster->get_time()));
  }
  cluster->run_for(2 * kMinute);
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(kMinute);
  EXPECT_EQ(count_seals(), 30);
}

TEST_F(SealerWorkTest, BackupSealsOnTimeIfThePrimaryStopsJustBeforeTheTimeout) {
  cluster->set_node_isolated("relay", true);
  const TestLeg leg = make_leg("call");
  publish_call(leg);
  cluster->run_for(55 * kSecond - kMillisecond);
  get_node(get_replicas(leg).front()).set_paused(true);
  cluster->run_for(kMinute);
  EXPECT_LE(find_seal_delay("call"), 59 * kSecond);
}

TEST_F(SealerWorkTest, ReadsTwoReplicasAndDoesNotReadAnUnconfirmedSealAgain) {
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + 1));
  get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
  const uint64_t initial_count = get_read_count();
  cluster->run_for(3 * kMinute);
  EXPECT_EQ(get_read_count() - initial_count, 4);  // Coverage and the leg.
  EXPECT_EQ(count_seals(), 1);
  EXPECT_FALSE(find_call("call").is_end_confirmed());
}

TEST_F(SealerWorkTest, AsksTheThirdReplicaIfAnotherOneIsSilent) {
  for (const size_t replica_index : {1, 2}) {
    const TestLeg leg = make_leg("call" + std::to_string(replica_index));
    get_publisher("proxy").publish_record(leg.make_state("proxy", 0, cluster->get_time()));
    cluster->run_for(41 * kSecond);
    SimulatedNode& replica = get_node(get_replicas(leg).at(replica_index));
    replica.set_paused(true);
    cluster->run_for(20 * kSecond);
    replica.set_paused(false);
    cluster->run_for(20 * kSecond);
    EXPECT_LE(find_seal_delay(leg.call_id), 49 * kSecond);
  }
}

TEST_F(SealerWorkTest, DoesNotPollACallInProgressWhoseNodeIsDead) {
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy", cluster->get_time()));
  cluster->run_for(kMinute);
  get_node("proxy").lose_power();
  const Timestamp failure_time = cluster->get_time();
  const uint64_t initial_count = get_read_count();
  cluster->run_for(2 * kMinute);
  EXPECT_LE(get_read_count() - initial_count, 60);
  EXPECT_EQ(count_seals(), 1);
  EXPECT_LE(find_call("call").sealed_at(), failure_time + 56 * kSecond);
}

TEST_F(SealerWorkTest, ReplicasOfAChildLegLeaveALongCallToThoseOfTheRoot) {
  const TestLeg root = make_leg("call");
  const TestLeg child = make_child_leg(root);
  for (const pb::Record& record :
       {root.make_state("proxy", root.start + kSecond), child.make_state("proxy", root.start + kSecond),
        root.make_link(pb::LinkRecord::CHILD, child), child.make_link(pb::LinkRecord::PARENT, root)}) {
    get_publisher("proxy").publish_record(record);
  }
  uint64_t first_read_count = 0;
  for (Duration elapsed = 0; elapsed < 5 * kMinute; elapsed += kSliceDuration) {
    if (elapsed == kMinute) first_read_count = get_read_count();
    cluster->run_for(kSliceDuration);
    get_publisher("relay").publish_record(root.make_fragment("relay", cluster->get_time()));
  }
  EXPECT_EQ(get_read_count(), first_read_count);
  cluster->run_for(2 * kMinute);
  EXPECT_LE(find_seal_delay("call"), 50 * kSecond);
}

TEST(SealFilterPriority, SelectsTheCallsThatAreOnTimeBeforeABoundedPartOfABacklog) {
  SimulatedDisk disk;
  SimulatedKeyValueStore store(disk);
  RowStore rows(disk, store, kDay);
  std::vector<DueLeg> due_legs;
  while (due_legs.size() < 5000) due_legs.push_back({{hash_integer(due_legs.size(), 1), 1}, kDay - kHour});
  const DueLeg on_time = due_legs.emplace_back(DueLeg{{~uint64_t{0}, 2}, kDay - 50 * kSecond});
  const SealFilter::Selection selection = SealFilter(rows).select_legs(due_legs, kDay);
  ASSERT_THAT(selection.legs, testing::SizeIs(testing::AllOf(testing::Gt(1), testing::Lt(1000))));
  EXPECT_EQ(selection.legs.front(), on_time.id);
  EXPECT_TRUE(selection.has_more);
}

}  // namespace
}  // namespace callcap

#include "runtime/synchronization.h"
#include "unit/index/fleet_fixture.h"

namespace callcap {
namespace {

using testing::IsEmpty;

class LookupPreviewTest : public FleetFixture {
 protected:
  uint64_t get_read_count() { return cluster->get_links().request_counts["index.read_rows"]; }

  std::vector<pb::Manifest> list_previews(const std::string& identifier) {
    std::vector<pb::Manifest> previews;
    const uint64_t initial_count = get_read_count();
    const PreviewHandler add_preview = [&](pb::Manifest preview) {
      EXPECT_EQ(get_read_count(), initial_count + 3);
      previews.push_back(std::move(preview));
    };
    EXPECT_TRUE(run_task(get_client().find_calls_with_preview(identifier, add_preview)).ok());
    return previews;
  }
};

TEST_F(LookupPreviewTest, FollowsTheFirstReadOfASealedCall) {
  start_cluster();
  publish_call(make_leg("call"));
  cluster->run_for(2 * kMinute);
  const std::string id = find_call("call").id();
  for (const std::string& identifier : {std::string("call"), id}) {
    const uint64_t initial_count = get_read_count();
    const std::vector<pb::Manifest> previews = list_previews(identifier);
    EXPECT_EQ(get_read_count(), initial_count + 9);  // The root, coverage, and both legs.
    ASSERT_EQ(previews.size(), 1);
    EXPECT_EQ(previews[0].id(), id);
    ASSERT_EQ(previews[0].fragments_size(), 1);
    EXPECT_EQ(previews[0].fragments(0).fragment().location().key(), "block key of call");
  }
}

TEST_F(LookupPreviewTest, IsAbsentForUnsealedAmbiguousAndDeletedCalls) {
  start_cluster();
  publish_call(make_leg("deleted"));
  publish_call(make_leg("reused"));
  cluster->run_for(2 * kMinute);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("deleted"))).ok());
  publish_call(make_leg("reused"));
  cluster->run_for(2 * kMinute);
  publish_call(make_leg("unsealed"));
  cluster->run_for(10 * kSecond);
  for (const char* call_id : {"deleted", "reused", "unsealed", "unknown"})
    EXPECT_THAT(list_previews(call_id), IsEmpty()) << call_id;
}

using ConcurrentSearchTest = IndexFixture;

TEST_F(ConcurrentSearchTest, LeavesHalfOfTheQueryThreadsFree) {
  start_cluster();
  constexpr Duration kJobDuration = 10 * kMillisecond;
  std::multiset<Timestamp> end_times;
  size_t max_job_count = 0;
  static_cast<SimulatedLoop&>(get_node("index1").get_context().loop).set_cpu_time(WorkerPool::kQuery, [&] {
    end_times.erase(end_times.begin(), end_times.upper_bound(cluster->get_time()));
    end_times.insert(cluster->get_time() + kJobDuration);
    max_job_count = std::max(max_job_count, end_times.size());
    return kJobDuration;
  });
  std::vector<Task<StatusOr<SearchPage>>> searches;
  while (searches.size() < 24) searches.push_back(get_client().search_calls({.to_number = "15550100002"}));
  for (const auto& page : run_task(wait_for_all(get_node("client").get_context().loop, std::move(searches))))
    EXPECT_TRUE(page.ok());
  EXPECT_EQ(max_job_count, 8);
}

using SlowReplicaTest = FleetFixture;

TEST_F(SlowReplicaTest, ItsAnswerEndsAWriteThatWaitsForWitnesses) {
  start_fleet(20);
  for (const auto& [name, node] : cluster->get_nodes()) {
    if (!name.starts_with("index")) node->get_disk().set_latency(500 * kMillisecond);
  }
  get_node("index3").get_disk().set_latency(30 * kMillisecond);
  const Timestamp start = cluster->get_time();
  ASSERT_TRUE(run_task(get_client().put_entry({.key = "entry", .version = 1, .value = "value"})).ok());
  EXPECT_THAT(cluster->get_time() - start,
              testing::AllOf(testing::Ge(30 * kMillisecond), testing::Lt(200 * kMillisecond)));
}

}  // namespace
}  // namespace callcap

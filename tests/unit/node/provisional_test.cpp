#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

class ProvisionalTest : public NodeFixture {
 protected:
  ProvisionalTest() { start_cluster(); }

  // Returns the manifests of one lookup per second.
  std::vector<pb::Manifest> poll_call(const std::string& call_id, int second_count) {
    std::vector<pb::Manifest> manifests;
    for (int second = 0; second < second_count; ++second) {
      cluster->run_for(kSecond);
      std::ranges::move(find_calls(call_id), std::back_inserter(manifests));
    }
    return manifests;
  }
};

TEST_F(ProvisionalTest, CallOnRunningNodesNeverHasAGap) {
  send_call("call", 70 * kSecond);
  const std::vector<pb::Manifest> manifests = poll_call("call", 125);
  ASSERT_GT(manifests.size(), 100u);
  EXPECT_EQ(manifests.back().state(), pb::Manifest::SEALED);
  for (const pb::Manifest& manifest : manifests)
    EXPECT_EQ(manifest.gaps_size(), 0) << manifest.gaps(0).DebugString();
}

TEST_F(ProvisionalTest, OutageOfTheNodeWithTheLastPacketsIsAGap) {
  send_call("call", 5 * kMinute);
  cluster->run_for(20 * kSecond);
  const Timestamp failure_time = get_node("index3").get_context().clock.get_time();
  get_node("gateway").lose_power();
  cluster->run_for(40 * kSecond);
  const pb::Manifest manifest = find_calls("call").at(0);
  ASSERT_EQ(manifest.state(), pb::Manifest::NOT_YET_SEALED);
  ASSERT_GT(manifest.gaps_size(), 0);
  const pb::ManifestGap& gap = manifest.gaps(0);
  EXPECT_EQ(gap.node(), "gateway");
  EXPECT_EQ(gap.reason(), "node_down");
  EXPECT_LE(gap.range().start(), failure_time);
  EXPECT_GE(gap.range().end(), failure_time + 27 * kSecond);
}

TEST_F(ProvisionalTest, CallWhoseByeIsItsFirstRecordHasAGapAtOnce) {
  get_node("gateway").lose_power();
  const Timestamp setup_time = get_node("index3").get_context().clock.get_time() + kSecond;
  send_call("call", 70 * kSecond);
  cluster->run_for(30 * kSecond);
  reboot_node("gateway");
  const std::vector<pb::Manifest> manifests = poll_call("call", 70);
  ASSERT_GT(manifests.size(), 20u);
  for (const pb::Manifest& manifest : manifests) {
    EXPECT_TRUE(std::ranges::any_of(manifest.gaps(), [&](const pb::ManifestGap& gap) {
      return gap.node() == "gateway" && gap.range().start() <= setup_time &&
             gap.range().end() > setup_time + kSecond;
    })) << &manifest - manifests.data();
  }
}

TEST_F(ProvisionalTest, CallsWithoutStoredPacketsHaveDistinctRevisions) {
  std::set<std::string> revisions;
  for (const char* call_id : {"first", "second"}) {
    send_call(call_id, kMinute);
    const pb::Manifest manifest = poll_call(call_id, 10).at(0);
    ASSERT_EQ(manifest.packet_count(), 0u);
    revisions.insert(manifest.revision());
  }
  EXPECT_EQ(revisions.size(), 2u);
}

}  // namespace
}  // namespace callcap::testing

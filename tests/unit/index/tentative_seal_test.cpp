#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

// Has an answered call whose proxy and relay are isolated, and which a sealer has therefore sealed.
class TentativeSealTest : public IndexFixture {
 protected:
  TentativeSealTest() {
    start_cluster();
    leg = make_leg("call");
    get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + kSecond));
    publish_media(10 * kSecond);
    set_isolated(true);
    publish_media(2 * kMinute);
    EXPECT_GT(sum_metric("index_sealed_calls_total"), 0);
  }

  void set_isolated(bool is_isolated) {
    for (const char* node : {"proxy", "relay"}) cluster->set_node_isolated(node, is_isolated);
  }

  void publish_media(Duration duration) {
    for (Duration elapsed = 0; elapsed < duration; elapsed += kSliceDuration) {
      get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
      cluster->run_for(kSliceDuration);
    }
  }

  void publish_bye() {
    get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + kSecond, cluster->get_time()));
  }

  double sum_metric(const std::string& name) {
    return get_metric("index1", name) + get_metric("index2", name) + get_metric("index3", name);
  }

  // The sealers have had a minute more than they need, so `sealed_at` shows whether this lookup sealed it.
  void expect_seal_without_lookup(const std::string& end_reason) {
    cluster->run_for(2 * kMinute);
    const pb::Manifest call = find_call("call");
    EXPECT_EQ(call.state(), pb::Manifest::SEALED);
    EXPECT_EQ(call.end_reason(), end_reason);
    EXPECT_THAT(call.sealed_at() - call.end(), testing::AllOf(testing::Gt(0), testing::Le(kMinute)));
    EXPECT_EQ(sum_metric("index_unsealed_legs"), 0);
  }

  TestLeg leg;
};

TEST_F(TentativeSealTest, CallIsNotYetSealedAfterItsNodesShowThatItIsInProgress) {
  set_isolated(false);
  publish_media(kMinute);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("call"));
  publish_bye();
  expect_seal_without_lookup("bye");
  EXPECT_THAT(find_call("call").gaps(), testing::IsEmpty());
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("call"));
}

TEST_F(TentativeSealTest, MediaTimeoutAfterAWithdrawalSealsWithoutALookupAndAfterRestarts) {
  set_isolated(false);
  publish_media(kMinute);
  for (const char* node : {"index1", "index2", "index3"}) {
    get_node(node).kill_process();
    get_node(node).start_process();
    publish_media(15 * kSecond);
  }
  expect_seal_without_lookup("media_timeout");
}

TEST_F(TentativeSealTest, SecondOutageSealsTheCallAgain) {
  set_isolated(false);
  publish_media(kMinute);
  set_isolated(true);
  expect_seal_without_lookup("capture_lost");
}

TEST_F(TentativeSealTest, CallThatEndedDuringTheOutageKeepsItsSeal) {
  publish_bye();
  cluster->run_for(kMinute);
  const Timestamp return_time = cluster->get_time();
  set_isolated(false);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(find_call("call").end_reason(), "bye");
  EXPECT_THAT(find_call("call").sealed_at(), testing::AllOf(testing::Gt(0), testing::Lt(return_time)));
}

TEST_F(TentativeSealTest, SealThatALookupReportedIsPermanent) {
  const pb::Manifest sealed_call = find_call("call");
  ASSERT_EQ(sealed_call.state(), pb::Manifest::SEALED);
  set_isolated(false);
  publish_media(kMinute);
  EXPECT_EQ(find_call("call").sealed_at(), sealed_call.sealed_at());
}

TEST_F(TentativeSealTest, SealThatASearchReportedIsPermanent) {
  ASSERT_THAT(search_call_ids({}), testing::ElementsAre("call"));
  set_isolated(false);
  publish_media(kMinute);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::SEALED);
}

using SealWithdrawalTest = IndexFixture;

TEST_F(SealWithdrawalTest, MediaThatResumesAfterItsTimeoutReopensTheCall) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + kSecond));
  for (const Duration delay : {2 * kMinute, 5 * kSecond}) {
    get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
    cluster->run_for(delay);
  }
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
}

TEST_F(SealWithdrawalTest, LateLinkToARejectedAttemptDoesNotSealTheCallInProgress) {
  start_cluster();
  const TestLeg root = make_leg("call");
  const TestLeg attempt = make_child_leg(root);
  cluster->set_node_isolated("proxy", true);
  for (const pb::Record& record :
       {attempt.make_state("relay", 0, cluster->get_time()), attempt.make_expectation("relay", "proxy", 0),
        root.make_state("proxy", root.start + kSecond), attempt.make_state("proxy", 0, cluster->get_time()),
        root.make_link(pb::LinkRecord::CHILD, attempt), attempt.make_link(pb::LinkRecord::PARENT, root)})
    get_publisher(record.node()).publish_record(record);
  for (int slice = 0; slice < 24; ++slice) {
    if (slice == 20) cluster->set_node_isolated("proxy", false);
    get_publisher("proxy").publish_record(root.make_fragment("proxy", cluster->get_time()));
    cluster->run_for(kSliceDuration);
  }
  EXPECT_EQ(find_call("call").legs_size(), 2);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
}

}  // namespace
}  // namespace callcap

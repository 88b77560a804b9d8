#include "index/deletion_witness.h"
#include "index/quorum_client.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

// Has an answered call whose proxy and relay are isolated, and which a sealer has therefore sealed.
class UnconfirmedSealTest : public IndexFixture {
 protected:
  UnconfirmedSealTest() {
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
    EXPECT_EQ(call.is_end_confirmed(), end_reason == "bye");
    EXPECT_THAT(call.sealed_at() - call.end(), testing::AllOf(testing::Gt(0), testing::Le(kMinute)));
    EXPECT_EQ(sum_metric("index_unsealed_legs"), 0);
  }

  TestLeg leg;
};

TEST_F(UnconfirmedSealTest, CallIsNotYetSealedAfterItsNodesShowThatItIsInProgress) {
  set_isolated(false);
  publish_media(kMinute);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("call"));
  publish_bye();
  expect_seal_without_lookup("bye");
  EXPECT_THAT(find_call("call").gaps(), testing::IsEmpty());
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("call"));
}

TEST_F(UnconfirmedSealTest, MediaTimeoutAfterARevocationSealsWithoutALookupAndAfterRestarts) {
  set_isolated(false);
  publish_media(kMinute);
  for (const char* node : {"index1", "index2", "index3"}) {
    get_node(node).kill_process();
    get_node(node).start_process();
    publish_media(15 * kSecond);
  }
  expect_seal_without_lookup("media_timeout");
}

TEST_F(UnconfirmedSealTest, SecondOutageSealsTheCallAgain) {
  set_isolated(false);
  publish_media(kMinute);
  set_isolated(true);
  expect_seal_without_lookup("capture_lost");
}

TEST_F(UnconfirmedSealTest, CallThatEndedDuringTheOutageStaysSealedAndIsConfirmed) {
  publish_bye();
  cluster->run_for(kMinute);
  const Timestamp return_time = cluster->get_time();
  set_isolated(false);
  for (int second = 0; second < 20; ++second) {
    ASSERT_EQ(find_call("call").state(), pb::Manifest::SEALED);
    cluster->run_for(kSecond);
  }
  const pb::Manifest call = find_call("call");
  EXPECT_EQ(call.end_reason(), "bye");
  EXPECT_TRUE(call.is_end_confirmed());
  EXPECT_THAT(call.sealed_at(), testing::AllOf(testing::Gt(call.end()), testing::Lt(return_time)));
}

TEST_F(UnconfirmedSealTest, SealThatClientsHaveSeenIsRevokedAndKeepsItsPackets) {
  const pb::Manifest sealed_call = find_call("call");
  ASSERT_EQ(sealed_call.state(), pb::Manifest::SEALED);
  EXPECT_EQ(sealed_call.end_reason(), "capture_lost");
  EXPECT_FALSE(sealed_call.is_end_confirmed());
  ASSERT_THAT(search_call_ids({}), testing::ElementsAre("call"));
  set_isolated(false);
  publish_media(kMinute);
  const pb::Manifest call = find_call("call");
  EXPECT_EQ(call.state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_EQ(call.id(), sealed_call.id());
  EXPECT_EQ(call.fragments_size(), (10 * kSecond + 3 * kMinute) / kSliceDuration);
  EXPECT_THAT(search_call_ids({}), testing::ElementsAre("call"));
  publish_bye();
  expect_seal_without_lookup("bye");
  EXPECT_EQ(find_call("call").packet_count(), call.packet_count());
}

TEST_F(UnconfirmedSealTest, RevokedCallStaysKept) {
  const pb::Manifest sealed_call = find_call("call");
  const std::vector<pb::Record> fragments(sealed_call.fragments().begin(), sealed_call.fragments().end());
  // Two of the three observers are isolated.
  ASSERT_TRUE(is_log_error(run_task(get_client().keep_call(sealed_call, fragments))));
  set_isolated(false);
  publish_media(kMinute);
  const pb::Manifest call = find_call("call");
  EXPECT_EQ(call.state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_TRUE(call.is_kept());
}

TEST_F(UnconfirmedSealTest, DeletedCallDoesNotReturnWithItsLaterActivity) {
  ASSERT_TRUE(is_log_error(run_task(get_client().delete_call(find_call("call")))));
  set_isolated(false);
  publish_media(kMinute);
  EXPECT_THAT(find_calls("call").value(), testing::IsEmpty());
  publish_bye();
  cluster->run_for(2 * kMinute);
  EXPECT_THAT(find_calls("call").value(), testing::IsEmpty());
  EXPECT_THAT(search_call_ids({}), testing::IsEmpty());
}

class SealRevocationTest : public IndexFixture {
 protected:
  TestLeg start_held_call() {
    start_cluster();
    const TestLeg leg = make_leg("call");
    pb::Record state = leg.make_state("proxy", leg.start + kSecond);
    state.mutable_leg_state()->set_is_on_hold(true);
    get_publisher("proxy").publish_record(state);
    cluster->run_for(20 * kSecond);
    return leg;
  }

  void expect_unconfirmed_seal(const std::string& end_reason) {
    const pb::Manifest call = find_call("call");
    EXPECT_EQ(call.state(), pb::Manifest::SEALED);
    EXPECT_EQ(call.end_reason(), end_reason);
    EXPECT_FALSE(call.is_end_confirmed());
  }

  void publish_media(const TestLeg& leg) {
    get_publisher("relay").publish_record(leg.make_fragment("relay", cluster->get_time()));
    cluster->run_for(kSliceDuration);
  }
};

TEST_F(SealRevocationTest, MediaThatResumesRevokesEachMediaTimeout) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  get_publisher("proxy").publish_record(leg.make_state("proxy", leg.start + kSecond));
  for (int silence = 0; silence < 3; ++silence) {
    publish_media(leg);
    EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
    cluster->run_for(kMinute);
    expect_unconfirmed_seal("media_timeout");
  }
}

TEST_F(SealRevocationTest, HeldCallThatARebootSealedIsUnsealedWhenItResumes) {
  const TestLeg leg = start_held_call();
  get_node("proxy").lose_power();
  cluster->run_for(5 * kSecond);
  get_node("proxy").start_process();
  cluster->run_for(kMinute);
  expect_unconfirmed_seal("capture_lost");
  publish_media(leg);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
}

TEST_F(SealRevocationTest, SilentHeldCallIsUnsealedWhenItsNodeReturnsWithoutABye) {
  start_held_call();
  cluster->set_node_isolated("proxy", true);
  cluster->run_for(2 * kMinute);
  expect_unconfirmed_seal("capture_lost");
  cluster->set_node_isolated("proxy", false);
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
}

TEST_F(SealRevocationTest, ConfirmedSealIsFinal) {
  start_cluster();
  const TestLeg leg = make_leg("call");
  publish_call(leg);
  cluster->run_for(kMinute);
  const pb::Manifest sealed_call = find_call("call");
  ASSERT_TRUE(sealed_call.is_end_confirmed());
  get_publisher("relay").publish_record(leg.make_state("relay", leg.start + kSecond));
  publish_media(leg);
  EXPECT_EQ(find_call("call").sealed_at(), sealed_call.sealed_at());
}

TEST_F(SealRevocationTest, SealOfAnEarlierReleaseIsFinalUnlessItIsTentative) {
  start_cluster();
  for (const bool is_tentative : {false, true}) {
    const TestLeg leg = make_leg(is_tentative ? "tentative" : "permanent");
    pb::Record seal = make_record(leg.get_id(), "", leg.start);
    seal.mutable_seal()->set_sealed_at(cluster->get_time());
    seal.mutable_seal()->set_is_tentative(is_tentative);
    QuorumClient quorum(get_node("client").get_context(), kSecond);
    const pb::Record state = leg.make_state("proxy", leg.start + kSecond);
    ASSERT_TRUE(run_task(quorum.write_records({state, seal})).ok());
    cluster->run_for(10 * kSecond);
    EXPECT_EQ(find_call(leg.call_id).state(), pb::Manifest::SEALED);
    publish_media(leg);
    const pb::Manifest call = find_call(leg.call_id);
    EXPECT_EQ(call.state(), is_tentative ? pb::Manifest::NOT_YET_SEALED : pb::Manifest::SEALED);
    EXPECT_EQ(call.packet_count(), 250);
  }
}

TEST_F(SealRevocationTest, LateLinkToARejectedAttemptDoesNotSealTheCallInProgress) {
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

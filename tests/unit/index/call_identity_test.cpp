#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;

// All calls have one Call-ID and From tag.
class CallIdentityTest : public IndexFixture {
 protected:
  CallIdentityTest() { start_cluster(3, {.retention = 10 * kMinute}); }

  void delete_call(const pb::Manifest& manifest) {
    ASSERT_TRUE(run_task(get_client().delete_call(manifest)).ok());
  }

  void keep_call(const pb::Manifest& manifest) {
    ASSERT_TRUE(
        run_task(get_client().keep_call(manifest, {manifest.fragments().begin(), manifest.fragments().end()}))
            .ok());
  }

  void publish_records(const std::vector<pb::Record>& records) {
    for (const pb::Record& record : records) get_publisher(record.node()).publish_record(record);
    cluster->run_for(kMinute);
  }

  pb::Manifest add_sealed_call() {
    publish_call(make_leg("call"));
    cluster->run_for(kMinute);
    return find_calls("call")->back();
  }

  void add_shed_call() {
    pb::Record record = make_leg("call").make_shed("proxy");
    record.mutable_shed()->set_invite_node("proxy");
    record.mutable_shed()->set_invite_time(record.time());
    publish_records({record});
  }
};

TEST_F(CallIdentityTest, IdOfADeletedCallNamesNoOtherCall) {
  const std::vector<pb::Manifest> calls = {add_sealed_call(), add_sealed_call(), add_sealed_call()};
  for (const pb::Manifest& call : {calls[0], calls[2]}) {
    delete_call(call);
    EXPECT_THAT(find_calls(call.id()).value(), IsEmpty());
    delete_call(call);
  }
  EXPECT_EQ(find_call("call").revision(), calls[1].revision());
}

TEST_F(CallIdentityTest, ExpiringCallLeavesNeitherItsIdNorItsRecordsToTheNextCall) {
  const TestLeg first = make_leg("call");
  const std::string first_id = add_sealed_call().id();
  cluster->run_for(2 * kMinute);
  pb::Record fragment = first.make_fragment("relay", cluster->get_time());
  fragment.set_time(cluster->get_time());
  fragment.mutable_fragment()->set_call_age_milliseconds((fragment.time() - first.start) / kMillisecond);
  publish_records({fragment});
  cluster->run_for(3 * kMinute);
  const pb::Manifest second = add_sealed_call();
  while (cluster->get_time() < second.start() + 9 * kMinute) {
    ASSERT_EQ(find_call(second.id()).revision(), second.revision());
    cluster->run_for(20 * kSecond);
  }
  EXPECT_THAT(find_calls(first_id).value(), IsEmpty());
}

TEST_F(CallIdentityTest, DeletionSparesACallThatIsNotIndexedYet) {
  const pb::Manifest first = add_sealed_call();
  const TestLeg second = make_leg("call");
  delete_call(first);
  publish_call(second);
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").packet_count(), kCallPacketCount);
}

TEST_F(CallIdentityTest, DeletionOfACallWithoutAnEndSparesLaterCalls) {
  add_shed_call();
  delete_call(find_call("call"));
  cluster->run_for(kMinute);
  publish_call(make_leg("call"));
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("call").packet_count(), kCallPacketCount);
}

TEST_F(CallIdentityTest, ShedAndCapturedCallsStaySeparate) {
  add_sealed_call();
  add_shed_call();
  add_shed_call();
  add_sealed_call();
  const auto is_exact = testing::AllOf(Property(&pb::Manifest::packet_count, kCallPacketCount),
                                       Property(&pb::Manifest::gaps_size, 0));
  const auto is_shed = Property(&pb::Manifest::state, pb::Manifest::NOT_CAPTURED);
  EXPECT_THAT(find_calls("call").value(), ElementsAre(is_exact, is_shed, is_shed, is_exact));
}

TEST_F(CallIdentityTest, LateParentOfADeletedCallIsDeleted) {
  const TestLeg parent = make_leg("call");
  const TestLeg child = make_child_leg(parent);
  const Timestamp end = cluster->get_time();
  publish_records({child.make_state("relay", end - kSecond, end)});
  delete_call(find_call(child.call_id));
  publish_records({parent.make_state("proxy", end - kSecond, end), parent.make_fragment("proxy", end),
                   parent.make_link(pb::LinkRecord::CHILD, child),
                   child.make_link(pb::LinkRecord::PARENT, parent)});
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
  EXPECT_THAT(search_call_ids({}), IsEmpty());
}

TEST_F(CallIdentityTest, DeletedKeptCallStaysDeletedIfAReplicaReturnsAfterTheRetention) {
  const pb::Manifest call = add_sealed_call();
  keep_call(call);
  cluster->run_for(15 * kMinute);
  get_node("index3").kill_process();
  delete_call(call);
  cluster->run_for(15 * kMinute);
  get_node("index3").start_process();
  cluster->run_for(kMinute);
  EXPECT_THAT(find_calls_without("index1", "call"), IsEmpty());
}

}  // namespace
}  // namespace callcap

#include "records/dialog_history.h"
#include "unit/index/index_fixture.h"

// The deletion of one of several calls with a Call-ID and From tag.
namespace callcap {
namespace {

constexpr uint32_t kTagHash = 1;
constexpr uint32_t kOtherTagHash = 2;
const uint64_t kInviteKey = make_transaction_key(1, 1);
const uint64_t kOtherKey = make_transaction_key(2, 2);

class InstanceDeletionTest : public IndexFixture {
 protected:
  InstanceDeletionTest() { start_cluster(); }

  static pb::Record make_instance(pb::Record record, uint32_t tag_hash, uint64_t transaction_key) {
    pb::LegRecord& state = *record.mutable_leg_state();
    state.set_is_instance(true);
    state.add_dialog_tag_hashes(tag_hash);
    state.add_transaction_keys(transaction_key);
    return record;
  }

  // Returns an instance that starts now, after a loss, and ends a second later.
  pb::Record make_missed_start(const std::string& call_id, uint32_t tag_hash, uint64_t transaction_key) {
    const TestLeg leg = make_leg(call_id);
    pb::Record record =
        make_instance(leg.make_state("proxy", leg.start, leg.start + kSecond), tag_hash, transaction_key);
    record.mutable_leg_state()->set_is_start_missed(true);
    record.mutable_leg_state()->set_signaling_loss_end(leg.start - kSecond);
    record.mutable_leg_state()->set_has_accepted_request(true);
    return record;
  }

  void publish_record(const pb::Record& record) {
    get_publisher(record.node()).publish_record(record);
    cluster->run_for(2 * kMinute);
  }

  void publish_and_delete(const pb::Record& record, const std::string& call_id) {
    publish_record(record);
    ASSERT_TRUE(run_task(get_client().delete_call(find_call(call_id))).ok());
  }

  void delete_ended_call(const std::string& call_id) {
    const TestLeg leg = make_leg(call_id);
    publish_and_delete(make_instance(leg.make_state("proxy", leg.start + kSecond, leg.start + 2 * kSecond),
                                     kTagHash, kInviteKey),
                       call_id);
  }

  size_t count_calls_after(const pb::Record& record, const std::string& call_id) {
    publish_record(record);
    return find_calls(call_id).value().size();
  }
};

TEST_F(InstanceDeletionTest, DialogSurvivesARingingCallUnlessItHasOneOfItsIdentifiers) {
  for (const uint32_t tag_hash : {kTagHash, kOtherTagHash}) {
    for (const uint64_t key : {kInviteKey, kOtherKey}) {
      const std::string call_id = std::to_string(tag_hash + 2 * key);
      publish_and_delete(make_instance(make_leg(call_id).make_state("proxy"), kTagHash, kInviteKey), call_id);
      EXPECT_EQ(count_calls_after(make_missed_start(call_id, tag_hash, key), call_id),
                tag_hash == kOtherTagHash && key == kOtherKey);
    }
  }
}

TEST_F(InstanceDeletionTest, DialogThatMayContinueADeletedCallListsItAsRelated) {
  publish_and_delete(make_instance(make_leg("ringing").make_state("proxy"), kTagHash, kInviteKey), "ringing");
  delete_ended_call("ended");
  for (const std::string call_id : {"ringing", "ended"}) {
    publish_record(make_missed_start(call_id, kOtherTagHash, kOtherKey));
    EXPECT_EQ(find_call(call_id).related_calls_size(), call_id == "ringing");
  }
}

TEST_F(InstanceDeletionTest, RequestWithBothTagsOfAnEndedCallSurvivesOnlyIfItIsAccepted) {
  for (const bool is_accepted : {true, false}) {
    const std::string call_id = is_accepted ? "accepted" : "rejected";
    delete_ended_call(call_id);
    pb::Record record = make_missed_start(call_id, kTagHash, kOtherKey);
    record.mutable_leg_state()->set_has_accepted_request(is_accepted);
    EXPECT_EQ(count_calls_after(record, call_id), is_accepted);
  }
  EXPECT_EQ(find_call("accepted").related_calls_size(), 1);
}

TEST_F(InstanceDeletionTest, CallThatRepeatsBothTagsSurvivesACallOfAnEarlierRelease) {
  const TestLeg first = make_leg("call");
  pb::Record record = make_instance(
      first.make_state("proxy", first.start + kSecond, first.start + 2 * kSecond), kTagHash, kInviteKey);
  record.mutable_leg_state()->clear_is_instance();
  publish_and_delete(record, "call");
  EXPECT_EQ(count_calls_after(make_missed_start("call", kTagHash, kOtherKey), "call"), 1);
}

TEST_F(InstanceDeletionTest, RepeatedAnswerAndItsAckStayDeleted) {
  delete_ended_call("call");
  pb::Record record = make_missed_start("call", kTagHash, kInviteKey);
  record.mutable_leg_state()->add_transaction_keys(make_transaction_key(0, 3));
  record.mutable_leg_state()->mutable_first_message()->set_is_continued(true);
  EXPECT_EQ(count_calls_after(record, "call"), 0);
}

// Release 0.3.0 stored no identifiers.
TEST_F(InstanceDeletionTest, CallWithAMissedInviteSurvivesACallWithoutIdentifiersOrABye) {
  const TestLeg first = make_leg("call");
  publish_and_delete(first.make_state("proxy", first.start + kSecond), "call");
  EXPECT_EQ(count_calls_after(make_missed_start("call", kTagHash, kOtherKey), "call"), 1);
}

TEST_F(InstanceDeletionTest, EarlierCallWithoutAnEndIsErasedOnlyIfItHasTheDeletedDialog) {
  for (const uint32_t tag_hash : {kTagHash, kOtherTagHash}) {
    const std::string call_id = std::to_string(tag_hash);
    const TestLeg earlier = make_leg(call_id);
    cluster->run_for(kMinute);
    publish_and_delete(make_missed_start(call_id, kTagHash, kOtherKey), call_id);
    const pb::Record record =
        make_instance(earlier.make_state("relay", earlier.start + kSecond), tag_hash, kInviteKey);
    EXPECT_EQ(count_calls_after(record, call_id), tag_hash == kOtherTagHash);
  }
}

TEST_F(InstanceDeletionTest, CallSurvivesOneThatOverlapsItOnAnotherNode) {
  for (const size_t deleted_index : {0, 1}) {
    const std::string call_id = std::to_string(deleted_index);
    const TestLeg outer = make_leg(call_id);
    cluster->run_for(kMinute);
    const TestLeg inner = make_leg(call_id);
    cluster->run_for(kMinute);
    const auto publish_call = [&](const TestLeg& leg, const std::string& node, Duration duration,
                                  uint32_t key) {
      get_publisher(node).publish_record(
          make_instance(leg.make_state(node, leg.start + kSecond, leg.start + duration), key,
                        make_transaction_key(key, key)));
      pb::Record event = leg.make_state(node);
      event.set_time(inner.start + 10 * kSecond);
      event.mutable_event()->set_kind(node);
      get_publisher(node).publish_record(event);
    };
    publish_call(outer, "proxy", 100 * kSecond, 1);
    publish_call(inner, "relay", 20 * kSecond, 2);
    cluster->run_for(2 * kMinute);
    const std::vector<pb::Manifest> calls = find_calls(call_id).value();
    ASSERT_EQ(calls.size(), 2);
    ASSERT_TRUE(run_task(get_client().delete_call(calls[deleted_index])).ok());
    cluster->run_for(2 * kMinute);
    const pb::Manifest survivor = find_call(call_id);
    EXPECT_EQ(survivor.id(), calls[1 - deleted_index].id());
    ASSERT_EQ(survivor.events_size(), 1);
    EXPECT_EQ(survivor.events(0).node(), deleted_index == 0 ? "relay" : "proxy");
  }
}

TEST_F(InstanceDeletionTest, ShedCallReturnsOnlyWithAnotherInvite) {
  for (const bool has_invite : {false, true}) {
    const std::string call_id = has_invite ? "redialed" : "continued";
    publish_and_delete(make_leg(call_id).make_shed("proxy"), call_id);
    pb::Record refusal = make_leg(call_id).make_shed("relay");
    refusal.mutable_shed()->set_invite_time(has_invite ? refusal.time() : 0);
    EXPECT_EQ(count_calls_after(refusal, call_id), has_invite);
  }
}

}  // namespace
}  // namespace callcap

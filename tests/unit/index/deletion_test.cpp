#include <gtest/gtest-spi.h>

#include "index/row.h"
#include "index/rpc_methods.h"
#include "index/tombstones.h"
#include "records/links.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::IsEmpty;

class DeletionTest : public IndexFixture {
 protected:
  DeletionTest() {
    start_cluster();
    leg = make_leg("call");
    publish_call(leg);
    cluster->run_for(kMinute);
  }

  void delete_call(const pb::Manifest& manifest) {
    ASSERT_TRUE(run_task(get_client().delete_call(manifest)).ok());
  }

  void publish_records(const std::vector<pb::Record>& records) {
    for (const pb::Record& record : records) get_publisher(record.node()).publish_record(record);
    cluster->run_for(2 * kMinute);
  }

  TestLeg leg;
};

TEST_F(DeletionTest, LateRecordsWithoutAStartAreNoCall) {
  delete_call(find_call("call"));
  cluster->run_for(kMinute);
  TestLeg late = make_leg("call");
  late.from_number = late.to_number = "";
  pb::Record state = late.make_state("proxy", 0, late.start + kSecond);
  state.mutable_leg_state()->set_is_start_missed(true);
  publish_records({late.make_shed("relay"), late.make_fragment("relay", late.start), state});
  EXPECT_THAT(find_calls("call").value(), IsEmpty());
}

TEST_F(DeletionTest, LateRecordsJoinNeitherThePreviousNorTheNextCallWithTheLegId) {
  publish_call(make_leg("call"));
  cluster->run_for(kMinute);
  delete_call(find_calls("call")->at(1));
  cluster->run_for(kMinute);
  publish_records({make_leg("call").make_fragment("relay", cluster->get_time())});
  publish_call(make_leg("call"));
  cluster->run_for(kMinute);
  const auto is_exact = testing::Property(&pb::Manifest::packet_count, kCallPacketCount);
  EXPECT_THAT(find_calls("call").value(), testing::ElementsAre(is_exact, is_exact));
}

TEST_F(DeletionTest, LateAliasAndChildAreErased) {
  delete_call(find_call("call"));
  TestLeg alias = leg;
  alias.from_tag = "callee";
  TestLeg child = leg;
  child.call_id = "late child";
  pb::Record link = alias.make_link(pb::LinkRecord::RELATED, leg);
  link.mutable_link()->set_evidence(kReversedTagsEvidence);
  publish_records({alias.make_state("proxy"), alias.make_fragment("proxy", leg.start), link,
                   child.make_state("proxy"), child.make_fragment("proxy", leg.start),
                   child.make_link(pb::LinkRecord::PARENT, leg)});
  for (const TestLeg& late : {alias, child}) {
    pb::ReadRowsRequest request;
    request.mutable_selection()->add_keys(make_leg_key(late.get_id()));
    const pb::Row row = call_replica("index1", kReadRows, request).rows(0);
    EXPECT_THAT(select_records(row.values(), {pb::Record::kFragment, pb::Record::kLegState}), IsEmpty());
    EXPECT_THAT(find_calls(late.call_id).value(), IsEmpty());
  }
}

TEST_F(DeletionTest, LateRefusalBelongsToADeletedCallOnlyIfItsStartWasMissed) {
  for (const bool is_start_missed : {true, false}) {
    const TestLeg shed = make_leg(is_start_missed ? "missed" : "retried");
    cluster->run_for(6 * kSecond);
    const TestLeg later = make_leg(shed.call_id);
    pb::Record state = later.make_state("relay", 0, later.start + kSecond);
    state.mutable_leg_state()->set_is_start_missed(is_start_missed);
    publish_records({state});
    delete_call(find_call(shed.call_id));
    publish_records({shed.make_shed("proxy")});
    EXPECT_EQ(find_calls(shed.call_id).value().size(), is_start_missed ? 0 : 1) << shed.call_id;
  }
}

TEST_F(DeletionTest, CallWithAMissedInviteAfterAnEndedCallSurvivesItsDeletion) {
  for (const bool is_deleted_first : {true, false}) {
    const std::string call_id = is_deleted_first ? "before" : "after";
    publish_call(make_leg(call_id));
    cluster->run_for(kMinute);
    const pb::Manifest first_call = find_call(call_id);
    if (is_deleted_first) {
      delete_call(first_call);
      // The erasure of a late record adds a second tombstone.
      publish_records({make_leg(call_id).make_fragment("relay", cluster->get_time())});
    }
    const TestLeg next = make_leg(call_id);
    pb::Record state = next.make_state("proxy", 0, next.start + kSecond);
    state.mutable_leg_state()->set_is_start_missed(true);
    state.mutable_leg_state()->set_signaling_loss_end(next.start - kSecond);
    publish_records({state, next.make_fragment("proxy", next.start)});
    if (!is_deleted_first) {
      EXPECT_EQ(find_call(first_call.id()).revision(), first_call.revision());
      delete_call(first_call);
    }
    cluster->run_for(2 * kMinute);
    EXPECT_THAT(find_calls(call_id).value(),
                testing::ElementsAre(testing::Property(&pb::Manifest::fragments_size, 1)));
  }
}

TEST_F(DeletionTest, RequestAfterASignalingLossIsAnotherCallOnlyWithAnotherToTag) {
  for (const bool is_deleted : {true, false}) {
    for (const uint32_t tag_hash : {2, 3}) {
      const std::string call_id = (is_deleted ? "deleted" : "retained") + std::to_string(tag_hash);
      const TestLeg first = make_leg(call_id);
      pb::Record state = first.make_state("proxy", first.start + kSecond, first.start + 2 * kSecond);
      for (const uint32_t hash : {1, 2}) state.mutable_leg_state()->add_dialog_tag_hashes(hash);
      publish_records({state});
      cluster->run_for(kMinute);
      if (is_deleted) {
        delete_call(find_call(call_id));
        // The erasure of a late record adds a second tombstone.
        publish_records({make_leg(call_id).make_fragment("relay", cluster->get_time())});
      }
      const TestLeg next = make_leg(call_id);
      state = next.make_state("proxy", next.start, next.start + kSecond);
      state.mutable_leg_state()->set_is_start_missed(true);
      state.mutable_leg_state()->set_signaling_loss_end(next.start - kSecond);
      state.mutable_leg_state()->set_first_tag_hash(tag_hash);
      publish_records({state});
      cluster->run_for(2 * kMinute);
      EXPECT_EQ(find_calls(call_id).value().size(), !is_deleted + (tag_hash == 3)) << call_id;
    }
  }
}

TEST_F(DeletionTest, LateRelayCommandIsAnotherCallOnlyWithAnotherToTag) {
  for (const uint32_t tag_hash : {0, 1, 2}) {
    const std::string call_id = "relayed" + std::to_string(tag_hash);
    const TestLeg first = make_leg(call_id);
    pb::Record record = first.make_state("proxy", first.start + kSecond, first.start + 2 * kSecond);
    record.mutable_leg_state()->add_dialog_tag_hashes(1);
    publish_records({record});
    cluster->run_for(kMinute);
    delete_call(find_call(call_id));
    record.set_node("relay");
    record.set_time(cluster->get_time());
    pb::ExpectationRecord& session = *record.mutable_expectation();
    session.set_expected_node("proxy");
    session.mutable_range()->set_start(record.time());
    session.set_sees_sip(true);
    session.set_call_id(call_id);
    session.set_first_tag_hash(tag_hash);
    publish_records({record});
    cluster->run_for(2 * kMinute);
    EXPECT_EQ(find_calls(call_id).value().size(), tag_hash != 1) << call_id;
  }
}

TEST_F(DeletionTest, AnswerLongAfterTheByeOfADeletedCallIsAnotherCall) {
  delete_call(find_call("call"));
  const TestLeg next = make_leg("call");
  pb::Record state = next.make_state("proxy", next.start, next.start + kSecond);
  state.mutable_leg_state()->set_is_start_missed(true);
  publish_records({state});
  EXPECT_EQ(find_calls("call").value().size(), 1);
}

// The records are those of release 0.4.0.
class MissedInviteDeletionTest : public DeletionTest {
 protected:
  static constexpr uint32_t kTagHash = 1;
  static constexpr uint64_t kInviteKey = 0x1'0000'0001;

  // Deletes an answered call with kTagHash and kInviteKey. After a loss of signaling, it then publishes a leg
  // with that LegId, `tag_hash` and `message`.
  size_t count_calls_after_missed_start(bool has_bye, uint32_t tag_hash, const pb::FirstMessage& message) {
    const TestLeg first = make_leg("repeated" + std::to_string(++call_count_));
    pb::Record state =
        first.make_state("proxy", first.start + kSecond, has_bye ? first.start + 2 * kSecond : 0);
    state.mutable_leg_state()->add_dialog_tag_hashes(kTagHash);
    state.mutable_leg_state()->add_transaction_keys(kInviteKey);
    publish_records({state});
    delete_call(find_call(first.call_id));
    const TestLeg next = make_leg(first.call_id);
    state = next.make_state("proxy", 0, next.start + kSecond);
    state.mutable_leg_state()->set_is_start_missed(true);
    state.mutable_leg_state()->set_signaling_loss_end(next.start - kSecond);
    state.mutable_leg_state()->add_dialog_tag_hashes(tag_hash);
    *state.mutable_leg_state()->mutable_first_message() = message;
    publish_records({state});
    cluster->run_for(2 * kMinute);
    return find_calls(next.call_id).value().size();
  }

  static pb::FirstMessage make_answer(uint64_t transaction_key) {
    pb::FirstMessage message;
    message.set_transaction_key(transaction_key);
    message.set_is_invite_accepted(true);
    return message;
  }

 private:
  int call_count_ = 0;
};

TEST_F(MissedInviteDeletionTest, CallWithAnotherTagOrBranchSurvivesACallWithoutABye) {
  EXPECT_EQ(count_calls_after_missed_start(false, kTagHash + 1, {}), 1);
  EXPECT_EQ(count_calls_after_missed_start(false, kTagHash, make_answer(kInviteKey + 1)), 1);
  EXPECT_EQ(count_calls_after_missed_start(false, kTagHash, {}), 0);
}

TEST_F(MissedInviteDeletionTest, LateAckOrAnswerIsNoCallUnlessTheSetupContinues) {
  pb::FirstMessage ack;
  ack.set_transaction_key(kInviteKey + 1);
  ack.set_is_ack(true);
  for (pb::FirstMessage message : {ack, make_answer(kInviteKey)}) {
    EXPECT_EQ(count_calls_after_missed_start(true, kTagHash, message), 0);
    message.set_is_continued(true);
    EXPECT_EQ(count_calls_after_missed_start(true, kTagHash, message), 1);
  }
}

TEST(DialogHistoryTest, ByeWithTheSequenceNumberOfAnotherForkIsNoOtherCall) {
  DialogHistory history{.last_time = kSecond,
                        .answer_time = kSecond,
                        .tag_hashes = {1, 2},
                        .transaction_keys = {make_transaction_key(7, 1)}};
  pb::LegRecord state;
  state.set_start(5 * kMinute);
  state.set_signaling_loss_end(4 * kMinute);
  state.set_first_tag_hash(1);
  state.add_dialog_tag_hashes(1);
  state.mutable_first_message()->set_transaction_key(make_transaction_key(7, 2));
  EXPECT_FALSE(is_other_call(history, state, "proxy"));
  history.tag_hashes = {1};
  EXPECT_TRUE(is_other_call(history, state, "proxy"));
}

class LateLegDeletionTest : public DeletionTest {
 protected:
  LateLegDeletionTest() {
    leg = make_leg("in progress");
    publish_records({leg.make_state("proxy", leg.start + kSecond)});
    delete_call(find_call(leg.call_id));
    cluster->run_for(10 * kSecond);
  }

  void publish_child(const TestLeg& child, const TestLeg& parent) {
    const pb::Record link = child.make_link(pb::LinkRecord::PARENT, parent);
    pb::Record counterpart = parent.make_link(pb::LinkRecord::CHILD, child);
    counterpart.set_time(link.time());
    publish_records({child.make_state("proxy", child.start + kSecond),
                     child.make_fragment("proxy", child.start), link, counterpart});
  }

  // Isolates "relay", which has the INVITE of a later call with the deleted LegId.
  void publish_child_of_unpublished_later_call() {
    cluster->set_node_isolated("relay", true);
    cluster->run_for(10 * kSecond);
    const TestLeg later = make_leg(leg.call_id);
    get_publisher("relay").publish_record(later.make_state("relay", later.start + kSecond));
    cluster->run_for(kSecond);
    publish_child(make_leg("child"), later);
  }

  bool has_record(const std::string& replica, const TestLeg& row_leg) {
    pb::ReadRowsRequest request;
    request.mutable_selection()->add_keys(make_leg_key(row_leg.get_id()));
    return contains_fact(call_replica(replica, kReadRows, request).rows(0).values(),
                         {pb::Record::kLegState, pb::Record::kFragment, pb::Record::kLink});
  }
};

TEST_F(LateLegDeletionTest, LegThatStartsAfterTheDeletionIsErasedWithItsLinks) {
  const TestLeg child = make_leg("child");
  publish_child(child, leg);
  const TestLeg grandchild = make_leg("grandchild");
  publish_child(grandchild, child);
  for (const TestLeg& erased : {leg, child, grandchild}) {
    for (const char* replica : {"index1", "index2", "index3"})
      EXPECT_FALSE(has_record(replica, erased)) << erased.call_id << " on " << replica;
    EXPECT_THAT(find_calls(erased.call_id).value(), IsEmpty());
  }
  EXPECT_EQ(get_metric("index1", "index_unsealed_legs"), 0);
}

TEST_F(LateLegDeletionTest, ErasureWaitsForAnUnreachableSniffer) {
  cluster->set_node_isolated("relay", true);
  cluster->run_for(10 * kSecond);
  const TestLeg child = make_leg("child");
  publish_child(child, leg);
  EXPECT_THAT(find_calls(child.call_id).value(), IsEmpty());
  EXPECT_TRUE(has_record("index1", child));
  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  EXPECT_FALSE(has_record("index1", child));
  EXPECT_FALSE(has_record("index1", leg));
}

TEST_F(LateLegDeletionTest, RecordsAndLegsOfTheCallsOwnNodesAreErasedWhileAnotherSnifferIsDown) {
  get_node("relay").lose_power();
  cluster->run_for(10 * kSecond);
  const TestLeg child = make_leg("child");
  TestLeg late = make_leg(leg.call_id);
  late.start = child.start;
  pb::Record state = child.make_state("proxy", child.start + kSecond);
  state.mutable_leg_state()->set_is_originated(true);
  pb::Record bye = late.make_fragment("proxy", late.start);
  bye.mutable_fragment()->clear_last_media_offset();
  publish_records(
      {state, child.make_fragment("proxy", child.start), child.make_link(pb::LinkRecord::PARENT, late),
       late.make_link(pb::LinkRecord::CHILD, child), bye, late.make_expectation("proxy", "proxy", 1),
       late.make_receipt("proxy", 1), late.make_fragment("proxy", late.start)});
  cluster->run_for(kMinute);
  for (const TestLeg& erased : {leg, child}) {
    EXPECT_FALSE(has_record("index1", erased)) << erased.call_id;
    EXPECT_THAT(find_calls(erased.call_id).value(), IsEmpty());
  }
}

TEST_F(LateLegDeletionTest, MediaOfALaterCallWhoseSilentNodeHasSentABindingIsNotErased) {
  cluster->set_node_isolated("relay", true);
  cluster->run_for(10 * kSecond);
  const TestLeg later = make_leg(leg.call_id);
  publish_records({later.make_state("relay", later.start + kSecond),
                   later.make_expectation("relay", "proxy", 1), later.make_receipt("proxy", 1),
                   later.make_fragment("proxy", later.start)});
  cluster->run_for(5 * kMinute);
  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call(leg.call_id).fragments_size(), 1);
}

TEST_F(LateLegDeletionTest, RecordOfANodeThatMissedSignalingWaitsForTheSilentSniffer) {
  cluster->set_node_isolated("relay", true);
  get_node("proxy").lose_power();
  cluster->run_for(10 * kSecond);
  const TestLeg later = make_leg(leg.call_id);
  get_publisher("relay").publish_record(later.make_state("relay", later.start + kSecond));
  get_node("proxy").start_process();
  cluster->run_for(5 * kSecond);
  publish_records({make_leg(leg.call_id).make_fragment("proxy", cluster->get_time())});
  cluster->run_for(5 * kMinute);
  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call(leg.call_id).fragments_size(), 1);
}

// The index has the same records as after publish_child_of_unpublished_later_call.
TEST_F(LateLegDeletionTest, KnownIssueErasureWaitsForASnifferThatIsDown) {
  get_node("relay").lose_power();
  const TestLeg child = make_leg("child");
  publish_child(child, leg);
  cluster->run_for(16 * kMinute);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_record("index1", child)), "has_record");
}

TEST_F(LateLegDeletionTest, LaterCallIsNotErasedIfItsInviteIsTheFirstOfAMediaNodeThatIsCutOffForLong) {
  publish_child_of_unpublished_later_call();
  cluster->run_for(16 * kMinute);
  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  EXPECT_EQ(find_call("child").legs_size(), 2);
}

TEST_F(LateLegDeletionTest, ChildOfALaterCallWithTheDeletedLegIdIsNotErased) {
  publish_child_of_unpublished_later_call();
  cluster->run_for(5 * kMinute);
  cluster->set_node_isolated("relay", false);
  cluster->run_for(2 * kMinute);
  const pb::Manifest manifest = find_call("child");
  EXPECT_EQ(manifest.legs_size(), 2);
  EXPECT_EQ(manifest.fragments_size(), 1);
}

TEST_F(LateLegDeletionTest, RecordOfALaterCallWithALateHepCopyIsNotErased) {
  const auto publish_fragments = [&](int count) {
    for (int index = 0; index < count; ++index) {
      get_publisher("proxy").publish_record(
          make_leg(leg.call_id).make_fragment("proxy", cluster->get_time()));
      cluster->run_for(5 * kSecond);
    }
  };
  // The deleted call's records make the sealer check the row while the copy is outstanding.
  publish_fragments(15);
  publish_fragments(5);
  cluster->run_for(3 * kSecond);
  const TestLeg later = make_leg(leg.call_id);
  pb::Record state = later.make_state("proxy", later.start + kSecond);
  state.mutable_leg_state()->set_start_delay_milliseconds(28'000);
  publish_records({state});
  EXPECT_EQ(find_call(leg.call_id).fragments_size(), 5);
}

class InterruptedDeletionTest : public DeletionTest,
                                public testing::WithParamInterface<std::tuple<int, std::string>> {};

TEST_P(InterruptedDeletionTest, IsCompleteOnceALookupHasSeenIt) {
  const auto& [tombstone_index, first_call_id] = GetParam();
  const TestLeg child = make_child_leg(leg);
  const std::vector<LegScope> legs = {{leg.get_id(), {0, kMaxTimestamp}, leg.start},
                                      {child.get_id(), {0, kMaxTimestamp}, child.start, leg.get_id()}};
  write_to_first_replica({make_tombstones(legs, leg.start, cluster->get_time()).at(tombstone_index)});
  EXPECT_THAT(find_calls_without("index3", first_call_id), IsEmpty());
  for (const std::string& call_id : {leg.call_id, child.call_id})
    EXPECT_THAT(find_calls_without("index1", call_id), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Legs, InterruptedDeletionTest,
                         testing::Combine(testing::Values(0, 1), testing::Values("call", "call-b2b")));

}  // namespace
}  // namespace callcap

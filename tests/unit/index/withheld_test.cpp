#include "base/partition_limit.h"
#include "index/row.h"
#include "index/rpc_methods.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// Both calls are candidates for one withheld track.
class WithheldTest : public IndexFixture {
 protected:
  static constexpr LegId kStream = {0x1234, 1};
  static constexpr uint64_t kSliceKey = 11;
  static constexpr uint64_t kTrackKey = 13;
  static constexpr uint32_t kWithheldCount = 7;

  void SetUp() override {
    start_cluster();
    owner = make_leg("owner");
    other = make_leg("other");
    pb::Record withheld = make_record(kStream, "relay", get_slice_start(get_slice(owner.start)));
    pb::FragmentRecord& fragment = *withheld.mutable_withheld();
    fragment = owner.make_fragment("relay", owner.start, kWithheldCount).fragment();
    fragment.set_track_keys(0, 100);
    for (const uint64_t key : {kSliceKey, kTrackKey}) fragment.add_resolved_gap_keys(key);
    get_publisher("relay").publish_record(withheld);
    slice = get_slice_range(get_slice(owner.start));
    for (const TestLeg& leg : {owner, other}) {
      publish_call(leg);
      get_publisher("relay").publish_record(make_gap(leg, kSliceKey));
    }
    cluster->run_for(kMinute);
  }

  static pb::Record make_gap(const TestLeg& leg, uint64_t key) {
    pb::Record record = make_record(leg.get_id(), "relay", leg.start);
    pb::GapRecord& gap = *record.mutable_gap();
    *gap.mutable_range() = to_proto(TimeRange{leg.start, leg.start + 1});
    gap.set_key(key);
    *gap.mutable_withheld_stream() = to_proto(kStream);
    return record;
  }

  void publish_owners(const std::vector<TestLeg>& legs, bool is_final) {
    pb::Record record = make_record(kStream, "relay", slice.start);
    record.mutable_withheld_owners()->set_end(slice.end);
    record.mutable_withheld_owners()->set_is_final(is_final);
    for (const TestLeg& leg : legs) {
      pb::WithheldOwnersRecord::Owner& entry = *record.mutable_withheld_owners()->add_owners();
      *entry.mutable_leg() = to_proto(leg.get_id());
      entry.set_time(leg.start);
    }
    get_publisher("relay").publish_record(record);
  }

  void delete_call(const std::string& call_id) {
    ASSERT_TRUE(run_task(get_client().delete_call(find_call(call_id))).ok());
  }

  // Waits until the replicas have checked the stream.
  bool has_stored_packets() {
    cluster->run_for(4 * kMinute);
    pb::ReadRowsRequest request;
    request.mutable_selection()->add_keys(make_leg_key(kStream));
    return contains_fact(call_replica("index1", kReadRows, request).rows(0).values(),
                         {pb::Record::kWithheld});
  }

  void publish_claim() {
    pb::Record claim = make_gap(owner, kTrackKey);
    claim.mutable_gap()->set_claims_withheld(true);
    get_publisher("relay").publish_record(claim);
    publish_owners({owner}, /*is_final=*/true);
    cluster->run_for(10 * kSecond);
  }

  std::vector<pb::Record> find_withheld_fragments(const std::string& call_id) {
    return run_task(get_client().find_withheld_fragments(find_call(call_id))).value();
  }

  TestLeg owner;
  TestLeg other;
  TimeRange slice;
};

TEST_F(WithheldTest, IsFoundThroughEachCandidateAndIsInNoDump) {
  for (const char* call_id : {"owner", "other"}) {
    EXPECT_EQ(find_call(call_id).packet_count(), kCallPacketCount);
    EXPECT_THAT(find_withheld_fragments(call_id), SizeIs(1));
  }
  EXPECT_THAT(search_call_ids({}), SizeIs(2));
}

TEST_F(WithheldTest, DeletionOfTheOnlyKnownCandidateLeavesItForALaterOwner) {
  publish_owners({other}, /*is_final=*/false);
  delete_call("other");
  EXPECT_TRUE(has_stored_packets());
  publish_claim();
  EXPECT_EQ(find_call("owner").packet_count(), kCallPacketCount + kWithheldCount);
  EXPECT_THAT(find_call("owner").gaps(), IsEmpty());
}

TEST_F(WithheldTest, IsErasedWithItsLastCandidate) {
  publish_owners({owner, other}, /*is_final=*/true);
  delete_call("other");
  EXPECT_TRUE(has_stored_packets());
  EXPECT_THAT(find_withheld_fragments("owner"), SizeIs(1));
  delete_call("owner");
  EXPECT_FALSE(has_stored_packets());
}

TEST_F(WithheldTest, IsErasedWhenTheVerdictForADeletedCandidateBecomesFinal) {
  publish_owners({owner, other}, /*is_final=*/false);
  delete_call("other");
  EXPECT_TRUE(has_stored_packets());
  publish_owners({other}, /*is_final=*/true);
  EXPECT_FALSE(has_stored_packets());
}

TEST_F(WithheldTest, IsErasedIfItsOwnerWasDeletedBeforeItsGapWasPublished) {
  TestLeg deleted = make_leg("deleted");
  get_publisher("proxy").publish_record(deleted.make_state("proxy", deleted.start + kSecond));
  cluster->run_for(5 * kSecond);
  delete_call("deleted");
  cluster->run_for(3 * kMinute);
  deleted.start = cluster->get_time();
  get_publisher("relay").publish_record(make_gap(deleted, kSliceKey));
  publish_owners({deleted}, /*is_final=*/true);
  EXPECT_FALSE(has_stored_packets());
}

TEST_F(WithheldTest, StaysForALaterCallWithTheLegIdOfADeletedOne) {
  delete_call("other");
  cluster->run_for(kMinute);
  const TestLeg later = make_leg("other");
  publish_call(later);
  get_publisher("relay").publish_record(make_gap(later, kSliceKey));
  publish_owners({other, later}, /*is_final=*/true);
  EXPECT_TRUE(has_stored_packets());
}

TEST_F(WithheldTest, ErasureContinuesAfterARestartOfAllReplicas) {
  delete_call("other");
  publish_owners({other}, /*is_final=*/true);
  cluster->run_for(50 * kSecond);
  for (const char* node : {"index1", "index2", "index3"}) get_node(node).lose_power();
  for (const char* node : {"index1", "index2", "index3"}) get_node(node).start_process();
  EXPECT_FALSE(has_stored_packets());
}

TEST_F(WithheldTest, WithoutAFinalVerdictIsErasedOnceItsNodeCanNoLongerClaimIt) {
  delete_call("other");
  cluster->run_for(kMaxPartitionDuration - 10 * kMinute);
  cluster->set_node_isolated("relay", true);
  cluster->run_for(20 * kMinute);
  EXPECT_TRUE(has_stored_packets());
  cluster->set_node_isolated("relay", false);
  EXPECT_FALSE(has_stored_packets());
}

TEST_F(WithheldTest, ClaimAddsItToDumpPermanently) {
  publish_claim();
  const pb::Manifest claimed = find_call("owner");
  EXPECT_EQ(claimed.packet_count(), kCallPacketCount + kWithheldCount);
  EXPECT_THAT(claimed.gaps(), IsEmpty());
  EXPECT_THAT(find_withheld_fragments("owner"), IsEmpty());

  ASSERT_TRUE(run_task(get_client().delete_call(find_call("other"))).ok());
  EXPECT_EQ(find_call("owner").revision(), claimed.revision());
}

TEST_F(WithheldTest, DeletionOfOwnerErasesStoredCopy) {
  publish_claim();
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("owner"))).ok());
  EXPECT_THAT(find_withheld_fragments("other"), IsEmpty());
}

}  // namespace
}  // namespace callcap

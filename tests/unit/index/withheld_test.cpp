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

  void publish_claim() {
    pb::Record claim = make_gap(owner, kTrackKey);
    claim.mutable_gap()->set_claims_withheld(true);
    get_publisher("relay").publish_record(claim);
    cluster->run_for(10 * kSecond);
  }

  std::vector<pb::Record> find_withheld_fragments(const std::string& call_id) {
    return run_task(get_client().find_withheld_fragments(find_call(call_id))).value();
  }

  TestLeg owner;
  TestLeg other;
};

TEST_F(WithheldTest, IsFoundThroughEachCandidateAndIsInNoDump) {
  for (const char* call_id : {"owner", "other"}) {
    EXPECT_EQ(find_call(call_id).packet_count(), kCallPacketCount);
    EXPECT_THAT(find_withheld_fragments(call_id), SizeIs(1));
  }
  EXPECT_THAT(search_call_ids({}), SizeIs(2));
}

TEST_F(WithheldTest, DeletionOfOneCandidateErasesItAndLeavesGapForLaterOwner) {
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("other"))).ok());
  EXPECT_THAT(find_withheld_fragments("owner"), IsEmpty());
  publish_claim();
  EXPECT_EQ(find_call("owner").packet_count(), kCallPacketCount);
  EXPECT_THAT(find_call("owner").gaps(), SizeIs(1));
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

#include "index/rpc_methods.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::IsEmpty;

// A sealed call, and a store node whose copy of a block is in segment kKeptSegmentId.
class CallKeeperTest : public IndexFixture {
 protected:
  static constexpr uint64_t kKeptSegmentId = 77;

  CallKeeperTest() {
    start_cluster(3, {.retention = 5 * kMinute});
    pb::NodeInfo info;
    info.set_name("store");
    info.set_is_store(true);
    cluster->add_node(info, [this](NodeContext& context) {
      register_rpc(context.network, kKeepBlock,
                   [this](pb::BlockLocation location) { return copy_block(std::move(location)); });
      return std::make_shared<int>();
    });
    leg = make_leg("call");
    publish_call(leg);
    cluster->run_for(kMinute);
    first_revision = find_call("call");
  }

  Task<StatusOr<pb::BlockLocation>> copy_block(pb::BlockLocation location) {
    CO_RETURN_IF_ERROR(copy_status);
    ++copy_count;
    location.set_segment_id(kKeptSegmentId);
    co_return location;
  }

  void keep_first_revision() {
    std::vector<pb::Record> fragments(first_revision.fragments().begin(), first_revision.fragments().end());
    for (pb::Record& record : fragments)
      record.mutable_fragment()->mutable_location()->set_segment_id(kKeptSegmentId);
    ASSERT_TRUE(run_task(get_client().keep_call(first_revision, fragments)).ok());
  }

  void publish_late_fragment() {
    pb::Record record = leg.make_fragment("relay", first_revision.end() + kSliceDuration, 7);
    record.mutable_fragment()->mutable_location()->set_stripe_offset(4096);
    get_publisher("relay").publish_record(record);
  }

  void expect_kept_after_retention(uint64_t late_packet_count) {
    cluster->run_for(30 * kMinute);
    const pb::Manifest manifest = find_call("call");
    EXPECT_EQ(manifest.packet_count(), kCallPacketCount + late_packet_count);
    EXPECT_THAT(manifest.gaps(), IsEmpty());
    for (const pb::Record& record : manifest.fragments())
      EXPECT_EQ(record.fragment().location().segment_id(), kKeptSegmentId);
    for (const char* node : {"index1", "index2", "index3"})
      EXPECT_EQ(get_metric(node, "index_unsealed_legs"), 0);
  }

  TestLeg leg;
  pb::Manifest first_revision;
  Status copy_status;
  int copy_count = 0;
};

TEST_F(CallKeeperTest, CopiesALateFragmentOnceWithoutALookup) {
  keep_first_revision();
  cluster->run_for(kMinute);
  publish_late_fragment();
  expect_kept_after_retention(7);
  EXPECT_EQ(copy_count, 1);
}

TEST_F(CallKeeperTest, CopiesAFragmentThatArrivedDuringTheKeepRequest) {
  publish_late_fragment();
  cluster->run_for(20 * kSecond);
  keep_first_revision();
  expect_kept_after_retention(7);
}

TEST_F(CallKeeperTest, KeepsALegThatIsLinkedLate) {
  keep_first_revision();
  TestLeg child = leg;
  child.call_id = "late child";
  for (const pb::Record& record :
       {child.make_state("proxy", 0, first_revision.end()), child.make_fragment("proxy", leg.start, 3),
        child.make_link(pb::LinkRecord::PARENT, leg), leg.make_link(pb::LinkRecord::CHILD, child)})
    get_publisher("proxy").publish_record(record);
  expect_kept_after_retention(3);
}

TEST_F(CallKeeperTest, ResumesAfterAStoreOutageAndAPowerLossWithoutThePrimaryReplica) {
  keep_first_revision();
  copy_status = absl::UnavailableError("no holder answers");
  publish_late_fragment();
  cluster->run_for(kMinute);
  for (const char* node : {"index1", "index2", "index3"}) {
    get_node(node).lose_power();
    get_node(node).start_process();
  }
  cluster->run_for(10 * kSecond);
  get_node(get_replicas(leg).front()).kill_process();
  copy_status = absl::OkStatus();
  cluster->run_for(kMinute);
  EXPECT_GE(copy_count, 1);
  get_node(get_replicas(leg).front()).start_process();
  expect_kept_after_retention(7);
}

TEST_F(CallKeeperTest, BlockThatExpiredBeforeItsCopyIsAGap) {
  keep_first_revision();
  copy_status = absl::NotFoundError("no catalog entry");
  publish_late_fragment();
  cluster->run_for(6 * kMinute);
  EXPECT_EQ(get_metric("index1", "index_unsealed_legs"), 0);
  const pb::Manifest manifest = find_call("call");
  EXPECT_EQ(manifest.packet_count(), kCallPacketCount);
  ASSERT_EQ(manifest.gaps_size(), 1);
  EXPECT_EQ(manifest.gaps(0).reason(), "expired");
}

}  // namespace
}  // namespace callcap

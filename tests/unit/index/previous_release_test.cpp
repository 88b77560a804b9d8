#include "index/row.h"
#include "index/rpc_methods.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class PreviousReleaseTest : public IndexFixture {
 protected:
  // Release 0.3.0 does not set reads_all_records.
  Status read_as_previous_release(const TestLeg& leg) {
    pb::ReadRowsRequest request;
    request.mutable_selection()->add_keys(make_leg_key(leg.get_id()));
    return run_task(get_node("client").get_context().peers.call_rpc("index1", kReadRows, request, kSecond))
        .status();
  }
};

TEST_F(PreviousReleaseTest, GetsNoRowWhosePacketsOrGapsItWouldOmit) {
  start_cluster();
  const TestLeg plain = make_leg("plain");
  const TestLeg divided = make_leg("divided");
  for (const TestLeg& leg : {plain, divided}) publish_call(leg);
  pb::Record record = divided.make_fragment("relay", cluster->get_time(), 3);
  pb::FragmentRecord& fragment = *record.mutable_fragment();
  add_packet_index(*fragment.mutable_partial_runs(), fragment.track_keys(0), 300);
  get_publisher("relay").publish_record(record);
  cluster->run_for(kMinute);
  EXPECT_EQ(read_as_previous_release(plain), absl::OkStatus());
  EXPECT_THAT(get_message(read_as_previous_release(divided)), testing::HasSubstr("ask an upgraded node"));
  EXPECT_EQ(find_call("divided").state(), pb::Manifest::SEALED);

  pb::NodeInfo old_replica = get_node("index2").get_info();
  old_replica.clear_storage_format_version();
  cluster->get_membership().register_node(old_replica);
  EXPECT_EQ(read_as_previous_release(divided), absl::OkStatus());
}

}  // namespace
}  // namespace callcap

#include "index/row.h"
#include "index/rpc_methods.h"
#include "records/conversions.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

using LateErasureTest = NodeFixture;

TEST_F(LateErasureTest, ByeOfADeletedCallIsErasedWhileAnotherSnifferIsDown) {
  start_cluster();
  add_node("other", "sniffer", "", "198.18.0.2");
  cluster->run_for(30 * kSecond);
  get_node("other").lose_power();
  send_call("call", kMinute);
  cluster->run_for(20 * kSecond);
  const pb::Manifest call = find_calls("call").at(0);
  SimulatedNode& node = get_node(get_api_node());
  ASSERT_EQ(node.run_task(get_roles(get_api_node()).get_index_client().delete_call(call)), absl::OkStatus());
  const auto count_fragments = [&] {
    pb::ReadRowsRequest request;
    request.mutable_selection()->add_keys(make_leg_key(from_proto(call.legs(0).id())));
    const auto response =
        node.run_task(node.get_context().peers.call_rpc("index1", kReadRows, request, kSecond));
    return select_records(response.value().rows(0).values(), {pb::Record::kFragment}).size();
  };
  cluster->run_for(kMinute);
  ASSERT_GT(count_fragments(), 0);
  cluster->run_for(90 * kSecond);
  EXPECT_EQ(count_fragments(), 0);
  EXPECT_THAT(find_calls("call"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace callcap::testing

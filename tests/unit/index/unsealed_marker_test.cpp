#include "index/row.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class UnsealedMarkerTest : public IndexFixture {
 protected:
  std::vector<std::string> list_markers() {
    return list_keys("index1", make_table_prefix(Table::kMarkers) + "u");
  }
};

TEST_F(UnsealedMarkerTest, KeptCallsAndLateRecordsLeaveNoMarker) {
  start_cluster();
  std::vector<TestLeg> legs;
  for (int index = 0; index < 20; ++index)
    publish_call(legs.emplace_back(make_leg("call" + std::to_string(index))));
  cluster->run_for(2 * kMinute);
  for (const TestLeg& leg : legs) {
    const pb::Manifest call = find_call(leg.call_id);
    ASSERT_TRUE(
        run_task(get_client().keep_call(call, {call.fragments().begin(), call.fragments().end()})).ok());
    get_publisher("relay").publish_record(leg.make_receipt("relay", 2));
  }
  // Without a quorum, index1 stores the rows before its sealer has read their calls again.
  cluster->run_for(1500 * kMillisecond);
  cluster->set_node_isolated("index1", true);
  cluster->run_for(4 * kMinute);
  ASSERT_THAT(list_markers(), testing::Not(testing::IsEmpty()));
  cluster->set_node_isolated("index1", false);
  cluster->run_for(5 * kMinute);
  EXPECT_THAT(list_markers(), testing::IsEmpty());
}

}  // namespace
}  // namespace callcap

#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using LostKeptCallTest = KeptCallFixture;

TEST_F(LostKeptCallTest, KeptCallWhoseRowsAreLostIsUnavailableAfterTheRetention) {
  add_node("store", "store");
  cluster->run_for(10 * kSecond);
  keep_call("first");
  cluster->run_for(30 * kSecond);
  for (const char* name : {"index1", "index2", "index3"}) {
    get_node(name).lose_power();
    get_node(name).get_disk().restore_snapshot({});
  }
  for (const char* name : {"index1", "index2", "index3"}) get_node(name).start_process();
  cluster->run_for(8 * kMinute);
  IndexClient& index = get_roles(get_api_node()).get_index_client();
  EXPECT_TRUE(absl::IsUnavailable(get_node(get_api_node()).run_task(index.find_calls("first")).status()));
  EXPECT_THAT(find_calls("second"), ::testing::IsEmpty());
}

}  // namespace
}  // namespace callcap::testing

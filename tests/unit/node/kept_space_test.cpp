#include "cluster/deleted_blocks.h"
#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using KeptSpaceTest = KeptCallFixture;

TEST_F(KeptSpaceTest, DeletionFreesOnlyTheSegmentOfThatCall) {
  keep_call("first");
  cluster->run_for(10 * kSecond);
  keep_call("second");
  delete_call("first");
  EXPECT_EQ(count_chunks(), 1);
  expect_readable_blocks("second");
  delete_call("second");
  EXPECT_EQ(count_chunks(), 0);
  IndexClient& index = get_roles(get_api_node()).get_index_client();
  EXPECT_TRUE(get_node(get_api_node()).run_task(scan_deleted_blocks(index)).value().empty());
}

TEST_F(KeptSpaceTest, SharedSegmentIsFreedWithItsLastCall) {
  keep_call("first");
  keep_call("second");
  delete_call("first");
  expect_readable_blocks("second");
  delete_call("second");
  EXPECT_EQ(count_chunks(), 0);
}

TEST_F(KeptSpaceTest, SpaceIsFreedIfTheWriterFailedDirectlyAfterTheKeep) {
  keep_call("first");
  keep_call("second");
  reboot_node(get_api_node());
  cluster->run_for(kMinute);
  delete_call("first");
  expect_readable_blocks("second");
  delete_call("second");
  EXPECT_EQ(count_chunks(), 0);
}

}  // namespace
}  // namespace callcap::testing

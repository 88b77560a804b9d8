#include "api/call_retention.h"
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

TEST_F(KeptSpaceTest, FailedKeepFreesTheBlocksThatItCopied) {
  pb::Manifest call = find_calls("first").at(0);
  call.mutable_fragments(0)->mutable_fragment()->mutable_location()->set_segment_id(1);
  SimulatedNode& node = get_node(get_api_node());
  NodeRoles& roles = get_roles(get_api_node());
  const size_t previous_count = count_chunks();
  ASSERT_FALSE(node.run_task(copy_and_keep_call(node.get_context(), roles.get_index_client(),
                                                roles.get_store_client(), call))
                   .ok());
  ASSERT_GT(count_chunks(), previous_count);
  keep_call("second");
  cluster->run_for(10 * kMinute);
  expect_readable_blocks("second");
  delete_call("second");
  EXPECT_EQ(count_chunks(), 0);
}

TEST_F(KeptSpaceTest, DeletionFreesTheCopiesOfTwoConcurrentKeeps) {
  for (int count = 0; count < 2; ++count) keep_call("first");
  delete_call("first");
  EXPECT_EQ(count_chunks(), 0);
}

}  // namespace
}  // namespace callcap::testing

// Each test expects the failure of a check of the right answer. docs/known-issues.md describes these known
// issues.

#include <gtest/gtest-spi.h>

#include "api/call_retention.h"
#include "runtime/synchronization.h"
#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using NodeKnownIssueTest = KeptCallFixture;

TEST_F(NodeKnownIssueTest, SpaceOfAKeepWhoseNodeCrashedIsNeverFreed) {
  SimulatedNode& node = get_node("index1");
  const size_t previous_count = count_chunks();
  start_task(node.get_context().loop,
             copy_and_keep_call(node.get_context(), get_roles("index1").get_index_client(),
                                get_roles("index1").get_store_client(), find_calls("first").at(0)));
  // The node crashes once the other holders have synced the copies, and before a record names them.
  while (count_chunks() == previous_count) cluster->run_for(kMillisecond / 10);
  node.set_paused(true);
  cluster->run_for(kSecond);
  reboot_node("index1");
  cluster->run_for(kMinute);
  ASSERT_FALSE(find_calls("first").at(0).is_kept());
  keep_call("first");
  delete_call("first");
  const size_t chunk_count = count_chunks();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

}  // namespace
}  // namespace callcap::testing

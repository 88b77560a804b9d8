// Each test expects the failure of a check of the right answer. docs/known-issues.md describes these known
// issues.

#include <gtest/gtest-spi.h>

#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using NodeKnownIssueTest = KeptCallFixture;

TEST_F(NodeKnownIssueTest, SpaceOfAKeepWhoseNodeCrashedIsNeverFreed) {
  StoreClient& store = get_roles(get_api_node()).get_store_client();
  const pb::BlockLocation location = find_calls("first").at(0).fragments(0).fragment().location();
  ASSERT_TRUE(get_node(get_api_node()).run_task(store.keep_block(location)).ok());
  keep_call("first");
  delete_call("first");
  const size_t chunk_count = count_chunks();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

}  // namespace
}  // namespace callcap::testing

// Each test expects the failure of a check of the right answer. README.md describes these known issues.

#include <gtest/gtest-spi.h>

#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using NodeKnownIssueTest = KeptCallFixture;

TEST_F(NodeKnownIssueTest, SpaceOfACallIsNeverFreedIfItsNodeFailedDirectlyAfterTheKeep) {
  keep_call("first");
  reboot_node(get_api_node());
  cluster->run_for(kMinute);
  delete_call("first");
  const size_t chunk_count = count_chunks();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

}  // namespace
}  // namespace callcap::testing

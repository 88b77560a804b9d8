// Each test expects the failure of a check of the right answer. README.md describes these known issues.

#include <gtest/gtest-spi.h>

#include "index/call_keeper.h"
#include "store/segment.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

using NodeKnownIssueTest = NodeFixture;

TEST_F(NodeKnownIssueTest, SpaceOfADeletedKeptCallIsNeverFreed) {
  start_cluster({.retention = 5 * kMinute});
  send_call("call");
  cluster->run_for(kMinute);
  SimulatedNode& node = get_node(get_api_node());
  NodeRoles& roles = get_roles(get_api_node());
  const pb::Manifest call = find_calls("call").at(0);
  std::vector<pb::Record> fragments(call.fragments().begin(), call.fragments().end());
  ASSERT_TRUE(node.run_task(copy_blocks(node.get_context().loop, fragments,
                                        std::bind_front(&StoreClient::keep_block, &roles.get_store_client())))
                  .ok());
  ASSERT_TRUE(node.run_task(roles.get_index_client().keep_call(call, fragments)).ok());
  ASSERT_TRUE(node.run_task(roles.get_index_client().delete_call(call)).ok());
  cluster->run_for(15 * kMinute);
  const size_t chunk_count = node.get_disk().list_files(kChunkDirectory).value().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

}  // namespace
}  // namespace callcap::testing

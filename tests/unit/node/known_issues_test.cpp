// Each test expects the failure of a check of the right answer. README.md describes these known issues.

#include <gtest/gtest-spi.h>

#include "unit/node/kept_call_fixture.h"

namespace callcap::testing {
namespace {

using NodeKnownIssueTest = KeptCallFixture;

TEST_F(NodeKnownIssueTest, SpaceOfAnInterruptedKeepIsNeverFreed) {
  StoreClient& store = get_roles(get_api_node()).get_store_client();
  const pb::BlockLocation location = find_calls("first").at(0).fragments(0).fragment().location();
  ASSERT_TRUE(get_node(get_api_node()).run_task(store.keep_block(location)).ok());
  keep_call("first");
  delete_call("first");
  const size_t chunk_count = count_chunks();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(chunk_count, 0), "chunk_count");
}

class UpgradeKnownIssueTest : public NodeFixture {};

TEST_F(UpgradeKnownIssueTest, UpgradedStoresWithAShorterRetentionDeleteTheChunksOfRetainedCalls) {
  start_cluster({.retention = 20 * kMinute});
  send_call("call");
  cluster->run_for(kMinute);
  expect_complete_call("call");
  add_node("store", "store");
  pb::NodeInfo previous_release = get_node("store").get_info();
  previous_release.clear_storage_format_version();
  cluster->get_membership().register_node(previous_release);
  const pb::BlockLocation location = find_calls("call").at(0).fragments(0).fragment().location();
  const auto is_readable = [&] {
    return get_node("index3").run_task(get_roles("index3").get_store_client().read_block(location)).ok();
  };
  ASSERT_TRUE(is_readable());
  for (const char* name : {"index1", "index2", "index3"}) get_node(name).get_context().retention = kMinute;
  cluster->run_for(10 * kMinute);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_readable()), "is_readable");
}

}  // namespace
}  // namespace callcap::testing

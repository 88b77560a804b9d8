#include "cluster/storage_format.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

uint32_t get_version_for_members(std::initializer_list<uint32_t> announced_versions) {
  pb::ClusterState state;
  for (const uint32_t version : announced_versions) state.add_nodes()->set_storage_format_version(version);
  return get_writable_format_version(ClusterView(state));
}

TEST(StorageFormatTest, WritesTheLowestVersionThatAnyMemberReads) {
  EXPECT_EQ(get_version_for_members({2, 2, 2}), 2);
  EXPECT_EQ(get_version_for_members({2, 0, 2}), 1);
  EXPECT_EQ(get_version_for_members({kStorageFormatVersion + 1}), kStorageFormatVersion);
}

TEST(StorageFormatTest, IgnoresDecommissionedNodes) {
  pb::ClusterState state;
  state.add_nodes()->set_storage_format_version(2);
  state.add_nodes()->set_is_decommissioned(true);
  EXPECT_EQ(get_writable_format_version(ClusterView(state)), 2);
}

}  // namespace
}  // namespace callcap

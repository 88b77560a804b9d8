#pragma once

#include "index/call_keeper.h"
#include "store/segment.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {

// Has the sealed calls "first" and "second", and a retention of 5 minutes.
class KeptCallFixture : public NodeFixture {
 protected:
  explicit KeptCallFixture(Duration retention = 5 * kMinute) {
    start_cluster({.retention = retention});
    for (const char* call_id : {"first", "second"}) send_call(call_id, 10 * kSecond);
    cluster->run_for(70 * kSecond);
  }

  void keep_call(const std::string& call_id) {
    SimulatedNode& node = get_node(get_api_node());
    NodeRoles& roles = get_roles(get_api_node());
    const pb::Manifest call = find_calls(call_id).at(0);
    std::vector<pb::Record> fragments(call.fragments().begin(), call.fragments().end());
    const BlockCopier copy_block = std::bind_front(&StoreClient::keep_block, &roles.get_store_client());
    ASSERT_TRUE(node.run_task(copy_blocks(node.get_context().loop, fragments, copy_block)).ok());
    ASSERT_TRUE(node.run_task(roles.get_index_client().keep_call(call, fragments)).ok());
  }

  // Also waits until all other chunks have expired.
  void delete_call(const std::string& call_id) {
    IndexClient& index = get_roles(get_api_node()).get_index_client();
    ASSERT_TRUE(get_node(get_api_node()).run_task(index.delete_call(find_calls(call_id).at(0))).ok());
    cluster->run_for(10 * kMinute);
  }

  void expect_readable_blocks(const std::string& call_id) {
    StoreClient& store = get_roles(get_api_node()).get_store_client();
    const pb::Manifest call = find_calls(call_id).at(0);
    ASSERT_GT(call.fragments_size(), 1);
    for (const pb::Record& record : call.fragments())
      EXPECT_TRUE(get_node(get_api_node()).run_task(store.read_block(record.fragment().location())).ok());
  }

  size_t count_chunks() {
    return get_node(get_api_node()).get_disk().list_files(kChunkDirectory).value().size();
  }
};

}  // namespace callcap::testing

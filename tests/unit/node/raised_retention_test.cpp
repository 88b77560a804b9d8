#include <nlohmann/json.hpp>

#include "api/call_lookup.h"
#include "store/segment.h"
#include "store/segment_catalog.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

class NodeRetentionTest : public NodeFixture {
 protected:
  void raise_retention() {
    for (const auto& [name, node] : cluster->get_nodes()) node->get_context().retention = kDay;
  }

  size_t count_chunks() {
    size_t chunk_count = 0;
    for (const auto& [name, node] : cluster->get_nodes())
      chunk_count += node->get_disk().list_files(kChunkDirectory).value().size();
    return chunk_count;
  }

  size_t count_segments() {
    return get_node("index3")
        .run_task(get_roles("index3").get_index_client().scan_entries(kSegmentKeyPrefix, "", 100))
        .value()
        .size();
  }
};

TEST_F(NodeRetentionTest, SegmentThatExpiredJustBeforeARaiseIsNotUnreadable) {
  start_cluster({.retention = 5 * kMinute});
  send_call("call");
  cluster->run_for(kMinute);
  ASSERT_GT(count_chunks(), 0);
  // The last chunks disappear at once, so that no audit deletes the catalog entry first.
  const pb::Segment segment =
      get_node("index3")
          .run_task(scan_segments(get_roles("index3").get_index_client(), 0, ~uint64_t{0}))
          .value()
          .at(0)
          .segment;
  cluster->run_for(segment.write_deadline() + 5 * kMinute - cluster->get_time());
  for (const std::string& holder : segment.holders()) {
    Disk& disk = get_node(holder).get_disk();
    const std::vector<std::string> names = disk.list_files(kChunkDirectory).value();
    for (const std::string& name : names)
      ASSERT_TRUE(disk.remove_file(std::string(kChunkDirectory) + "/" + name).ok());
    get_node(holder).kill_process();
    get_node(holder).start_process();
  }
  raise_retention();
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(count_segments(), 0);
  for (const std::string& holder : segment.holders())
    EXPECT_THAT(get_roles(holder).get_status().DebugString(),
                ::testing::Not(::testing::HasSubstr("kind: \"unreadable_segments")));
}

TEST_F(NodeRetentionTest, NotFoundReportsAHorizonAfterTheExpiredCall) {
  start_cluster({.retention = 2 * kMinute});
  const Timestamp call_start = cluster->get_time();
  send_call("call");
  cluster->run_for(3 * kMinute);
  raise_retention();
  SimulatedNode& node = get_node("index3");
  const CallLookupResult lookup =
      node.run_task(look_up_call(get_roles("index3").get_index_client(), "call")).value();
  ASSERT_THAT(lookup.manifests, ::testing::IsEmpty());
  const auto answer = nlohmann::json::parse(report_not_found(node.get_context(), "call", lookup).body);
  EXPECT_GT(answer.at("retention_horizon").get<std::string>(), format_time(call_start));
}

TEST_F(NodeRetentionTest, RaiseAfterAnIndexOutageShowsNoCallWithoutItsChunks) {
  cluster.emplace(SimulationOptions{.retention = 3 * kMinute, .synchronize_clocks = true});
  add_node("gateway", "sniffer");
  const std::vector<std::string> index_nodes = {"index1", "index2", "index3"};
  for (const std::string& name : index_nodes) add_node(name, "index");
  for (const char* name : {"store1", "store2", "store3"}) add_node(name, "store");
  cluster->run_for(40 * kSecond);
  send_call("call");
  cluster->run_for(kMinute);
  expect_complete_call("call");
  const size_t chunk_count = count_chunks();
  for (const std::string& name : index_nodes) get_node(name).kill_process();
  cluster->run_for(4 * kMinute);
  for (const std::string& name : index_nodes) get_node(name).start_process();
  raise_retention();
  cluster->run_for(kMinute);
  expect_complete_call("call");
  EXPECT_EQ(count_chunks(), chunk_count);
}

}  // namespace
}  // namespace callcap::testing

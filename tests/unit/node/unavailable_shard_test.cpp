#include "index/row.h"
#include "store/segment.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

// The shards that spare1 and spare2 have in common lose their quorum.
class UnavailableShardTest : public NodeFixture {
 protected:
  UnavailableShardTest() {
    start_cluster({.retention = 24 * kMinute});
    for (const char* name : {"spare1", "spare2", "spare3"}) add_node(name, "index");
    add_node("store", "store");
    cluster->run_for(kMinute);
  }

  void send_calls(const std::string& prefix) {
    for (int index = 0; index < kCallCount; ++index) {
      send_call(prefix + std::to_string(index));
      cluster->run_for(40 * kSecond);
    }
    cluster->run_for(kMinute);
  }

  void stop_two_replicas() {
    for (const char* name : {"spare1", "spare2"}) get_node(name).lose_power();
  }

  size_t count_chunks() { return get_node("store").get_disk().list_files(kChunkDirectory).value().size(); }

  static constexpr int kCallCount = 24;
};

TEST_F(UnavailableShardTest, SegmentsOfTheOtherShardsAreRepaired) {
  send_calls("call");
  const size_t chunk_count = count_chunks();
  ASSERT_GE(chunk_count, 5u);
  stop_two_replicas();
  get_node("store").lose_power();
  get_node("store").get_disk().restore_snapshot({});
  get_node("store").start_process();
  cluster->run_for(3 * kMinute);
  EXPECT_GE(count_chunks(), chunk_count / 2);
}

TEST_F(UnavailableShardTest, NewCallsOfTheOtherShardsAreSealedWithoutGaps) {
  stop_two_replicas();
  send_calls("call");
  int available_count = 0;
  for (int index = 0; index < kCallCount; ++index) {
    const std::string call_id = "call" + std::to_string(index);
    const size_t shard = get_shard(hash_call_id(call_id, get_node("gateway").get_context().hash_key));
    const auto view = cluster->get_membership().get_view();
    const auto& replicas = view->get_shard_map().shards(shard).nodes();
    if (std::ranges::count(replicas, "spare1") != 0 && std::ranges::count(replicas, "spare2") != 0) continue;
    ++available_count;
    expect_complete_call(call_id);
  }
  EXPECT_GT(available_count, kCallCount / 2);
}

}  // namespace
}  // namespace callcap::testing

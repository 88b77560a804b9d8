#include "runtime/synchronization.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

// Returns the number of range requests. Each block is authenticated, so a successful read has the right
// bytes.
size_t read_all_blocks_at_once(StoreCluster& cluster) {
  std::vector<Task<StatusOr<SharedBytes>>> reads;
  for (const StoreCluster::Write& write : cluster.get_writes())
    reads.push_back(cluster.get_client().read_block(**write.location));
  cluster.get_links().request_counts["store.read_range"] = 0;
  for (const auto& block :
       cluster.run_task(wait_for_all(cluster.get_node("relay").get_context().loop, std::move(reads))))
    EXPECT_EQ(block.status(), absl::OkStatus());
  return cluster.get_links().request_counts["store.read_range"];
}

TEST(StoreReadTest, MergesTheReadsOfNeighbouringBlocksAlsoWithoutTwoHolders) {
  for (const size_t call_count : {1, 30}) {
    StoreCluster cluster(12);
    cluster.write_slices(40, call_count);
    const std::vector<pb::Segment> segments = cluster.get_segments();
    EXPECT_LE(read_all_blocks_at_once(cluster), segments.size() * segments[0].data_chunk_count());
    for (const int index : {0, 4}) cluster.get_node(segments[0].holders(index)).kill_process();
    read_all_blocks_at_once(cluster);
    EXPECT_EQ(cluster.get_links().request_counts["repair.read_pieces"], 0);
  }
}

}  // namespace
}  // namespace callcap

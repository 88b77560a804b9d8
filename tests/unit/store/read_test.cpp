#include "api/call_reader.h"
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

TEST(StoreReadTest, HedgesForOneSlowHolderButNotIfAllAreSlow) {
  StoreCluster cluster(12);
  cluster.write_slices(40, 1, 300);
  const pb::Segment segment = cluster.get_segments().at(0);
  const size_t direct_count = read_all_blocks_at_once(cluster);
  for (int index = 0; index < segment.holders_size(); ++index)
    cluster.get_node(segment.holders(index)).get_disk().set_latency((40 + 5 * index) * kMillisecond);
  EXPECT_EQ(read_all_blocks_at_once(cluster), direct_count);

  for (const std::string& holder : segment.holders()) cluster.get_node(holder).get_disk().set_latency(0);
  cluster.get_node(segment.holders(0)).get_disk().set_latency(kSecond);
  const Timestamp start = cluster.get_time();
  EXPECT_GT(read_all_blocks_at_once(cluster), direct_count);
  EXPECT_LT(cluster.get_time() - start, 40 * kMillisecond);
}

// Writes `call_count` calls through one store node, and returns a manifest with a random block of each
// stripe.
pb::Manifest write_long_call(StoreCluster& cluster, Duration duration, size_t call_count) {
  cluster.write_slices(1, 400, 1);
  std::list<StoreCluster::Write>& writes = cluster.get_writes();
  std::set<uint64_t> calls;
  for (const StoreCluster::Write& write : writes) {
    if ((*write.location)->segment_id() == (*writes.front().location)->segment_id() &&
        calls.size() < call_count)
      calls.insert(write.fragment.leg.call_id_hash);
  }
  pb::Manifest manifest;
  while (manifest.fragments_size() < duration / kSliceDuration) {
    writes.clear();
    const int64_t slice = cluster.run_until_emission();
    for (const uint64_t call : calls) cluster.start_write("relay", call, slice, 300);
    cluster.finish_writes();
    pb::FragmentRecord& record = *manifest.add_fragments()->mutable_fragment();
    record.set_slice(slice);
    record.add_track_keys(1);
    *record.mutable_location() = **std::next(writes.begin(), hash_integer(slice) % writes.size())->location;
  }
  return manifest;
}

TEST(StoreReadTest, HedgesForAHolderThatAnswersItsQueueSlowly) {
  StoreCluster cluster(3);
  const pb::Manifest manifest = write_long_call(cluster, 3 * kMinute, 4);
  const uint64_t segment_id = manifest.fragments(0).fragment().location().segment_id();
  const std::vector<pb::Segment> segments = cluster.get_segments();
  SimulatedDisk& disk =
      cluster.get_node(std::ranges::find(segments, segment_id, &pb::Segment::id)->holders(0)).get_disk();
  disk.set_latency(20 * kMillisecond);
  disk.serialize_jobs([&] { return cluster.get_time(); });
  const Timestamp start = cluster.get_time();
  CallReader reader(cluster.get_node("relay").get_context().loop, cluster.get_client(), manifest);
  while (!reader.is_finished())
    ASSERT_EQ(cluster.run_task(reader.read_next_slice()).status(), absl::OkStatus());
  EXPECT_LT(cluster.get_time() - start, 100 * kMillisecond);
}

// A response that has begun can only be broken off.
TEST(StoreReadTest, FirstSliceFailsIfAnyLaterBlockIsUnavailable) {
  for (const Duration duration : {kMinute, 35 * kMinute}) {
    StoreCluster cluster(12);
    const pb::Manifest manifest = write_long_call(cluster, duration, 4);
    const pb::BlockLocation& last = manifest.fragments().rbegin()->fragment().location();
    const std::vector<pb::Segment> segments = cluster.get_segments();
    const pb::Segment& segment = *std::ranges::find(segments, last.segment_id(), &pb::Segment::id);
    for (size_t index = 0; index < get_chunk_count(segment); ++index) {
      SimulatedDisk& disk = cluster.get_node(segment.holders(index)).get_disk();
      // A chunk that ends early fails only the last reads, and one that is absent fails the probes too.
      const std::string path = get_chunk_path(get_chunk_name(segment, index));
      const uint64_t size = duration == kMinute ? last.stripe_offset() : 0;
      ASSERT_TRUE(disk.open_file(path, Disk::OpenMode::kExisting).value()->truncate_to(size).ok());
    }
    CallReader reader(cluster.get_node("relay").get_context().loop, cluster.get_client(), manifest);
    const Status status = cluster.run_task(reader.read_next_slice()).status();
    EXPECT_TRUE(absl::IsUnavailable(status)) << status;
    EXPECT_NE(status.message().find("holder store"), std::string::npos) << status;
  }
}

TEST(StoreReadTest, ReadsAnHourInFiveSecondsFromHardDisksWithFewHedgedReads) {
  StoreCluster cluster(12);
  const pb::Manifest manifest = write_long_call(cluster, kHour, 4);
  for (const auto& [name, node] : cluster.get_nodes()) {
    node->get_disk().set_latency(8 * kMillisecond);
    node->get_disk().serialize_jobs([&] { return cluster.get_time(); });
  }
  const Timestamp start = cluster.get_time();
  CallReader reader(cluster.get_node("relay").get_context().loop, cluster.get_client(), manifest);
  while (!reader.is_finished())
    ASSERT_EQ(cluster.run_task(reader.read_next_slice()).status(), absl::OkStatus());
  EXPECT_LT(cluster.get_time() - start, 5 * kSecond);
  EXPECT_LT(cluster.get_links().request_counts["store.read_range"], 3.5 * manifest.fragments_size());
}

}  // namespace
}  // namespace callcap

// Measures, in a simulated cluster with stored segments, what failures cost: unavailable calls, the bytes
// that a repair reads, and the bytes of audits. The arguments are the node count and the segment count.
#include <fmt/core.h>

#include <random>

#include "store/audit_requests.h"
#include "store/placement.h"
#include "unit/store/stored_segments.h"

namespace callcap {
namespace {

constexpr size_t kTrialCount = 2'000'000;
constexpr double kFailedShare = 0.02;
// A three-minute call crosses the end of a ten-minute segment with this probability.
constexpr double kSecondSegmentShare = 0.3;

// Counts a call as lost if any of its segments is not entirely recoverable, which overstates the loss. Its
// signaling is in a further, narrow segment.
void measure_availability(const StorePool& pool, const ErasureCode& code) {
  const size_t node_count = pool.get_nodes().size();
  const ErasureCode narrow_code = find_densest_code(pool, kMaxStandardChunkCount).value();
  std::mt19937_64 random(1);
  const auto is_readable = [&](const ErasureCode& segment_code) {
    std::set<size_t> failed;
    while (failed.size() < node_count * kFailedShare) failed.insert(random() % node_count);
    ChunkSet available = get_all_chunks(segment_code);
    for (const size_t index : failed) {
      if (index < segment_code.chunk_count) available.reset(index);
    }
    return is_recoverable(segment_code, available);
  };
  size_t failure_count = 0;
  for (size_t trial = 0; trial < kTrialCount; ++trial) {
    failure_count += !is_readable(code) || !is_readable(narrow_code) ||
                     (std::bernoulli_distribution(kSecondSegmentShare)(random) && !is_readable(code));
  }
  fmt::print("{}+{} takes {:.4f} disk bytes per byte; with 2% down, {:.4f}% of calls are unavailable\n",
             code.data_count, code.chunk_count - code.data_count,
             static_cast<double>(code.chunk_count) / code.data_count, 100.0 * failure_count / kTrialCount);
}

// Without the scans of the catalog, whose rate is constant.
uint64_t measure_audit_bytes(StoreCluster& cluster, Duration duration) {
  const auto count_bytes = [&counts = cluster.get_links().byte_counts] {
    return counts[kCheckChunks.name] + counts[kRequestAudit.name];
  };
  const uint64_t initial_count = count_bytes();
  cluster.run_for(duration);
  return count_bytes() - initial_count;
}

void measure_churn(size_t node_count, size_t segment_count) {
  StoreCluster cluster(node_count, {.retention = 3650 * kDay});
  const std::shared_ptr<const ClusterView> view = cluster.get_membership().get_view();
  const ErasureCode code = find_densest_code(view->get_store_pool("relay"), kMaxGroupedChunkCount).value();
  measure_availability(view->get_store_pool("relay"), code);
  StoredSegments stored(cluster);
  uint64_t catalog_size = 0;
  for (size_t count = 0; count < segment_count; ++count)
    catalog_size += stored.add_segment(code, 100).ByteSizeLong();
  stored.restart_stores();

  const Duration duration = node_count * kSecond / 2 + kMinute;
  cluster.run_for(duration);
  const uint64_t idle_size = measure_audit_bytes(cluster, duration);
  SimulatedNode& node = cluster.get_store(0);
  node.lose_power();
  node.start_process();
  // The node also reads its shard from three replicas.
  fmt::print("audits move {} bytes in {} s, and {} with a restart\n", idle_size, duration / kSecond,
             measure_audit_bytes(cluster, duration) + 3 * catalog_size / node_count);

  const uint64_t lost_size = node.get_disk().get_used_size();
  node.lose_power();
  node.get_disk().restore_snapshot({});
  node.start_process();
  do {
    cluster.run_for(5 * kSecond);
  } while (!is_cluster_healthy(cluster));
  fmt::print("a repair reads {:.1f} bytes per lost byte\n",
             cluster.sum_metric("store_repair_received_bytes_total") / lost_size);
}

}  // namespace
}  // namespace callcap

int main(int argc, char** argv) {
  callcap::measure_churn(argc > 1 ? std::stoul(argv[1]) : 400, argc > 2 ? std::stoul(argv[2]) : 400);
}

// Compares standard and wide segments in a simulated cluster: the time of a stripe, of a fetch with and
// without a failed holder, and of a repair.
#include <fmt/core.h>

#include "runtime/synchronization.h"
#include "store/placement.h"
#include "store/schedule.h"
#include "store/store_rpc.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

constexpr size_t kNodeCount = 130;
constexpr size_t kCallCount = 150;
constexpr size_t kPacketCount = 280;
constexpr size_t kSliceCount = 36;  // Three minutes.

// A Pareto distribution with a median of 2 ms and a 99th percentile of 100 ms.
void draw_disk_latencies(StoreCluster& cluster) {
  for (const auto& [name, node] : cluster.get_nodes())
    node->get_disk().set_latency(kSecond / cluster.generate_uniform(2, 1000));
}

// Writes all calls through one node, and returns a random block of each stripe.
std::vector<pb::BlockLocation> write_stripes(StoreCluster& cluster) {
  const EncoderRanking ranking(cluster.get_membership().get_view(), "relay");
  std::vector<uint64_t> calls;
  for (uint64_t call = 0; calls.size() < kCallCount; ++call) {
    if (ranking.choose_node(call, [](const pb::NodeInfo&) { return true; }) == "store0")
      calls.push_back(call);
  }
  std::vector<pb::BlockLocation> locations;
  std::vector<Duration> durations;
  while (locations.size() < kSliceCount) {
    cluster.get_writes().clear();
    draw_disk_latencies(cluster);
    const int64_t slice = cluster.run_until_emission();
    for (const uint64_t call : calls) cluster.start_write("relay", call, slice, kPacketCount);
    cluster.finish_writes();
    durations.push_back(cluster.get_max_acknowledgement_delay() - kSliceEncodeDelay);
    const auto write = std::next(cluster.get_writes().begin(), hash_integer(locations.size()) % kCallCount);
    locations.push_back(write->location->value());
  }
  std::ranges::sort(durations);
  fmt::print("{} appends per stripe, which takes {} ms in the median and {} ms at most\n",
             cluster.get_links().request_counts[std::string(kAppendPiece.name)] / kSliceCount,
             durations[kSliceCount / 2] / kMillisecond, durations.back() / kMillisecond);
  return locations;
}

void measure_fetch(StoreCluster& cluster, const std::vector<pb::BlockLocation>& locations,
                   const char* label) {
  for (const Duration latency : {kMillisecond / 10, 8 * kMillisecond}) {
    for (const auto& [name, node] : cluster.get_nodes()) {
      node->get_disk().set_latency(latency);
      node->get_disk().serialize_jobs([&] { return cluster.get_time(); });
    }
    cluster.run_for(kSecond);
    cluster.get_links().request_counts.clear();
    const Timestamp start = cluster.get_time();
    std::vector<Task<StatusOr<SharedBytes>>> reads;
    reads.reserve(locations.size());
    for (const pb::BlockLocation& location : locations)
      reads.push_back(cluster.get_client().read_block(location));
    EventLoop& loop = cluster.get_node("relay").get_context().loop;
    for (const auto& block : cluster.run_task(wait_for_all(loop, std::move(reads))))
      CALLCAP_CHECK(block.ok());
    fmt::print("  {} fetch with {} us per disk operation: {} reads in {} us\n", label, latency,
               cluster.get_links().request_counts["store.read_range"], cluster.get_time() - start);
  }
}

void measure_width(bool is_wide) {
  StoreCluster cluster(kNodeCount);
  pb::NodeInfo member = *cluster.get_membership().get_view()->find_node("store1");
  if (!is_wide) member.clear_storage_format_version();
  cluster.get_membership().register_node(member);
  const std::vector<pb::BlockLocation> locations = write_stripes(cluster);
  cluster.run_for(10 * kMinute);
  measure_fetch(cluster, locations, "healthy");

  pb::RebuildChunkRequest request;
  *request.mutable_segment() = cluster.get_segments().at(0);
  request.set_index(locations[1].offset() / locations[1].piece_size());
  cluster.get_node(request.segment().holders(request.index())).kill_process();
  measure_fetch(cluster, locations, "degraded");

  for (const auto& [name, node] : cluster.get_nodes()) node->get_disk().set_latency(kMillisecond / 10);
  const Timestamp start = cluster.get_time();
  Peers& peers = cluster.get_node("relay").get_context().peers;
  const std::string& target = *request.segment().holders().rbegin();
  CALLCAP_CHECK(cluster.run_task(peers.call_rpc(target, kRebuildChunk, request, kMinute)).ok());
  fmt::print("  one node rebuilds {:.2f} MB/s\n",
             static_cast<double>(request.segment().chunk_size()) / (cluster.get_time() - start));
}

}  // namespace
}  // namespace callcap

int main() {
  for (const bool is_wide : {false, true}) callcap::measure_width(is_wide);
}

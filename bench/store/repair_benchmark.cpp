// Measures how fast storage servers rebuild 15+2 chunks if neither disks nor links limit them. Four nodes
// with the real event loop, TLS and files rebuild from each other, so each sends as much as it receives.
#include <fmt/core.h>

#include "benchmark_node.h"
#include "benchmark_size.h"
#include "node/machine.h"
#include "runtime/posix_disk.h"
#include "store/store_role.h"
#include "store/store_rpc.h"
#include "store/stripe.h"
#include "support/temporary_directory.h"

namespace callcap {
namespace {

constexpr size_t kServerCount = 4;
constexpr size_t kDiskCount = 8;
constexpr size_t kDataCount = 15;
constexpr size_t kStripeCount = 4;
constexpr size_t kStripeSize = size_t{15} << 20;

// The nodes' auditors have nothing to do.
class UnavailableCatalog final : public Catalog {
  Task<Status> put_entry(CatalogEntry /*entry*/) override { co_return error_; }
  Task<StatusOr<CatalogEntry>> get_entry(std::string /*key*/) override { co_return error_; }
  Task<StatusOr<std::vector<CatalogEntry>>> scan_entries(std::string /*prefix*/, std::string /*start_after*/,
                                                         size_t /*limit*/) override {
    co_return error_;
  }

  const Status error_ = absl::UnavailableError("no index");
};

// Writes all chunks but the first to the data directory of `holder`.
pb::Segment write_segment(NodeContext& holder, uint64_t id) {
  pb::Segment segment;
  segment.set_format_version(1);
  segment.set_id(id);
  segment.set_data_chunk_count(kDataCount);
  segment.set_state(pb::Segment::CLOSED);
  segment.set_write_deadline(holder.clock.get_time());
  segment.add_holders("lost");
  while (get_chunk_count(segment) < kDataCount + 2) segment.add_holders(holder.name);
  const std::array blocks = {PlaintextBlock{SharedBytes(Bytes(reduce_size(kStripeSize), 1))}};
  SegmentTail tail;
  for (size_t count = 0; count < kStripeCount; ++count) {
    EncodedStripe stripe = encode_stripe(segment, tail, blocks);
    for (size_t index = 1; index < stripe.pages.size(); ++index) {
      const auto file = holder.disk.open_file(get_chunk_path(get_chunk_name(segment, index)),
                                              Disk::OpenMode::kCreateIfMissing);
      CALLCAP_CHECK(file.value()
                        ->write_at(tail.offset - tail.offset % kDiskAlignment, stripe.pages[index].get_view())
                        .ok());
    }
    tail = std::move(stripe.tail);
  }
  segment.set_chunk_size(tail.offset);
  return segment;
}

Task<uint64_t> rebuild_repeatedly(NodeContext& context, pb::Segment segment, int count) {
  pb::RebuildChunkRequest request;
  *request.mutable_segment() = segment;
  for (int index = 0; index < count; ++index)
    CALLCAP_CHECK((co_await context.peers.call_rpc(context.name, kRebuildChunk, request, kMinute)).ok());
  co_return count* segment.chunk_size();
}

struct Server {
  std::vector<std::unique_ptr<Disk>> disks;
  std::vector<pb::Segment> segments;
  std::unique_ptr<Role> role;
  std::unique_ptr<BenchmarkNode> node;
};

void measure_repair() {
  const TemporaryDirectory directory;
  CALLCAP_CHECK(create_cluster_credentials(directory.get_path() / "cluster").ok());
  UnavailableCatalog catalog;
  std::array<Server, kServerCount> servers;
  std::vector<pb::NodeInfo> nodes;
  for (Server& server : servers) {
    const std::string name = fmt::format("server{}", nodes.size());
    CALLCAP_CHECK(issue_certificate(directory.get_path() / "cluster", name, {*parse_ip_address("127.0.0.1")},
                                    {}, directory.get_path() / name)
                      .ok());
    server.node = std::make_unique<BenchmarkNode>(directory.get_path() / name, /*is_index=*/false);
    nodes.push_back(server.node->get_info());
    for (uint64_t index = 1; index <= kDiskCount; ++index)
      server.segments.push_back(write_segment(server.node->get_context(), nodes.size() * kDiskCount + index));
  }
  for (Server& server : servers) {
    StoreOptions options{.repair_rate = uint64_t{1} << 40};
    for (size_t index = 0; index < kDiskCount; ++index) {
      const std::filesystem::path path =
          directory.get_path() / server.node->get_info().name() / std::to_string(index);
      options.directories.push_back({path, server.disks.emplace_back(make_unlocked_posix_disk(path)).get()});
    }
    server.node->start_node(nodes);
    server.node->run_on_loop([&] {
      server.role = make_store_role(server.node->get_context(), catalog, options);
      server.role->start_serving();
    });
  }
  for (Server& server : servers) {
    Peers& peers = server.node->get_context().peers;
    while (!server.node->run_task(peers.call_rpc(server.node->get_info().name(), kGetDiskSpace, {}, kMinute))
                .ok()) {
    }
  }

  for (int run = 0; run < 3; ++run) {
    const Timestamp start = servers[0].node->get_time();
    const Duration initial_cpu_time = get_process_cpu_time();
    std::vector<std::future<uint64_t>> results;
    for (size_t index = 0; index < servers.size(); ++index) {
      NodeContext& context = servers[index].node->get_context();
      for (size_t disk = 0; disk < kDiskCount; ++disk) {
        const Server& holder = servers[(index + 1 + disk % (kServerCount - 1)) % kServerCount];
        results.push_back(submit_task(context.loop, rebuild_repeatedly(context, holder.segments[disk], 8)));
      }
    }
    double rebuilt_size = 0;
    for (std::future<uint64_t>& result : results) rebuilt_size += result.get();
    const double duration = servers[0].node->get_time() - start;
    fmt::print("each server rebuilds {:.1f} MB/s with {:.2f} cores\n",
               rebuilt_size / servers.size() / duration,
               (get_process_cpu_time() - initial_cpu_time) / duration / servers.size());
  }
}

}  // namespace
}  // namespace callcap

int main() { callcap::measure_repair(); }

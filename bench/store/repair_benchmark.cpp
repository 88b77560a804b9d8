// Measures how fast a storage server rebuilds 15+2 chunks if neither disks nor links limit it, with the real
// event loop, TLS and files. It rebuilds from eight peers, which together rebuild as much from it. So it
// sends as much as it receives, and the machine does the work of two servers.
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

constexpr size_t kDiskCount = 8;
constexpr size_t kPeerCount = kDiskCount;
constexpr int kRebuildCount = 16;  // Per disk and run.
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

struct Server {
  std::vector<std::unique_ptr<Disk>> disks;
  std::unique_ptr<Role> role;
  std::unique_ptr<BenchmarkNode> node;
};

// Deals all chunks but the first to the data directories of `holders`.
pb::Segment write_segment(std::span<const Server> holders, uint64_t id) {
  const auto get_holder = [&](size_t index) -> NodeContext& {
    return holders[index % holders.size()].node->get_context();
  };
  pb::Segment segment;
  segment.set_format_version(1);
  segment.set_id(id);
  segment.set_data_chunk_count(kDataCount);
  segment.set_state(pb::Segment::CLOSED);
  segment.set_write_deadline(get_holder(0).clock.get_time());
  segment.add_holders("lost");
  while (get_chunk_count(segment) < kDataCount + 2)
    segment.add_holders(get_holder(get_chunk_count(segment)).name);
  const std::array blocks = {PlaintextBlock{SharedBytes(Bytes(reduce_size(kStripeSize), 1))}};
  SegmentTail tail;
  for (size_t count = 0; count < kStripeCount; ++count) {
    EncodedStripe stripe = encode_stripe(segment, tail, blocks);
    for (size_t index = 1; index < stripe.pages.size(); ++index) {
      const auto file = get_holder(index).disk.open_file(get_chunk_path(get_chunk_name(segment, index)),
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

void measure_repair() {
  const TemporaryDirectory directory;
  CALLCAP_CHECK(create_cluster_credentials(directory.get_path() / "cluster").ok());
  UnavailableCatalog catalog;
  std::array<Server, 1 + kPeerCount> servers;
  std::vector<pb::NodeInfo> nodes;
  for (Server& server : servers) {
    const std::string name = fmt::format("server{}", nodes.size());
    CALLCAP_CHECK(issue_certificate(directory.get_path() / "cluster", name, {*parse_ip_address("127.0.0.1")},
                                    {}, directory.get_path() / name)
                      .ok());
    server.node = std::make_unique<BenchmarkNode>(directory.get_path() / name, /*is_index=*/false);
    nodes.push_back(server.node->get_info());
  }
  // Each segment, and the node that rebuilds its first chunk.
  std::vector<std::pair<pb::Segment, NodeContext*>> rebuilds;
  for (const Server& peer : std::span(servers).subspan(1)) {
    rebuilds.emplace_back(write_segment(std::span(servers).subspan(1), rebuilds.size() + 1),
                          &servers[0].node->get_context());
    rebuilds.emplace_back(write_segment(std::span(servers).first(1), rebuilds.size() + 1),
                          &peer.node->get_context());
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
    for (const auto& [segment, context] : rebuilds)
      results.push_back(submit_task(context->loop, rebuild_repeatedly(*context, segment, kRebuildCount)));
    double rebuilt_size = 0;
    for (std::future<uint64_t>& result : results) rebuilt_size += result.get();
    const double duration = servers[0].node->get_time() - start;
    const double rate = rebuilt_size / 2 / duration;
    fmt::print(
        "the server rebuilds {:.1f} MB/s with {:.2f} cores; 17 such servers restore 200 TB in {:.1f} hours\n",
        rate, (get_process_cpu_time() - initial_cpu_time) / duration / 2, 200e6 / 17 / rate / 3600);
  }
}

}  // namespace
}  // namespace callcap

int main() { callcap::measure_repair(); }

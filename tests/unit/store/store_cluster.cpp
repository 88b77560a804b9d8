#include "unit/store/store_cluster.h"

#include "codec/block.h"
#include "store/object_readers.h"
#include "store/segment_catalog.h"
#include "store/segment_migrator.h"
#include "store/store_role.h"

namespace callcap {
namespace {

constexpr Duration kEmissionDelay = 2100 * kMillisecond;
constexpr uint32_t kPayloadSize = 160;

Fragment make_fragment(const std::string& node, uint64_t call, int64_t slice, size_t packet_count) {
  Track track{.key = 1, .interface = {"core", kLinkTypeRawIp}, .header = Bytes(40)};
  track.header[0] = 0x45;
  for (uint32_t index = 0; index < packet_count; ++index) {
    PacketRecord& packet =
        track.packets.emplace_back(PacketRecord{index * 10'000, index * kPayloadSize, kPayloadSize});
    packet.rtp_prefix = {0x80, 96};
    store_be16(&packet.rtp_prefix[2], index);
    store_be32(&packet.rtp_prefix[4], index * kPayloadSize);
  }
  return {.leg = {call, call},
          .node = node,
          .slice = slice,
          .tracks = {track},
          .payloads = SharedBytes(make_random_bytes(packet_count * kPayloadSize, hash_integer(call, slice)))};
}

Bytes concatenate_frames(const Fragment& fragment) {
  Bytes frames;
  for (const Track& track : fragment.tracks) {
    for (const PacketRecord& packet : track.packets) {
      const size_t offset = frames.size();
      frames.resize(offset + get_frame_size(track, packet));
      write_frame(fragment, track, packet, &frames[offset]);
    }
  }
  return frames;
}

Task<> record_write(const Scheduler& scheduler, StoreClient& client, StoreCluster::Write& write,
                    FragmentOrigin origin, bool is_replayed) {
  const Fragment& fragment = write.fragment;
  const auto write_fragment =
      is_replayed ? &StoreClient::write_replayed_fragment : &StoreClient::write_fragment;
  write.location = co_await (client.*write_fragment)(fragment.leg.call_id_hash, fragment.slice,
                                                     serialize_fragment(fragment), origin);
  write.acknowledgement_delay = scheduler.get_time() - get_slice_start(fragment.slice + 1);
}

// The shared catalog as a store node sees it. The index is on the clients' side of any partition.
class RemoteCatalog final : public Catalog {
 public:
  RemoteCatalog(StoreCluster& cluster, std::string node) : cluster_(cluster), node_(std::move(node)) {}

  Task<Status> put_entry(CatalogEntry entry) override {
    CO_RETURN_IF_ERROR(check_link());
    co_return co_await cluster_.get_catalog().put_entry(entry);
  }
  Task<StatusOr<CatalogEntry>> get_entry(std::string key) override {
    CO_RETURN_IF_ERROR(check_link());
    CO_ASSIGN_OR_RETURN(const CatalogEntry entry, co_await cluster_.get_catalog().get_entry(key));
    count_bytes(entry);
    co_return entry;
  }
  Task<CatalogScan> scan_entry_range(std::string prefix, std::string start_after,
                                     std::string last_key) override {
    const CatalogScan scan = co_await Catalog::scan_entry_range(prefix, start_after, last_key);
    for (const CatalogEntry& entry : scan.entries) count_bytes(entry);
    co_return scan;
  }
  Task<StatusOr<std::vector<CatalogEntry>>> scan_entries(std::string prefix, std::string start_after,
                                                         size_t limit) override {
    CO_RETURN_IF_ERROR(check_link());
    co_return co_await cluster_.get_catalog().scan_entries(prefix, start_after, limit);
  }
  Task<StatusOr<Timestamp>> read_retention_horizon() override {
    CO_RETURN_IF_ERROR(check_link());
    co_return co_await cluster_.get_catalog().read_retention_horizon();
  }

 private:
  void count_bytes(const CatalogEntry& entry) {
    cluster_.get_links().byte_counts["catalog"] += entry.key.size() + entry.value.size();
  }

  Status check_link() const {
    const std::pair link(cluster_.get_node(node_).get_address(), cluster_.get_node("relay").get_address());
    return cluster_.get_links().blocked_links.contains(link) ? absl::UnavailableError("no index quorum")
                                                             : absl::OkStatus();
  }

  StoreCluster& cluster_;
  const std::string node_;
};

}  // namespace

Bytes make_random_bytes(size_t size, uint64_t seed) {
  Bytes bytes(round_up(size, sizeof(uint64_t)));
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t))
    store_unaligned(&bytes[offset], hash_integer(offset, seed));
  bytes.resize(size);
  return bytes;
}

StoreCluster::StoreCluster(size_t store_count, SimulationOptions options,
                           std::optional<Duration> object_store_after)
    : SimulatedCluster(options), object_store_after_(object_store_after) {
  while (store_count_ < store_count) add_store();
  for (const char* name : {"relay", "gateway"}) {
    pb::NodeInfo info;
    info.set_name(name);
    if (object_store_after_) info.set_object_store("bucket/");
    add_client(info);
  }
  run_for(kSecond);
}

StoreCluster::~StoreCluster() {
  for (const auto& [name, node] : get_nodes()) node->kill_process();
}

SimulatedNode& StoreCluster::add_store(pb::NodeInfo info) {
  if (info.name().empty()) info.set_name("store" + std::to_string(store_count_++));
  info.set_is_store(true);
  if (object_store_after_) info.set_object_store("bucket/");
  return add_node(info, [this](NodeContext& context) {
    auto roles =
        std::make_shared<Roles>(Roles{.catalog = std::make_unique<RemoteCatalog>(*this, context.name)});
    roles->store = make_store_role(context, *roles->catalog, store_options_[context.name]);
    roles->store->start_serving();
    roles->client = make_store_client(context, *roles->catalog);
    roles->object_store = connect_object_store(context);
    if (!roles->object_store) return roles;
    roles->migrator = make_segment_migrator(context, *roles->catalog);
    roles->migrator->start_serving();
    register_rpc(context.network, kGetNodeStatus,
                 [this, &context](pb::Empty /*request*/) -> Task<StatusOr<pb::NodeStatus>> {
                   co_return get_status(get_node(context.name));
                 });
    return roles;
  });
}

std::unique_ptr<ObjectStore> StoreCluster::connect_object_store(NodeContext& context) {
  if (!object_store_after_) return nullptr;
  const auto other = other_buckets_.find(context.name);
  auto store = std::make_unique<MemoryObjectStore>(context.loop,
                                                   other == other_buckets_.end() ? bucket_ : *other->second);
  context.object_store = store.get();
  serve_object_checks(context);
  context.object_store_after = *object_store_after_;
  return store;
}

void StoreCluster::add_client(const pb::NodeInfo& info) {
  add_node(info, [this](NodeContext& context) {
    return std::make_shared<Roles>(
        Roles{.client = make_store_client(context, catalog_), .object_store = connect_object_store(context)});
  });
}

StoreClient& StoreCluster::get_client(const std::string& name) {
  return *get_node(name).get_roles<Roles>()->client;
}

int64_t StoreCluster::run_until_emission() {
  const int64_t slice = get_slice(get_time() - kEmissionDelay);
  run_for(get_slice_start(slice + 1) + kEmissionDelay - get_time());
  return slice;
}

StoreCluster::Write& StoreCluster::start_write(const std::string& client, uint64_t call, int64_t slice,
                                               size_t packet_count, bool is_replayed) {
  return start_write(make_fragment(client, call, slice, packet_count), {}, is_replayed);
}

StoreCluster::Write& StoreCluster::start_write(const Fragment& fragment, const FragmentOrigin& origin,
                                               bool is_replayed) {
  Write& write = writes_.emplace_back(Write{fragment});
  get_node(fragment.node)
      .get_context()
      .loop.spawn_task(record_write(*this, get_client(fragment.node), write, origin, is_replayed));
  return write;
}

void StoreCluster::start_slice(size_t call_count, size_t packet_count) {
  const int64_t slice = run_until_emission();
  for (uint64_t call = 0; call < call_count; ++call) {
    for (const char* client : {"relay", "gateway"}) start_write(client, call, slice, packet_count);
  }
}

void StoreCluster::finish_writes() {
  for (const Write& write : writes_) {
    CALLCAP_CHECK(write.location || run_until([&] { return write.location.has_value(); }, 2 * kMinute));
    ASSERT_EQ(write.location->status(), absl::OkStatus());
  }
}

void StoreCluster::write_slices(size_t slice_count, size_t call_count, size_t packet_count) {
  for (size_t index = 0; index < slice_count; ++index) start_slice(call_count, packet_count);
  finish_writes();
}

Duration StoreCluster::get_max_acknowledgement_delay() const {
  return std::ranges::max_element(writes_, {}, &Write::acknowledgement_delay)->acknowledgement_delay;
}

testing::AssertionResult StoreCluster::is_readable(const Write& write) {
  if (!write.location || !write.location->ok())
    return testing::AssertionFailure() << "the write was not acknowledged";
  const StatusOr<SharedBytes> block = run_task(get_client().read_block(**write.location));
  if (!block.ok()) return testing::AssertionFailure() << block.status();
  const StatusOr<std::vector<Fragment>> fragments = decode_block(block->get_view());
  if (!fragments.ok()) return testing::AssertionFailure() << fragments.status();
  for (const Fragment& fragment : *fragments) {
    if (fragment.leg != write.fragment.leg)
      return testing::AssertionFailure() << "the block holds another call";
    if (fragment.node == write.fragment.node &&
        concatenate_frames(fragment) == concatenate_frames(write.fragment)) {
      return testing::AssertionSuccess();
    }
  }
  return testing::AssertionFailure() << "the block lacks the fragment";
}

testing::AssertionResult StoreCluster::are_all_readable() {
  for (const Write& write : writes_) {
    if (testing::AssertionResult result = is_readable(write); !result) return result;
  }
  return testing::AssertionResult(!writes_.empty());
}

pb::NodeStatus StoreCluster::get_status(SimulatedNode& node) {
  pb::NodeStatus status;
  status.set_is_ready(true);
  const Roles* roles = node.get_roles<Roles>();
  if (roles && roles->store) roles->store->report_status(status);
  if (roles && roles->migrator) roles->migrator->report_status(status);
  return status;
}

double StoreCluster::sum_metric(std::string_view name, std::string_view node_prefix) {
  double sum = 0;
  for (const auto& [node_name, node] : get_nodes()) {
    if (!node_name.starts_with(node_prefix)) continue;
    const pb::NodeStatus status = get_status(*node);
    for (const pb::Metric& metric : status.metrics()) sum += metric.name() == name ? metric.value() : 0;
  }
  return sum;
}

std::vector<pb::Segment> StoreCluster::get_segments() {
  const StatusOr<std::vector<SegmentEntry>> entries = run_task(scan_segments(catalog_, 0, UINT64_MAX));
  std::vector<pb::Segment> segments;
  for (const SegmentEntry& entry : entries.value()) segments.push_back(entry.segment);
  return segments;
}

uint64_t StoreCluster::get_used_disk_size() {
  uint64_t size = 0;
  for (const auto& [name, node] : get_nodes()) size += node->get_disk().get_used_size();
  return size;
}

}  // namespace callcap

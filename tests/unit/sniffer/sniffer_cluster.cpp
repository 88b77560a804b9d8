#include "unit/sniffer/sniffer_cluster.h"

#include "records/conversions.h"
#include "sniffer/log_format.h"
#include "sniffer/mirror_role.h"
#include "sniffer/rpc_methods.h"
#include "unit/correlate/packet_builder.h"

namespace callcap::testing {
namespace {

constexpr const char* kProxyAddress = "198.18.0.1";
constexpr const char* kRelayAddress = "198.18.0.2";
constexpr const char* kCallerAddress = "198.18.9.9";
constexpr Duration kPacketInterval = 100 * kMillisecond;

// Gives a mirror the requests of its node, and delays its writes.
class MirrorLink final : public Network {
 public:
  MirrorLink(NodeContext& node, SimulatedCluster& cluster, const std::function<Duration()>& get_write_delay)
      : node_network_(node.network),
        context_{.name = node.name,
                 .failure_domain = node.failure_domain,
                 .hash_key = node.hash_key,
                 .loop = node.loop,
                 .network = *this,
                 .disk = node.disk,
                 .membership = node.membership,
                 .peers = node.peers,
                 .clock = node.clock} {
    for (const std::string method : {kWriteMirror.name, kGetLogTail.name, kReadMirror.name}) {
      node.network.register_handler(method, [=, this, &cluster](Message request) -> Task<StatusOr<Message>> {
        if (method == kWriteMirror.name && get_write_delay() > 0) {
          co_await sleep_for(context_.loop, get_write_delay());
          pb::MirrorWriteRequest write;
          if (write.ParseFromString(request.body) && !cluster.get_node(write.node()).is_running())
            co_return absl::UnavailableError("the sender stopped during the transfer");
        }
        co_return co_await dispatch_request(method, std::move(request));
      });
    }
  }

  Task<StatusOr<Message>> send_request(Endpoint destination, std::string method, Message request,
                                       Duration timeout) override {
    return node_network_.send_request(destination, std::move(method), std::move(request), timeout);
  }
  NodeContext& get_context() { return context_; }

 private:
  Network& node_network_;
  NodeContext context_;
};

struct NodeRoles {
  FakeStoreClient store;
  std::unique_ptr<MirrorLink> link;
  std::optional<FakePacketSource> source;
  std::unique_ptr<Role> role;
};

// As in the index, withheld packets count once a gap claims them. Returns null if `record` adds no packet to
// a dump.
const pb::FragmentRecord* find_dump_fragment(const FakeBackend& backend, const pb::Record* record) {
  if (!record || !record->has_withheld())
    return record && record->has_fragment() ? &record->fragment() : nullptr;
  const bool is_claimed = std::ranges::any_of(backend.items, [&](const FakeBackend::Item& item) {
    const auto* claim = std::get_if<pb::Record>(&item);
    return claim && claim->gap().claims_withheld() &&
           std::ranges::count(record->withheld().resolved_gap_keys(), claim->gap().key()) != 0;
  });
  return is_claimed ? &record->withheld() : nullptr;
}

// Returns the index of the item that first published each frame of `node`.
std::map<Bytes, size_t> find_stored_frames(const FakeBackend& backend, const std::string& node) {
  using TrackId = std::tuple<LegId, uint64_t, int64_t, uint32_t>;
  std::map<TrackId, std::vector<Bytes>> longest_tracks;
  std::map<Bytes, size_t> first_items;
  for (size_t item = 0; item < backend.items.size(); ++item) {
    const auto* record = std::get_if<pb::Record>(&backend.items[item]);
    const pb::FragmentRecord* fact = find_dump_fragment(backend, record);
    if (!fact || record->node() != node) continue;
    const Fragment& fragment = backend.fragments.at(fact->location().segment_id());
    for (const Track& track : fragment.tracks) {
      std::vector<Bytes> frames;
      for (const PacketRecord& packet : track.packets) {
        write_frame(fragment, track, packet, frames.emplace_back(get_frame_size(track, packet)).data());
        first_items.try_emplace(frames.back(), item);
      }
      std::vector<Bytes>& longest =
          longest_tracks[{fragment.leg, fragment.incarnation, fragment.slice, track.key}];
      if (frames.size() > longest.size()) longest = std::move(frames);
    }
  }
  std::map<Bytes, size_t> stored;
  for (const auto& [id, frames] : longest_tracks) {
    for (const Bytes& frame : frames) {
      EXPECT_TRUE(stored.emplace(frame, first_items[frame]).second) << "duplicate packet on " << node;
    }
  }
  return stored;
}

// Returns the index of the first coverage that counts for a packet.
std::optional<size_t> find_coverage(const FakeBackend& backend, const std::string& node, Timestamp time,
                                    Timestamp call_start) {
  for (size_t item = 0; item < backend.items.size(); ++item) {
    const auto* coverage = std::get_if<pb::Coverage>(&backend.items[item]);
    if (coverage && from_proto(coverage->range()).contains(time) && coverage->node() == node &&
        coverage->state_start() <= call_start &&
        std::ranges::none_of(coverage->losses(),
                             [&](const pb::Loss& loss) { return from_proto(loss.range()).contains(time); })) {
      return item;
    }
  }
  return std::nullopt;
}

// Returns the index of the relay's first receipt, by call_id_hash.
std::map<uint64_t, size_t> find_receipts(const FakeBackend& backend) {
  std::map<uint64_t, size_t> receipts;
  for (size_t item = 0; item < backend.items.size(); ++item) {
    const auto* record = std::get_if<pb::Record>(&backend.items[item]);
    if (record && record->has_receipt() && record->node() == "relay") {
      receipts.try_emplace(record->leg().call_id_hash(), item);
    }
  }
  return receipts;
}

std::vector<TimeRange> get_gap_ranges(const FakeBackend& backend, const std::string& node) {
  // As in the index, a fragment voids the gaps whose keys it names.
  std::set<uint64_t> resolved_keys;
  for (const FakeBackend::Item& item : backend.items) {
    if (const pb::FragmentRecord* fact = find_dump_fragment(backend, std::get_if<pb::Record>(&item)))
      resolved_keys.insert(fact->resolved_gap_keys().begin(), fact->resolved_gap_keys().end());
  }
  std::vector<TimeRange> ranges;
  for (const FakeBackend::Item& item : backend.items) {
    const auto* record = std::get_if<pb::Record>(&item);
    if (record && record->has_gap() && record->node() == node && !resolved_keys.contains(record->gap().key()))
      ranges.push_back(from_proto(record->gap().range()));
  }
  return ranges;
}

}  // namespace

void SnifferClusterTest::start_cluster(SnifferOptions options) {
  const PublisherFactory publisher_factory = [this](NodeContext& context) {
    return std::make_unique<FakePublisher>(context, backend);
  };
  const auto create_roles = [=, this](NodeContext& context) {
    auto roles = std::make_shared<NodeRoles>(FakeStoreClient(context, backend));
    if (rings.contains(context.name)) {
      roles->source.emplace(cluster, rings[context.name],
                            cluster.get_time() - context.loop.get_monotonic_time());
      roles->role = make_sniffer_role(context, options, *roles->source, roles->store, publisher_factory);
    } else {
      roles->link = std::make_unique<MirrorLink>(
          context, cluster, [this, name = context.name] { return mirror_write_delays[name]; });
      roles->role = make_mirror_role(roles->link->get_context(), roles->store, publisher_factory);
    }
    roles->role->start_serving();
    return roles;
  };
  for (const std::string& name : store_names) {
    pb::NodeInfo info;
    info.set_name(name);
    info.set_is_store(true);
    info.set_site(store_sites[name]);
    cluster.add_node(info, create_roles);
  }
  for (const auto& [name, address] : {std::pair("proxy", kProxyAddress), std::pair("relay", kRelayAddress)}) {
    pb::NodeInfo info;
    info.set_name(name);
    info.set_is_sniffer(true);
    info.add_addresses()->set_address(address);
    rings.try_emplace(name);
    cluster.add_node(info, create_roles);
  }
}

void SnifferClusterTest::schedule_calls(Duration duration) {
  for (int index = 1; index <= duration / kSecond; ++index) {
    schedule_call(index, Scheduler::kStartTime + index * kSecond + cluster.generate_uniform(0, kSecond));
  }
}

void SnifferClusterTest::schedule_call(int index, Timestamp start, Duration duration) {
  const std::string call_id = fmt::format("call{}@example.com", index);
  const auto add_packet = [&](const char* node, Duration offset, bool is_ingress, const Endpoint& local,
                              const Endpoint& remote, ByteView payload) {
    rings[node].packets.emplace(
        start + offset,
        ScheduledPacket{make_udp_frame(is_ingress ? remote : local, is_ingress ? local : remote, payload),
                        is_ingress ? Direction::kIngress : Direction::kEgress, start,
                        hash_call_id(call_id, get_relay().get_context().hash_key)});
  };
  const Endpoint caller_media = make_endpoint(kCallerAddress, 10000 + 2 * index);
  const Endpoint relay_media = make_endpoint(kRelayAddress, 30000 + 2 * index);
  for (const auto& [step, offset] : {std::pair<SipStep, Duration>(SipStep::kInvite, 0),
                                     {SipStep::kAnswer, 30 * kMillisecond},
                                     {SipStep::kAck, 40 * kMillisecond},
                                     {SipStep::kBye, duration},
                                     {SipStep::kByeResponse, duration + kMillisecond}}) {
    const std::string message =
        make_sip_message(call_id, step, is_request(step) ? caller_media : relay_media);
    add_packet("proxy", offset, is_request(step), make_endpoint(kProxyAddress, 5060),
               make_endpoint(kCallerAddress, 5060), as_bytes(message));
  }
  for (uint32_t sequence = 1; sequence < duration / kPacketInterval; ++sequence) {
    for (const bool is_ingress : {true, false}) {
      const uint32_t ssrc = 2 * index + is_ingress;
      add_packet("relay", sequence * kPacketInterval + is_ingress * 7 * kMillisecond, is_ingress, relay_media,
                 caller_media, make_rtp_packet(ssrc, sequence, ssrc));
    }
  }
}

void SnifferClusterTest::run_to_random_phase(Duration minimum) {
  cluster.run_for(minimum + cluster.generate_uniform(0, kSliceDuration));
}

void SnifferClusterTest::finish_traffic() {
  const Timestamp last_packet_time = rings["proxy"].packets.rbegin()->first;
  cluster.run_for(std::max<Duration>(0, last_packet_time - cluster.get_time()) + 45 * kSecond);
}

SimulatedNode& SnifferClusterTest::find_relay_mirror() {
  std::pair<uint64_t, std::string> newest;
  for (const std::string& name : store_names) {
    Disk& disk = cluster.get_node(name).get_disk();
    const auto logs = list_logs(disk, "mirror-log").value();
    for (const auto& [id, files] : logs) {
      auto reader = BatchReader::open_file(disk, LogName{"mirror-log", id}.get_path(*files.rbegin()));
      if (!reader.ok() || reader->get_checkpoint().metadata.checkpoint().node() != "relay") continue;
      for (StatusOr<LogBatch> batch = reader->get_checkpoint(); batch.ok(); batch = reader->read_next()) {
        newest = std::max(newest, {batch->metadata.sequence(), name});
      }
    }
    cluster.get_node(name).get_disk().take_elapsed_time();
  }
  return cluster.get_node(newest.second);
}

pb::NodeStatus SnifferClusterTest::get_status(const std::string& node) {
  pb::NodeStatus status;
  status.set_is_ready(true);
  cluster.get_node(node).get_roles<NodeRoles>()->role->report_status(status);
  return status;
}

double SnifferClusterTest::get_metric(const std::string& node, std::string_view name) {
  const pb::NodeStatus status = get_status(node);
  for (const pb::Metric& metric : status.metrics()) {
    if (metric.name() == name) return metric.value();
  }
  ADD_FAILURE() << node << " has no metric " << name;
  return 0;
}

double SnifferClusterTest::get_store_metric_sum(std::string_view name) {
  double sum = 0;
  for (const std::string& node : store_names) sum += get_metric(node, name);
  return sum;
}

CaptureAudit SnifferClusterTest::audit_capture(const std::string& node) {
  const std::map<Bytes, size_t> stored = find_stored_frames(backend, node);
  const std::vector<TimeRange> gaps = get_gap_ranges(backend, node);
  const std::map<uint64_t, size_t> receipts = find_receipts(backend);
  CaptureAudit audit{.gap_record_count = gaps.size()};
  std::vector<Duration> silent_loss_times;
  for (const auto& [time, packet] : rings[node].packets) {
    const Duration elapsed = time - Scheduler::kStartTime;
    const auto entry = stored.find(packet.frame);
    std::optional<size_t> coverage_item = find_coverage(backend, node, time, packet.call_start);
    // As in the index, the relay's coverage counts for a call only together with its receipt.
    if (coverage_item && node == "relay") {
      const auto receipt = receipts.find(packet.call_id_hash);
      coverage_item =
          receipt == receipts.end() ? std::nullopt : std::optional(std::max(*coverage_item, receipt->second));
    }
    if (entry == stored.end()) audit.missing_times.push_back(elapsed);
    if (!coverage_item ||
        std::ranges::any_of(gaps, [&](const TimeRange& gap) { return gap.contains(time); })) {
      audit.uncovered_times.push_back(elapsed);
    } else if (entry == stored.end() || entry->second > *coverage_item) {
      silent_loss_times.push_back(elapsed);
    }
  }
  EXPECT_EQ(silent_loss_times, std::vector<Duration>()) << node;
  EXPECT_EQ(stored.size() + audit.missing_times.size(), rings[node].packets.size()) << node;
  return audit;
}

void SnifferClusterTest::expect_complete_capture() {
  for (const char* node : {"proxy", "relay"}) {
    const CaptureAudit audit = audit_capture(node);
    EXPECT_EQ(audit.missing_times, std::vector<Duration>()) << node;
    EXPECT_EQ(audit.uncovered_times, std::vector<Duration>()) << node;
    EXPECT_EQ(audit.gap_record_count, 0U) << node;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnifferClusterTest, ::testing::Range(1, 9));

}  // namespace callcap::testing

#include "capture/socket_source.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <chrono>
#include <ranges>

#include "capture/hook_attachments.h"
#include "capture/interface_usage.h"
#include "capture/network_namespace.h"
#include "capture/observation_batch.h"
#include "capture/socket_filter.h"
#include "capture/socket_ring.h"
#include "capture/wall_clock_converter.h"
#include "capture/xdp_monitor.h"
#include "protocol/frame.h"

namespace callcap {
namespace {

// AF_PACKET does not give the segment size of a GSO or GRO aggregate. For RTP, it is the offset of the second
// header with the same SSRC. Returns zero for any other frame.
uint16_t find_rtp_segment_size(uint16_t link_type, ByteView frame) {
  constexpr size_t kHeaderSize = 12;
  constexpr size_t kSsrcOffset = 8;
  constexpr uint16_t kMaxSequenceStep = 16;
  DecodedPacket packet;
  if (decode_frame(link_type, frame, packet) != DecodeResult::kDecoded || !packet.is_udp() ||
      packet.is_encapsulated || packet.payload.size() < 2 * kHeaderSize) {
    return 0;
  }
  const ByteView payload = packet.payload;
  const std::string_view ssrc_fields = as_text(payload).substr(kSsrcOffset);
  const std::string_view ssrc = ssrc_fields.substr(0, 4);
  for (size_t offset = kHeaderSize; (offset = ssrc_fields.find(ssrc, offset)) != std::string_view::npos;
       ++offset) {
    const uint16_t step = load_be16(&payload[offset + 2]) - load_be16(&payload[2]);
    if (payload[offset] == payload[0] && (payload[offset + 1] ^ payload[1]) % 128 == 0 && step != 0 &&
        step <= kMaxSequenceStep && (payload[1] & 0x60) != 0x40) {
      return offset;
    }
  }
  return 0;
}

class SocketSource final : public PacketSource {
 public:
  explicit SocketSource(const KernelSourceOptions& options)
      : clock_offset_(options.clock_offset),
        tcp_ports_{options.excluded_tcp_ports, options.sip_tls_ports},
        namespace_path_(options.network_namespace),
        converter_(sample_clocks()),
        xdp_(options, get_time()) {}

  Status start_capture(const KernelSourceOptions& options) {
    ASSIGN_OR_RETURN(notifications_, subscribe_to_link_changes());
    if (options.has_earlier_process) usage_.record_traffic_everywhere(get_monotonic_time_ns());
    for (const std::string& name : options.interface_names) {
      ASSIGN_OR_RETURN(const Link link, query_link(notifications_, name));
      if (std::ranges::count(links_, link) != 0) continue;
      if (links_.size() == hook::kMaxInterfaceCount)
        return absl::InvalidArgumentError(
            fmt::format("interface {} exceeds the limit of {} interfaces", name, links_.size()));
      interface_indexes_[link.ifindex] = links_.size();
      links_.push_back(link);
      interfaces_.push_back({name, link.link_type});
    }
    const RingSizes sizes = {options.signaling_ring_size, options.unmatched_ring_size,
                             options.media_ring_size};
    for (size_t ring = 0; ring < rings_.size(); ++ring) {
      std::vector<sock_filter> filter = build_socket_filter(ring, links_, tcp_ports_);
      ASSIGN_OR_RETURN(rings_[ring], SocketRing::open_ring(sizes[ring], filter));
    }
    start_time_ = watermark_ = previous_poll_time_ = get_time();
    return absl::OkStatus();
  }

  const std::vector<CaptureInterface>& get_interfaces() const override { return interfaces_; }
  Timestamp get_start_time() const override { return start_time_; }
  bool seek_position(std::string_view /*position*/) override { return false; }
  // No other process can read the rings again, so each poll releases what it has read.
  void release_position(std::string_view /*position*/) override {}
  void update_filters(std::span<const FilterUpdate> /*updates*/) override {}
  bool remove_stale_filters() override { return false; }

  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    const Timestamp now = get_time();
    PollResult result;
    read_losses(result);
    previous_poll_time_ = now;
    const Timestamp previous_watermark = watermark_;
    xdp_.report_loss(previous_watermark, now, result);

    std::array<std::optional<Timestamp>, hook::kRingCount> pending_times;
    std::ranges::transform(rings_, pending_times.begin(), &SocketRing::refresh_blocks);
    converter_.add_sample(sample_clocks());
    Timestamp limit = std::min(until, now);
    for (const std::optional<Timestamp>& time : pending_times) {
      if (time) limit = std::min(limit, converter_.to_monotonic_time(*time));
    }
    if (limit > watermark_) merge_rings(limit, consumer);
    batch_.flush_observations(consumer);
    // The packets that were just read can show that a missing interface was in use.
    if (lacks_used_interface())
      result.losses.push_back({CaptureLoss::Scope::kDetached, {previous_watermark, get_time() + 1}});
    result.lacks_interface = links_.size() < interfaces_.size();
    result.watermark = watermark_;
    result.ring_fill = std::max(rings_[hook::kSignalingRing].get_fill(), rings_[hook::kMediaRing].get_fill());
    for (SocketRing& ring : rings_) ring.release_blocks();
    return result;
  }

 private:
  Timestamp get_time() const {
    return static_cast<Timestamp>(get_monotonic_time_ns() / 1000) + clock_offset_;
  }

  ClockSample sample_clocks() const {
    const Timestamp start = get_time();
    const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
    return {{start, get_time()}, std::chrono::duration_cast<std::chrono::microseconds>(wall_time).count()};
  }

  bool lacks_used_interface() const {
    return std::ranges::any_of(std::views::iota(size_t{0}, interfaces_.size()),
                               [&](size_t index) { return usage_.is_missing_and_used(index); });
  }

  // An interface that takes a configured name can carry packets before the filters accept it.
  void record_new_links() {
    const bool is_complete =
        read_link_notifications(notifications_, [&](const LinkNotification& notification) {
          const auto interface =
              std::ranges::find(interfaces_, notification.link_name, &CaptureInterface::name);
          if (interface != interfaces_.end() &&
              std::ranges::count(links_, notification.ifindex, &Link::ifindex) == 0)
            usage_.record_traffic(interface - interfaces_.begin(), get_monotonic_time_ns());
        });
    if (!is_complete) usage_.record_traffic_everywhere(get_monotonic_time_ns());
  }

  // Returns false if an interface was removed or re-created since the previous poll, or if none is left.
  bool verify_links() {
    record_new_links();
    std::vector<Link> links;
    for (size_t index = 0; index < interfaces_.size(); ++index) {
      const StatusOr<Link> link = query_link(rings_[0].get_socket(), interfaces_[index].name);
      const bool is_present = link.ok() && link->link_type == interfaces_[index].link_type;
      usage_.record_presence(index, is_present, get_monotonic_time_ns());
      if (link.ok() && !is_present) usage_.record_traffic(index, get_monotonic_time_ns());
      if (!is_present) continue;
      links.push_back(*link);
      interface_indexes_[link->ifindex] = index;
    }
    if (links == links_) return !links.empty();
    spdlog::warn("a captured interface was removed or re-created; {} of {} exist", links.size(),
                 interfaces_.size());
    for (size_t ring = 0; ring < rings_.size(); ++ring) {
      std::vector<sock_filter> filter = build_socket_filter(ring, links, tcp_ports_);
      if (!rings_[ring].replace_filter(filter).ok()) return false;
    }
    links_ = std::move(links);
    return false;
  }

  void read_losses(PollResult& result) {
    const auto add_loss = [&](CaptureLoss::Scope scope) {
      result.losses.push_back({scope, {previous_poll_time_, get_time() + 1}});
    };
    if (!verify_links() || get_namespace_id(namespace_path_) != namespace_id_)
      add_loss(CaptureLoss::Scope::kDetached);
    for (size_t ring = 0; ring < rings_.size(); ++ring) {
      const uint32_t drop_count = rings_[ring].take_drop_count();
      if (drop_count == 0) continue;
      result.dropped_packet_count += drop_count;
      if (ring != hook::kMediaRing) add_loss(CaptureLoss::Scope::kSignaling);
      add_loss(CaptureLoss::Scope::kMedia);
      add_loss(CaptureLoss::Scope::kUnmatched);
    }
  }

  Timestamp get_next_time(const SocketRing& ring) const {
    const tpacket3_hdr* packet = ring.get_packet();
    return packet ? converter_.to_monotonic_time(packet->tp_sec * kSecond + packet->tp_nsec / 1000)
                  : kMaxTimestamp;
  }

  // A packet gets its time before it enters a ring, so the time is raised to that of its predecessor.
  void merge_rings(Timestamp limit, const Consumer& consumer) {
    std::array<Timestamp, hook::kRingCount> times;
    for (size_t index = 0; index < times.size(); ++index) times[index] = get_next_time(rings_[index]);
    for (auto oldest = std::ranges::min_element(times); *oldest < limit;
         oldest = std::ranges::min_element(times)) {
      const size_t index = oldest - times.begin();
      watermark_ = std::max(watermark_, *oldest);
      add_packet(*rings_[index].get_packet(), index == hook::kMediaRing);
      rings_[index].skip_packet();
      *oldest = get_next_time(rings_[index]);
      if (batch_.is_full()) batch_.flush_observations(consumer);
    }
    watermark_ = limit;
  }

  void add_packet(const tpacket3_hdr& packet, bool is_media) {
    const auto* start = reinterpret_cast<const uint8_t*>(&packet);
    const auto& address = *reinterpret_cast<const sockaddr_ll*>(start + TPACKET_ALIGN(sizeof(packet)));
    const uint8_t interface_index = interface_indexes_.at(address.sll_ifindex);
    usage_.record_traffic(interface_index, (watermark_ - clock_offset_) * 1000);
    const uint16_t link_type = interfaces_[interface_index].link_type;
    const bool is_ethernet = link_type == kLinkTypeEthernet;
    const ByteView frame = ByteView(start + packet.tp_mac, packet.tp_snaplen)
                               .subspan(is_ethernet ? 0 : packet.tp_net - packet.tp_mac);
    const uint32_t truncated_size = packet.tp_len - packet.tp_snaplen;
    hook::RecordHeader record{.frame_size = static_cast<uint32_t>(frame.size()),
                              .interface_index = interface_index,
                              .is_egress = address.sll_pkttype == PACKET_OUTGOING,
                              .vlan_tci = static_cast<uint16_t>(packet.hv1.tp_vlan_tci)};
    if (packet.tp_status & TP_STATUS_VLAN_VALID)
      record.vlan_type = packet.hv1.tp_vlan_tpid == ETH_P_8021AD ? hook::kVlan8021Ad : hook::kVlan8021Q;
    // Every aggregate has a partial checksum.
    if (is_media && (packet.tp_status & TP_STATUS_CSUMNOTREADY) && truncated_size == 0)
      record.udp_segment_size = find_rtp_segment_size(link_type, frame);
    batch_.add_record(record, frame.data(), link_type, watermark_, truncated_size);
  }

  Duration clock_offset_;
  TcpPorts tcp_ports_;
  std::filesystem::path namespace_path_;
  uint64_t namespace_id_ = get_namespace_id(namespace_path_);
  WallClockConverter converter_;
  XdpMonitor xdp_;
  std::vector<CaptureInterface> interfaces_;
  std::vector<Link> links_;                   // Those that the filters accept.
  std::map<int, uint8_t> interface_indexes_;  // By present and former ifindex.
  FileDescriptor notifications_;
  InterfaceUsage usage_;
  std::array<SocketRing, hook::kRingCount> rings_;
  Timestamp start_time_ = 0;
  Timestamp watermark_ = 0;
  Timestamp previous_poll_time_ = 0;
  ObservationBatch batch_;
};

}  // namespace

StatusOr<std::unique_ptr<PacketSource>> open_socket_source(const KernelSourceOptions& options) {
  RETURN_IF_ERROR(validate_kernel_source_options(options));
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(options.network_namespace));
  auto source = std::make_unique<SocketSource>(options);
  RETURN_IF_ERROR(source->start_capture(options));
  return source;
}

}  // namespace callcap

#include "capture/mirror_port.h"

#include <absl/container/flat_hash_map.h>
#include <linux/if_ether.h>
#include <linux/netlink.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/hash.h"
#include "capture/hook_attachments.h"
#include "capture/network_link.h"
#include "capture/network_namespace.h"
#include "capture/protocol_handlers.h"
#include "protocol/frame.h"

namespace callcap {
namespace {

// A check needs the kernel's global RTNL lock, which unrelated work can hold for minutes. Packets then
// stay in the rings, and after kMaxUnverifiedDuration or above kMaxWaitingRingFill their time is a loss.
constexpr std::chrono::milliseconds kCheckTimeout{50};
constexpr Duration kMaxUnverifiedDuration = 5 * kSecond;
constexpr double kMaxWaitingRingFill = 0.5;
constexpr size_t kMaxDatagramCount = 1 << 14;
// A busy tunnel uses its 65,536 IP IDs in well under a second.
constexpr Duration kMaxFragmentInterval = 20 * kMillisecond;
// Each handler is a socket. A frame of a further type counts as a loss.
constexpr size_t kMaxHandlerCount = 32;

class DirectionFinder {
 public:
  explicit DirectionFinder(const std::set<IpAddress>& addresses)
      : addresses_(addresses.begin(), addresses.end()) {}

  // Returns no value for a packet between other machines. An IP fragment without its first one has an unknown
  // direction until IpReassembler joins them.
  std::optional<Direction> find_direction(uint16_t link_type, ByteView frame, Timestamp time) {
    DecodedPacket packet;
    if (decode_frame(link_type, frame, packet) != DecodeResult::kDecoded) return Direction::kUnknown;
    if (!packet.is_fragment()) return find_packet_direction(packet);
    // Only the first fragment of a tunnel packet has the inner addresses.
    const DatagramKey key{packet.source.address, packet.destination.address, packet.ip_id};
    if (DecodedPacket inner; packet.fragment_offset == 0 &&
                             decode_first_fragment(link_type, frame, inner) == DecodeResult::kDecoded) {
      if (datagrams_[0].size() == kMaxDatagramCount) datagrams_[1] = std::exchange(datagrams_[0], {});
      return (datagrams_[0][key] = {find_packet_direction(inner), time}).direction;
    }
    for (const auto& generation : datagrams_) {
      const auto entry = generation.find(key);
      if (entry != generation.end() && time < entry->second.time + kMaxFragmentInterval)
        return entry->second.direction;
    }
    return find_packet_direction(packet).value_or(Direction::kUnknown);
  }

 private:
  using DatagramKey = std::tuple<IpAddress, IpAddress, uint32_t>;
  struct FirstFragment {
    std::optional<Direction> direction;
    Timestamp time = 0;
  };

  std::optional<Direction> find_packet_direction(const DecodedPacket& packet) const {
    if (std::ranges::count(addresses_, packet.destination.address) != 0) return Direction::kIngress;
    if (std::ranges::count(addresses_, packet.source.address) != 0) return Direction::kEgress;
    return std::nullopt;
  }

  std::vector<IpAddress> addresses_;
  std::array<absl::flat_hash_map<DatagramKey, FirstFragment>, 2> datagrams_;  // The newer first.
};

// The result of a check of all interfaces. It is part of each position, so the next process finds out whether
// they missed frames while no process ran.
struct Verification {
  uint64_t state_hash = 0;  // Of every ReceptionState. Zero if an interface did not receive all frames.
  Timestamp time = 0;       // Before the check.
};

class MirrorPortSource final : public PacketSource {
 public:
  MirrorPortSource(std::unique_ptr<PacketSource> source, const KernelSourceOptions& options)
      : source_(std::move(source)),
        interface_names_(options.interface_names),
        clock_offset_(options.clock_offset),
        directions_(options.mirrored_addresses),
        netlink_(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE)) {
    for (const std::string& name : interface_names_) handlers_.try_emplace(name, options.network_namespace);
  }

  Status start_reception() {
    for (const std::string& name : interface_names_) {
      was_receiving_ &= query_reception_state(netlink_, name).ok();
      RETURN_IF_ERROR(add_handlers(name, handler_types_));
      RETURN_IF_ERROR(enable_promiscuous_mode(netlink_, name));
    }
    verification_ = check_interfaces(handler_types_);
    start_time_ = verification_.time;
    return absl::OkStatus();
  }

  const std::vector<CaptureInterface>& get_interfaces() const override { return source_->get_interfaces(); }
  Timestamp get_start_time() const override { return source_->get_start_time(); }
  void update_filters(std::span<const FilterUpdate> updates) override { source_->update_filters(updates); }
  bool remove_stale_filters() override { return source_->remove_stale_filters(); }

  bool seek_position(std::string_view position) override {
    if (position.size() < sizeof(Verification) ||
        !source_->seek_position(position.substr(sizeof(Verification))))
      return false;
    verification_ = load_unaligned<Verification>(as_bytes(position).data());
    if (!was_receiving_) verification_.state_hash = 0;
    start_time_.reset();
    return true;
  }

  void release_position(std::string_view position) override {
    if (position.size() >= sizeof(Verification))
      source_->release_position(position.substr(sizeof(Verification)));
  }

  PollResult poll_packets(Timestamp until, const Consumer& consumer) override {
    const Verification previous = verification_;
    const bool is_checked = update_verification();
    const bool has_loss =
        is_checked
            ? verification_.state_hash == 0 || verification_.state_hash != previous.state_hash
            : get_time() > check_start_time_ + kMaxUnverifiedDuration || ring_fill_ > kMaxWaitingRingFill;
    if (!has_loss) until = std::min(until, verification_.time);
    PollResult result = source_->poll_packets(until, [&](std::span<Observation> observations) {
      if (const size_t count = select_observations(observations)) consumer(observations.first(count));
    });
    // Without a position, nothing is known about the interfaces before the first check.
    if (const std::optional<Timestamp> time = std::exchange(start_time_, {}))
      result.losses.push_back({CaptureLoss::Scope::kDetached, {get_start_time(), *time}});
    if (has_loss) result.losses.push_back({CaptureLoss::Scope::kDetached, {previous.time, get_time() + 1}});
    ring_fill_ = result.ring_fill;
    result.position.insert(0, reinterpret_cast<const char*>(&verification_), sizeof(verification_));
    return result;
  }

 private:
  Timestamp get_time() const {
    return static_cast<Timestamp>(get_monotonic_time_ns() / 1000) + clock_offset_;
  }

  // Moves those of the mirrored machine to the front, and returns their number.
  size_t select_observations(std::span<Observation> observations) {
    const std::vector<CaptureInterface>& interfaces = get_interfaces();
    size_t count = 0;
    for (const Observation& observation : observations) {
      const uint16_t link_type = interfaces[observation.interface_index].link_type;
      const uint16_t type = link_type == kLinkTypeEthernet ? get_handler_type(observation.frame) : ETH_P_IP;
      if (type != ETH_P_IP && handler_types_.size() < kMaxHandlerCount) handler_types_.insert(type);
      const std::optional<Direction> direction =
          directions_.find_direction(link_type, observation.frame, observation.time);
      if (!direction) continue;
      observations[count] = observation;
      observations[count++].direction = *direction;
    }
    return count;
  }

  Status add_handlers(const std::string& name, const std::set<uint16_t>& types) {
    ASSIGN_OR_RETURN(const Link link, query_link(netlink_, name));
    return handlers_.at(name).add_handlers(link.ifindex, types);
  }

  Verification check_interfaces(const std::set<uint16_t>& handler_types) {
    const Timestamp time = get_time();
    std::vector<ReceptionState> states;
    Status status;
    for (const std::string& name : interface_names_) {
      // A missing handler can only add losses.
      add_handlers(name, handler_types).IgnoreError();
      const StatusOr<ReceptionState> state = query_reception_state(netlink_, name);
      status.Update(state.status());
      if (!state.ok()) status.Update(enable_promiscuous_mode(netlink_, name));
      states.push_back(state.value_or(ReceptionState{}));
    }
    if (std::exchange(last_status_, status) != status && !status.ok())
      spdlog::error("the mirror port misses packets: {}", get_message(status));
    const ByteView bytes(reinterpret_cast<const uint8_t*>(states.data()), std::span(states).size_bytes());
    return {status.ok() ? hash_bytes(bytes) : 0, time};
  }

  // Returns false, and leaves `verification_` unchanged, if the check is still running.
  bool update_verification() {
    const auto timeout = check_.valid() ? std::chrono::milliseconds(0) : kCheckTimeout;
    if (!check_.valid()) {
      check_start_time_ = get_time();
      std::packaged_task<Verification()> task(
          [this, types = handler_types_] { return check_interfaces(types); });
      check_ = task.get_future();
      check_thread_.post_job(std::move(task));
    }
    if (check_.wait_for(timeout) != std::future_status::ready) return false;
    verification_ = check_.get();
    return true;
  }

  std::unique_ptr<PacketSource> source_;
  const std::vector<std::string> interface_names_;
  const Duration clock_offset_;
  DirectionFinder directions_;
  bool was_receiving_ = true;
  double ring_fill_ = 0;
  Timestamp check_start_time_ = 0;
  std::optional<Timestamp> start_time_;  // Of the first check, until the time before it is accounted for.
  Verification verification_;
  std::set<uint16_t> handler_types_ = ProtocolHandlers::list_common_types();
  // Only `check_thread_` uses these three while `check_` is valid.
  FileDescriptor netlink_;
  Status last_status_;
  std::map<std::string, ProtocolHandlers> handlers_;  // By interface.
  std::future<Verification> check_;
  ThreadPool check_thread_{"port-check", 1};  // It reads the other members, so it is destroyed first.
};

}  // namespace

StatusOr<std::unique_ptr<PacketSource>> open_mirror_port(std::unique_ptr<PacketSource> source,
                                                         const KernelSourceOptions& options) {
  ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(options.network_namespace));
  auto mirror_port = std::make_unique<MirrorPortSource>(std::move(source), options);
  RETURN_IF_ERROR(mirror_port->start_reception());
  return mirror_port;
}

}  // namespace callcap

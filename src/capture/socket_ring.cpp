#include "capture/socket_ring.h"

#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>

namespace callcap {
namespace {

constexpr uint32_t kBlockSize = 128 << 10;  // A larger frame is truncated.
constexpr uint32_t kBlockTimeoutMs = 20;

bool set_socket_option(const FileDescriptor& socket, int level, int name, const auto& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

const tpacket3_hdr* get_packet_at(const void* base, size_t offset) {
  return reinterpret_cast<const tpacket3_hdr*>(static_cast<const uint8_t*>(base) + offset);
}

}  // namespace

StatusOr<SocketRing> SocketRing::open_ring(size_t size, std::span<sock_filter> filter) {
  SocketRing ring;
  ring.socket_ = FileDescriptor(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  if (!ring.socket_.is_valid())
    return make_system_error(errno, "cannot open an AF_PACKET socket, which needs root or CAP_NET_RAW");
  const uint32_t block_count = std::max<size_t>(size / kBlockSize, 2);
  const tpacket_req3 request{kBlockSize, block_count, kBlockSize, block_count, kBlockTimeoutMs};
  if (!set_socket_option(ring.socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V3}) ||
      !set_socket_option(ring.socket_, SOL_PACKET, PACKET_RX_RING, request)) {
    return make_system_error(errno, "cannot create an AF_PACKET ring of " + std::to_string(size) + " bytes");
  }
  ring.block_count_ = block_count;
  ASSIGN_OR_RETURN(ring.memory_,
                   map_kernel_memory<uint8_t>(ring.socket_.get(), 0, ring.block_count_ * kBlockSize));
  RETURN_IF_ERROR(ring.replace_filter(filter));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL)};
  if (bind(ring.socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
    return make_system_error(errno, "cannot bind an AF_PACKET socket");
  return ring;
}

Status SocketRing::replace_filter(std::span<sock_filter> filter) const {
  const sock_fprog program{static_cast<uint16_t>(filter.size()), filter.data()};
  if (set_socket_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER, program)) return absl::OkStatus();
  return make_system_error(errno, "cannot attach the filter of an AF_PACKET socket");
}

uint32_t SocketRing::take_drop_count() const {
  tpacket_stats_v3 statistics{};
  socklen_t size = sizeof(statistics);
  CALLCAP_CHECK(getsockopt(socket_.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size) == 0);
  return statistics.tp_drops;
}

tpacket_block_desc& SocketRing::get_block(uint64_t number) const {
  return *reinterpret_cast<tpacket_block_desc*>(memory_.get() + number % block_count_ * kBlockSize);
}

std::optional<Timestamp> SocketRing::refresh_blocks() {
  std::optional<Timestamp> pending_since;
  for (; end_block_ < released_block_ + block_count_; ++end_block_) {
    tpacket_hdr_v1& header = get_block(end_block_).hdr.bh1;
    if (std::atomic_ref(header.block_status).load() & TP_STATUS_USER) continue;
    // The kernel sets ts_first_pkt when it opens the block.
    if (std::atomic_ref(header.num_pkts).load() != 0)
      pending_since = header.ts_first_pkt.ts_sec * kSecond + header.ts_first_pkt.ts_nsec / 1000;
    break;
  }
  if (!packet_) load_block();
  return pending_since;
}

void SocketRing::load_block() {
  for (packet_ = nullptr; read_block_ < end_block_; ++read_block_) {
    const tpacket_block_desc& block = get_block(read_block_);
    remaining_packet_count_ = block.hdr.bh1.num_pkts;
    if (remaining_packet_count_ == 0) continue;
    packet_ = get_packet_at(&block, block.hdr.bh1.offset_to_first_pkt);
    return;
  }
}

void SocketRing::skip_packet() {
  constexpr size_t kPrefetchDistance = 2048;
  if (--remaining_packet_count_ == 0) {
    ++read_block_;
    return load_block();
  }
  packet_ = get_packet_at(packet_, packet_->tp_next_offset);
  for (size_t line = 0; line < 5; ++line)
    __builtin_prefetch(get_packet_at(packet_, kPrefetchDistance + line * 64));
}

void SocketRing::release_blocks() {
  for (; released_block_ < read_block_; ++released_block_) {
    tpacket_hdr_v1& header = get_block(released_block_).hdr.bh1;
    header.num_pkts = 0;
    std::atomic_ref(header.block_status).store(TP_STATUS_KERNEL);
  }
}

}  // namespace callcap

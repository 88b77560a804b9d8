#include "runtime/socket.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

namespace callcap {
namespace {

// Closes a connection whose data stays unacknowledged, so that a new one replaces it when a partition heals,
// instead of waiting for TCP's retransmission backoff.
constexpr int kUnacknowledgedTimeoutMs = 6000;
// Keeps the neighbor and firewall state of a rarely used connection valid, so its next request is not
// delayed.
constexpr int kKeepaliveIdleSeconds = 25;
constexpr int kKeepaliveIntervalSeconds = 75;
constexpr int kFrequentKeepaliveSeconds = 1;
// TCP_RTO_MAX_MS, from Linux 6.15.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMaxRetransmissionTimeoutMs = 1000;
constexpr Duration kMinLongRoundTrip = 10 * kMillisecond;
constexpr Duration kAcceptRetryDelay = 100 * kMillisecond;

union SocketAddress {
  sockaddr generic;
  sockaddr_in ipv4;
  sockaddr_in6 ipv6;
};

SocketAddress make_socket_address(const Endpoint& endpoint) {
  SocketAddress address{.ipv6 = {}};
  const uint8_t* bytes = endpoint.address.bytes.data();
  if (endpoint.address.is_ipv4()) {
    address.ipv4 = {AF_INET, htons(endpoint.port), load_unaligned<in_addr>(bytes + 12)};
  } else {
    address.ipv6 = {AF_INET6, htons(endpoint.port), 0, load_unaligned<in6_addr>(bytes)};
  }
  return address;
}

FileDescriptor create_socket(const SocketAddress& address, int type = SOCK_STREAM) {
  return FileDescriptor(socket(address.generic.sa_family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  if (socket.is_valid()) setsockopt(socket.get(), level, name, &value, sizeof(value));
}

FileDescriptor configure_connection(FileDescriptor socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  set_frequent_keepalive(socket, false);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  return socket;
}

}  // namespace

StatusOr<FileDescriptor> open_listener(const Endpoint& endpoint) {
  const SocketAddress address = make_socket_address(endpoint);
  FileDescriptor socket = create_socket(address);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (!socket.is_valid() || bind(socket.get(), &address.generic, sizeof(address)) != 0 ||
      listen(socket.get(), SOMAXCONN) != 0) {
    return make_system_error(errno, "cannot listen on " + format_endpoint(endpoint));
  }
  return socket;
}

StatusOr<FileDescriptor> start_connection(const IpAddress& source, const Endpoint& destination) {
  const SocketAddress address = make_socket_address(destination);
  const SocketAddress local_address = make_socket_address({source, 0});
  FileDescriptor socket = configure_connection(create_socket(address));
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  if (!socket.is_valid() ||
      (source.is_ipv4() == destination.address.is_ipv4() &&
       bind(socket.get(), &local_address.generic, sizeof(local_address)) != 0) ||
      (connect(socket.get(), &address.generic, sizeof(address)) != 0 && errno != EINPROGRESS)) {
    return absl::UnavailableError(std::generic_category().message(errno));
  }
  return socket;
}

FileDescriptor accept_connection(int listener) {
  return configure_connection(
      FileDescriptor(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)));
}

FileDescriptor accept_connection(EpollLoop& loop, int listener) {
  FileDescriptor socket = accept_connection(listener);
  if (!socket.is_valid() && (errno == EMFILE || errno == ENFILE)) {
    loop.set_watched_events(listener, 0);
    loop.start_timer(kAcceptRetryDelay, [&loop, listener] { loop.set_watched_events(listener, EPOLLIN); });
  }
  return socket;
}

StatusOr<FileDescriptor> open_discarding_udp_socket(const Endpoint& endpoint) {
  const SocketAddress address = make_socket_address(endpoint);
  FileDescriptor socket = create_socket(address, SOCK_DGRAM);
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &drop_packet};
  if (!socket.is_valid() ||
      setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) != 0 ||
      bind(socket.get(), &address.generic, sizeof(address)) != 0) {
    return make_system_error(errno, "cannot bind a UDP socket to " + format_endpoint(endpoint));
  }
  return socket;
}

void set_receive_low_watermark(const FileDescriptor& socket, int size) {
  set_option(socket, SOL_SOCKET, SO_RCVLOWAT, size);
}

void set_frequent_keepalive(const FileDescriptor& socket, bool is_frequent) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL,
             is_frequent ? kFrequentKeepaliveSeconds : kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE,
             is_frequent ? kFrequentKeepaliveSeconds : kKeepaliveIdleSeconds);
}

void limit_retransmission_timeout(const FileDescriptor& socket) {
  set_option(socket, IPPROTO_TCP, kMaxRetransmissionTimeoutOption, kMaxRetransmissionTimeoutMs);
}

void adapt_congestion_control(const FileDescriptor& socket) {
  constexpr std::string_view kAlgorithm = "bbr";
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
      info.tcpi_rtt >= kMinLongRoundTrip)
    setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

IpAddress get_peer_address(int socket) {
  SocketAddress address{.ipv6 = {}};
  socklen_t size = sizeof(address);
  getpeername(socket, &address.generic, &size);
  return address.generic.sa_family == AF_INET
             ? IpAddress::from_ipv4(reinterpret_cast<const uint8_t*>(&address.ipv4.sin_addr))
             : IpAddress::from_ipv6(address.ipv6.sin6_addr.s6_addr);
}

uint16_t get_local_port(int socket) {
  SocketAddress address{.ipv6 = {}};
  socklen_t size = sizeof(address);
  getsockname(socket, &address.generic, &size);
  return ntohs(address.generic.sa_family == AF_INET ? address.ipv4.sin_port : address.ipv6.sin6_port);
}

}  // namespace callcap

#include "node/hep_listener.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "runtime/socket.h"

namespace callcap {
namespace {

constexpr size_t kMaxConnectionCount = 4096;
// The loop wakes only after this many bytes, which is well below the initial receive window.
constexpr int kWakeupSize = 16 << 10;
constexpr size_t kMaxDiscardSize = 1 << 20;

}  // namespace

StatusOr<std::unique_ptr<HepListener>> HepListener::open_sockets(EpollLoop& loop, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(FileDescriptor udp_socket, open_discarding_udp_socket(endpoint));
  ASSIGN_OR_RETURN(FileDescriptor tcp_listener, open_listener(endpoint));
  return std::make_unique<HepListener>(loop, std::move(udp_socket), std::move(tcp_listener));
}

HepListener::HepListener(EpollLoop& loop, FileDescriptor udp_socket, FileDescriptor tcp_listener)
    : loop_(loop), udp_socket_(std::move(udp_socket)), tcp_listener_(std::move(tcp_listener)) {
  loop_.watch_descriptor(tcp_listener_.get(), EPOLLIN, [this](uint32_t /*events*/) { accept_sender(); });
}

void HepListener::accept_sender() {
  FileDescriptor connection = accept_connection(loop_, tcp_listener_.get());
  if (!connection.is_valid() || connections_.size() >= kMaxConnectionCount) return;
  const int descriptor = connection.get();
  setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &kWakeupSize, sizeof(kWakeupSize));
  connections_[descriptor] = std::move(connection);
  loop_.watch_descriptor(descriptor, EPOLLIN,
                         [this, descriptor](uint32_t /*events*/) { discard_input(descriptor); });
}

void HepListener::discard_input(int connection) {
  const ssize_t size = recv(connection, nullptr, kMaxDiscardSize, MSG_TRUNC);
  if (size > 0 || (size < 0 && errno == EAGAIN)) return;
  loop_.unwatch_descriptor(connection);
  connections_.erase(connection);
}

}  // namespace callcap

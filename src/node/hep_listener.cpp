#include "node/hep_listener.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "runtime/socket.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr size_t kMaxConnectionCount = 4096;
// The loop wakes only after this many bytes, which is well below the initial receive window.
constexpr int kWakeupSize = 16 << 10;
constexpr size_t kMaxDiscardSize = 1 << 20;
// The file is empty until a TCP sender has connected. Changing its size needs no disk space.
constexpr char kTcpSenderPath[] = "hep-tcp-sender";

Status extend_sender_file(Disk& disk) {
  ASSIGN_OR_RETURN(const auto file, disk.open_file(kTcpSenderPath, Disk::OpenMode::kCreateIfMissing));
  RETURN_IF_ERROR(file->truncate_to(1));
  return file->sync_data();
}

}  // namespace

StatusOr<std::unique_ptr<HepListener>> HepListener::open_sockets(EpollLoop& loop, Disk& disk,
                                                                 const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(FileDescriptor udp_socket, open_discarding_udp_socket(endpoint));
  ASSIGN_OR_RETURN(FileDescriptor tcp_listener, open_listener(endpoint));
  disk.open_file(kTcpSenderPath, Disk::OpenMode::kCreateIfMissing).IgnoreError();
  return std::make_unique<HepListener>(loop, disk, std::move(udp_socket), std::move(tcp_listener));
}

bool HepListener::may_have_tcp_sender(Disk& disk) {
  const StatusOr<SharedBytes> content = read_file(disk, kTcpSenderPath);
  return !content.ok() || !content->empty();
}

Task<> HepListener::record_tcp_sender() {
  while (
      !(co_await run_in_worker(loop_, WorkerPool::kDisk, [this] { return extend_sender_file(disk_); })).ok())
    co_await sleep_for(loop_, kSecond);
}

HepListener::HepListener(EpollLoop& loop, Disk& disk, FileDescriptor udp_socket, FileDescriptor tcp_listener)
    : loop_(loop), disk_(disk), udp_socket_(std::move(udp_socket)), tcp_listener_(std::move(tcp_listener)) {
  loop_.watch_descriptor(tcp_listener_.get(), EPOLLIN, [this](uint32_t /*events*/) { accept_sender(); });
}

void HepListener::accept_sender() {
  FileDescriptor connection = accept_connection(loop_, tcp_listener_.get());
  if (!connection.is_valid() || connections_.size() >= kMaxConnectionCount) return;
  if (!std::exchange(has_tcp_sender_, true)) loop_.spawn_task(record_tcp_sender());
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

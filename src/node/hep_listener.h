#pragma once

#include <map>
#include <memory>

#include "base/address.h"
#include "base/status.h"
#include "runtime/epoll_loop.h"

namespace callcap {

// Gives HEP senders a UDP and TCP destination. It discards its input, because the kernel hook has already
// copied the packets. Open it before the loop runs, and destroy it after the loop has stopped.
class HepListener {
 public:
  static StatusOr<std::unique_ptr<HepListener>> open_sockets(EpollLoop& loop, const Endpoint& endpoint);

  HepListener(EpollLoop& loop, FileDescriptor udp_socket, FileDescriptor tcp_listener);
  HepListener(const HepListener&) = delete;

 private:
  void accept_sender();
  void discard_input(int connection);

  EpollLoop& loop_;
  FileDescriptor udp_socket_;
  FileDescriptor tcp_listener_;
  std::map<int, FileDescriptor> connections_;
};

}  // namespace callcap

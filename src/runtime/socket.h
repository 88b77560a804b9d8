#pragma once

#include "base/address.h"
#include "base/file_descriptor.h"
#include "base/status.h"
#include "runtime/epoll_loop.h"

// Non-blocking sockets.
namespace callcap {

StatusOr<FileDescriptor> open_listener(const Endpoint& endpoint);
// Returns before the connection is established. `source` is ignored if it has another address family.
StatusOr<FileDescriptor> start_connection(const IpAddress& source, const Endpoint& destination);
// Returns an invalid descriptor and sets errno on failure.
FileDescriptor accept_connection(int listener);
// As above. If the process has no descriptor left, `loop` stops watching `listener` for a short time.
FileDescriptor accept_connection(EpollLoop& loop, int listener);
// The kernel drops the datagrams that the socket receives, and sends no ICMP error for them.
StatusOr<FileDescriptor> open_discarding_udp_socket(const Endpoint& endpoint);
// The socket becomes readable only when it has `size` bytes, its receive buffer is full, or it is closed.
void set_receive_low_watermark(const FileDescriptor& socket, int size);
// While `is_frequent`, the kernel sends a probe after each second without input. A peer that has dropped the
// connection without notice, as it does after a partition, answers with an RST.
void set_frequent_keepalive(const FileDescriptor& socket, bool is_frequent);
// Makes a connection resume within 1 s after a partition, if the kernel permits it.
void limit_retransmission_timeout(const FileDescriptor& socket);
uint16_t get_local_port(int socket);
// Selects BBR for an established connection with a long round trip, if the kernel permits it. CUBIC shrinks
// its window after each idle period and each lost packet. See journal/sites.md.
void adapt_congestion_control(const FileDescriptor& socket);

IpAddress get_peer_address(int socket);

}  // namespace callcap

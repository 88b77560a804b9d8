#pragma once

#include <filesystem>

#include "runtime/epoll_loop.h"
#include "runtime/network.h"

namespace callcap {

struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

// Counts of the traffic with other nodes, since the start.
struct NetworkStatistics {
  uint64_t request_count = 0;
  uint64_t control_byte_count = 0;  // Sent in requests and responses, without attachments.
  uint64_t attachment_byte_count = 0;
  uint64_t handshake_count = 0;
  uint64_t open_connection_count = 0;
};

struct ListeningNetwork {
  std::unique_ptr<NetworkStatistics> statistics;  // Read on the event loop only.
  std::unique_ptr<Network> network;
  Endpoint endpoint;  // With the port that the kernel chose, if the requested port was 0.
};

// Listens on `endpoint`, and exchanges requests only with peers whose certificate the CA has signed. Call it
// on the loop's thread, and destroy the network after the loop has stopped. `local_name` is the name in
// requests to the node itself, by default that of its certificate.
StatusOr<ListeningNetwork> open_tls_network(EpollLoop& loop, const Endpoint& endpoint, const TlsFiles& files,
                                            std::string local_name = "");

}  // namespace callcap

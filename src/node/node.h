#pragma once

#include <set>

#include "node/node_options.h"

namespace callcap {

// Replaces a sniffer's kernel hooks and the addresses of its interfaces.
struct InjectedCapture {
  std::shared_ptr<PacketSource> source;
  std::set<IpAddress> addresses;
};

// Runs a node until SIGINT or SIGTERM. Call it before the process has other threads.
Status run_node(const NodeOptions& options, const InjectedCapture& capture = {});

}  // namespace callcap

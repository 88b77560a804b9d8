#pragma once

#include "cluster/node_context.h"

namespace callcap {

// Opens this node's connections before they are needed, one at a time, and keeps them from going idle. A
// first request then waits for no handshake. An index node connects to every node for immediate requests, and
// one node of each pair connects for deferred requests. Never returns.
Task<> keep_peers_connected(NodeContext& context);

}  // namespace callcap

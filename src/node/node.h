#pragma once

#include "node/node_options.h"

namespace callcap {

// Runs a node until SIGINT or SIGTERM. Call it before the process has other threads.
Status run_node(const NodeOptions& options);

}  // namespace callcap

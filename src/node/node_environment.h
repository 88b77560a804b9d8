#pragma once

#include "node/node_options.h"

namespace callcap {

// Checks `options` against this machine's interfaces and files. Needs no privilege and changes nothing, so it
// also works while the node runs.
Status check_node_environment(const NodeOptions& options);

}  // namespace callcap

#pragma once

#include "node/node_options.h"

namespace callcap {

// Tries the requests that the node would send to its --object-store, if it has one. A node starts without
// this check, so that it also starts while the service is down.
Status check_object_store(const NodeOptions& options);

}  // namespace callcap

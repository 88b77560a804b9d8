#pragma once

#include "cluster/catalog.h"
#include "cluster/node_context.h"

namespace callcap {

// Answers the methods of directory/rpc_methods.h on an index node, which has no further state for them. The
// arguments must be valid while the loop runs.
void serve_directory(NodeContext& context, Catalog& catalog);

}  // namespace callcap

#pragma once

#include <memory>

#include "cluster/catalog.h"
#include "cluster/node_context.h"

namespace callcap {

// Moves this node's share of the closed segments to context.object_store, and expires their objects. It
// copies a segment, verifies the object and then changes the catalog entry, after which the holders remove
// the chunks. Each step may be repeated, also by another node.
std::unique_ptr<Role> make_segment_migrator(NodeContext& context, Catalog& catalog);

}  // namespace callcap

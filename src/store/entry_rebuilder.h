#pragma once

#include "cluster/catalog.h"
#include "cluster/node_context.h"
#include "store/segment.h"

namespace callcap {

// Stores a catalog entry for the segment of `name`, which has none, if the chunks on the store nodes prove
// its layout. Any other version of the entry takes precedence. Sleeps in proportion to its requests.
Task<> rebuild_catalog_entry(NodeContext& context, Catalog& catalog, ChunkName name);

}  // namespace callcap

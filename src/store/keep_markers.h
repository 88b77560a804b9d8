#pragma once

#include "cluster/catalog.h"
#include "store/chunk_store.h"

namespace callcap {

// While this node holds a permanent chunk, saves the catalog's keep markers on its disk, and writes back
// those that the index has lost. Never returns.
Task<> preserve_keep_markers(NodeContext& context, Catalog& catalog, const ChunkStore& chunks);

}  // namespace callcap

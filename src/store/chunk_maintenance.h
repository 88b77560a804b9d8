#pragma once

#include "cluster/catalog.h"
#include "store/chunk_store.h"

namespace callcap {

// Spawns the tasks that scrub this node's chunks, remove the expired and orphaned ones, and preserve the keep
// markers. They run until the event loop stops.
void start_chunk_maintenance(NodeContext& context, Catalog& catalog, ChunkStore& chunks);

}  // namespace callcap

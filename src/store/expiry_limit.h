#pragma once

#include "cluster/catalog.h"
#include "store/chunk_store.h"

// The evidence from other nodes that a holder needs before it removes the chunks that are past its retention.
namespace callcap {

// Returns the latest retention start of the chunks that may be removed. `newest_start` is that of the newest
// chunk that is past this node's retention.
Task<Timestamp> find_expiry_limit(NodeContext& context, Catalog& catalog, const ChunkStore& chunks,
                                  Timestamp newest_start);

// Returns an error if `chunks` has overdue ones that a node of release 0.3.0 may still retain.
Status check_unconfirmed_expiry(const NodeContext& context, const ChunkStore& chunks);

}  // namespace callcap

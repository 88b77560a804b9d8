#pragma once

#include "index/index_client.h"
#include "store/store_client.h"

// Keeps and deletes calls, such that a keep and a plain deletion of one call never both succeed. Each writes
// its own record to a quorum before it reads that of the other, so at least one of them sees the other.
namespace callcap {

// Copies the blocks of a sealed call to segments that never expire, and exempts its records from retention.
// Returns NotFound if the call was deleted meanwhile, and Unavailable for any other failure.
Task<Status> copy_and_keep_call(NodeContext& context, IndexClient& index, StoreClient& store,
                                pb::Manifest manifest);

// Returns FailedPrecondition, and erases nothing, if the call is kept. Any other failure gives Unavailable.
Task<Status> delete_unkept_call(NodeContext& context, IndexClient& index, pb::Manifest manifest);

}  // namespace callcap

#pragma once

#include "index/call_queries.h"
#include "index/quorum_client.h"

namespace callcap {

// Reads each shard from the replica of a quorum that has the most calls. Fails unless all shards have a
// quorum.
Task<StatusOr<Statistics>> read_call_statistics(NodeContext& context, QuorumClient& quorum,
                                                StatisticsQuery query);

}  // namespace callcap

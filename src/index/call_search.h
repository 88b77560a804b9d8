#pragma once

#include "index/index_client.h"
#include "index/manifest_reader.h"

namespace callcap {

// Asks the replicas for matches, and checks each against its call's manifest. A page can be short, with a
// next page token, if few calls match. It lacks the calls with a leg in a shard that has no quorum, and says
// so.
Task<StatusOr<SearchPage>> find_search_page(NodeContext& context, const QuorumClient& quorum,
                                            SearchQuery query);

}  // namespace callcap

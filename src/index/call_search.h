#pragma once

#include "index/index_client.h"
#include "index/manifest_reader.h"

namespace callcap {

// Asks the replicas for matches, and checks each against its call's manifest. A page can be short, with a
// next page token, if few calls match.
Task<StatusOr<SearchPage>> find_search_page(EventLoop& loop, QuorumClient& quorum, ManifestReader& reader,
                                            SearchQuery query);

}  // namespace callcap

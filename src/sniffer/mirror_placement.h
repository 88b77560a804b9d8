#pragma once

#include "cluster/cluster_view.h"

namespace callcap {

// Returns the nodes of `owner`'s store pool in other failure domains, in its order of preference for a
// mirror, and then those of its fallback pools. The first choices of a site's sniffers are spread evenly over
// its store nodes.
std::vector<std::string> rank_mirror_candidates(const ClusterView& view, std::string_view owner,
                                                std::string_view owner_failure_domain);

}  // namespace callcap

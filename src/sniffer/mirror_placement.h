#pragma once

#include "cluster/cluster_view.h"

namespace callcap {

// Returns the store nodes in other failure domains than `owner`, in its order of preference for a mirror.
// The first choices of all sniffers are spread evenly over the store nodes.
std::vector<std::string> rank_mirror_candidates(const ClusterView& view, std::string_view owner,
                                                std::string_view owner_failure_domain);

}  // namespace callcap

#pragma once

#include "cluster/node_context.h"

// Keeps a small site storing while the other site of its pool is unreachable.
namespace callcap {

// Returns the first of the site's pool and its fallback pools that has unsuspected nodes in
// kMinSiteDomainCount failure domains, or else the site's pool. The result points into `view`.
const StorePool& select_reachable_pool(const NodeContext& context, const ClusterView& view,
                                       std::string_view site);

// In a site with a fallback pool, makes all nodes of a failed site suspected within seconds, and not one per
// failed write. Never returns.
Task<> monitor_remote_pool(NodeContext& context);

}  // namespace callcap

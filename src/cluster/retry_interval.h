#pragma once

#include "cluster/cluster_view.h"

namespace callcap {

// Between two attempts to reach a node that is down, if nothing urgent awaits it. A fixed share of a fleet is
// down, so the interval grows with its size.
inline Duration get_idle_retry_interval(const ClusterView& view) {
  constexpr int kNodesPerSecond = 100;
  return view.get_nodes().size() / kNodesPerSecond * kSecond;
}

}  // namespace callcap

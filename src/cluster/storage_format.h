#pragma once

#include <algorithm>

#include "cluster/cluster_view.h"

namespace callcap {

// The latest version of blocks and segments that this release reads.
inline constexpr uint32_t kStorageFormatVersion = 3;

inline bool reads_stored_data(const pb::NodeInfo& node) {
  return !node.is_decommissioned() && (node.is_store() || !node.lacks_api());
}

// Returns the latest version that every store and API node reads, including those that are down.
inline uint32_t get_writable_format_version(const ClusterView& view) {
  uint32_t version = kStorageFormatVersion;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (reads_stored_data(node)) version = std::min(version, node.storage_format_version());
  }
  return std::max(version, 1u);
}

}  // namespace callcap

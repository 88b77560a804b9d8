#include "sniffer/mirror_placement.h"

#include <algorithm>

#include "base/hash.h"

namespace callcap {

std::vector<std::string> rank_mirror_candidates(const ClusterView& view, std::string_view owner,
                                                std::string_view owner_failure_domain) {
  // The ring is in hash order, because nodes with consecutive names often share a failure domain.
  std::vector<const pb::NodeInfo*> ring;
  size_t sniffer_rank = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (node.is_decommissioned()) continue;
    if (node.is_store()) {
      ring.push_back(&node);
    } else if (node.is_sniffer() && node.name() < owner) {
      ++sniffer_rank;
    }
  }
  if (ring.empty()) return {};
  std::ranges::sort(ring, {}, [](const pb::NodeInfo* node) { return hash_text(node->name()); });

  // A store node starts at its successor. The other sniffers start at consecutive ring positions.
  const auto own_entry = std::ranges::find(ring, owner, &pb::NodeInfo::name);
  std::ranges::rotate(ring, own_entry != ring.end() ? own_entry : ring.begin() + sniffer_rank % ring.size());

  std::vector<std::string> candidates;
  for (const pb::NodeInfo* node : ring) {
    if (node->failure_domain() != owner_failure_domain) candidates.push_back(node->name());
  }
  return candidates;
}

}  // namespace callcap

#include "sniffer/mirror_placement.h"

#include <algorithm>

#include "base/hash.h"
#include "correlate/log_version.h"

namespace callcap {
namespace {

std::vector<std::string> rank_pool_nodes(const ClusterView& view, const StorePool& pool,
                                         std::string_view owner, std::string_view owner_failure_domain) {
  // The ring is in hash order, because nodes with consecutive names often share a failure domain.
  std::vector<const pb::NodeInfo*> ring = pool.get_nodes();
  const std::string_view site = view.get_site(owner);
  size_t sniffer_rank = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    sniffer_rank += node.is_sniffer() && !node.is_store() && !node.is_decommissioned() &&
                    node.site() == site && node.name() < owner;
  }
  if (ring.empty()) return {};
  std::ranges::sort(ring, {}, [](const pb::NodeInfo* node) { return hash_text(node->name()); });

  // A store node starts at its successor. The other sniffers start at consecutive ring positions.
  const auto own_entry = std::ranges::find(ring, owner, &pb::NodeInfo::name);
  std::ranges::rotate(ring, own_entry != ring.end() ? own_entry : ring.begin() + sniffer_rank % ring.size());
  std::ranges::stable_partition(ring, [&](const pb::NodeInfo* node) { return node->site() == site; });
  // A node of another log version can return its copy to the owner, but cannot publish it.
  std::ranges::stable_partition(
      ring, [](const pb::NodeInfo* node) { return node->capture_log_version() == kCaptureLogVersion; });

  std::vector<std::string> candidates;
  for (const pb::NodeInfo* node : ring) {
    if (node->failure_domain() != owner_failure_domain) candidates.push_back(node->name());
  }
  return candidates;
}

}  // namespace

std::vector<std::string> rank_mirror_candidates(const ClusterView& view, std::string_view owner,
                                                std::string_view owner_failure_domain) {
  std::vector<std::string> candidates =
      rank_pool_nodes(view, view.get_store_pool(owner), owner, owner_failure_domain);
  for (const StorePool& pool : view.get_store_pools().get_fallback_pools(view.get_site(owner))) {
    for (std::string& node : rank_pool_nodes(view, pool, owner, owner_failure_domain)) {
      if (std::ranges::count(candidates, node) == 0) candidates.push_back(std::move(node));
    }
  }
  return candidates;
}

}  // namespace callcap

#include "store/pool_fallback.h"

#include <set>

#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr Duration kProbeInterval = 2 * kSecond;

bool is_reachable(const NodeContext& context, const StorePool& pool) {
  std::set<std::string_view> domains;
  for (const pb::NodeInfo* node : pool.get_nodes()) {
    if (!context.peers.is_suspected(node->name())) domains.insert(node->failure_domain());
    if (domains.size() == kMinSiteDomainCount) return true;
  }
  return false;
}

}  // namespace

const StorePool& select_reachable_pool(const NodeContext& context, const ClusterView& view,
                                       std::string_view site) {
  const StorePool& pool = view.get_store_pools().get_site_pool(site);
  const std::span<const StorePool> fallbacks = view.get_store_pools().get_fallback_pools(site);
  if (fallbacks.empty() || is_reachable(context, pool)) return pool;
  const auto fallback = std::ranges::find_if(fallbacks, std::bind_front(is_reachable, std::cref(context)));
  return fallback == fallbacks.end() ? pool : *fallback;
}

Task<> monitor_remote_pool(NodeContext& context) {
  for (size_t turn = 0;; ++turn) {
    co_await sleep_for(context.loop, kProbeInterval);
    const std::shared_ptr<const ClusterView> view = context.membership.get_view();
    const std::string_view site = view->get_site(context.name);
    if (view->get_store_pools().get_fallback_pools(site).empty()) continue;
    std::vector<const pb::NodeInfo*> nodes = select_reachable_pool(context, *view, site).get_nodes();
    std::erase_if(nodes, [&](const pb::NodeInfo* node) {
      return node->site() == site || context.peers.is_suspected(node->name());
    });
    if (nodes.empty() || (co_await context.peers.send_probe(nodes[turn % nodes.size()]->name())).ok())
      continue;
    std::vector<Task<Status>> probes;
    for (const pb::NodeInfo* node : nodes) probes.push_back(context.peers.send_probe(node->name()));
    co_await wait_for_all(context.loop, std::move(probes));
  }
}

}  // namespace callcap

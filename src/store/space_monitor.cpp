#include "store/space_monitor.h"

#include "runtime/synchronization.h"
#include "store/placement.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

constexpr Duration kMinPollInterval = 5 * kSecond;
constexpr Duration kPollIntervalPerNode = 100 * kMillisecond;
// A node that only restarts answers sooner, and the reserve of the nearly full disks outlasts this time.
constexpr Duration kUnreachableTimeout = 20 * kSecond;

}  // namespace

bool SpaceMonitor::is_full() {
  if (!std::exchange(is_started_, true)) context_.loop.spawn_task(poll_nodes());
  if (auto view = context_.membership.get_view(); view != evaluated_view_) {
    std::set<std::string> unreachable_nodes;
    for (const auto& [node, failures] : failure_times_by_node_) {
      if (failures.end - failures.start >= kUnreachableTimeout) unreachable_nodes.insert(node);
    }
    const StorePool& pool = view->get_store_pool(context_.name);
    // An outage may be short, so it can use half the reserve of the nearly full disks.
    is_full_ = is_pool_full(pool, is_nearly_full_by_node_, {}) ||
               (!unreachable_nodes.empty() && is_pool_full(pool, is_disk_full_by_node_, unreachable_nodes));
    evaluated_view_ = std::move(view);
  }
  return is_full_;
}

Task<> SpaceMonitor::poll_nodes() {
  while (true) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    const std::vector<const pb::NodeInfo*> nodes = view->get_store_pool(context_.name).get_nodes();
    const bool has_full_node =
        std::ranges::any_of(nodes, [](const pb::NodeInfo* node) { return is_nearly_full(*node); });
    co_await sleep_for(context_.loop,
                       std::max<Duration>(kMinPollInterval, nodes.size() * kPollIntervalPerNode));
    const bool is_view_current = context_.membership.is_view_current();
    if (is_view_current && !std::exchange(is_nearly_full_by_node_, {}).empty()) evaluated_view_.reset();
    if (is_view_current && !has_full_node) {
      if (!std::exchange(failure_times_by_node_, {}).empty()) evaluated_view_.reset();
      continue;
    }
    const Timestamp poll_time = context_.loop.get_monotonic_time();
    std::vector<Task<StatusOr<pb::DiskSpaceResponse>>> requests;
    requests.reserve(nodes.size());
    for (const pb::NodeInfo* node : nodes)
      requests.push_back(context_.peers.call_rpc(node->name(), kGetDiskSpace, {}, kMinPollInterval));
    const auto responses = co_await wait_for_all(context_.loop, std::move(requests));
    for (size_t index = 0; index < nodes.size(); ++index) {
      const std::string& node = nodes[index]->name();
      if (!responses[index].ok()) {
        failure_times_by_node_.try_emplace(node, TimeRange{poll_time, 0}).first->second.end = poll_time;
        continue;
      }
      failure_times_by_node_.erase(node);
      is_disk_full_by_node_[node] = responses[index]->is_disk_full();
      if (!is_view_current) is_nearly_full_by_node_[node] = responses[index]->is_nearly_full();
    }
    evaluated_view_.reset();
  }
}

}  // namespace callcap

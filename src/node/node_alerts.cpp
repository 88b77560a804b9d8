#include "node/node_alerts.h"

#include <fmt/format.h>

#include <set>

#include "api/maintenance_planner.h"
#include "cluster/shared_settings.h"

namespace callcap {
namespace {

constexpr Duration kMaxNormalExpiryDelay = kHour;
constexpr uint32_t kAlmostFullSixteenths = 2;

void check_expiry_delay(const NodeContext& context, pb::NodeStatus& status) {
  const Duration delay = context.clock.get_time() - context.retention - context.get_retention_horizon();
  if (delay <= kMaxNormalExpiryDelay || !context.clock.is_confirmed()) return;
  raise_alert(status, "expiry_delayed",
              fmt::format("older calls expire {:.1f} days late, because the time stepped or no node ran",
                          static_cast<double>(delay) / kDay));
}

void check_addresses(const pb::NodeInfo& local_node, const ClusterView& view, pb::NodeStatus& status) {
  // Several nodes may advertise the address of one NAT.
  const auto is_on_interface = [](const pb::OwnedAddress& owned) {
    return owned.range().end() == 0 && owned.local_address().empty();
  };
  std::set<std::string_view> addresses;
  for (const pb::OwnedAddress& owned : local_node.addresses()) {
    if (is_on_interface(owned)) addresses.insert(owned.address());
  }
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (&node == &local_node || node.site() != local_node.site()) continue;
    for (const pb::OwnedAddress& owned : node.addresses()) {
      if (is_on_interface(owned) && addresses.erase(owned.address()) > 0)
        raise_alert(status, "duplicate_address",
                    fmt::format("{} is also registered by {}", owned.address(), node.name()));
    }
  }
}

}  // namespace

void raise_node_alerts(const NodeContext& context, pb::NodeStatus& status) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  const pb::NodeInfo& node = *view->find_node(context.name);
  add_metric(status, kMaintenanceEpochMetric, "Changes of the maintenance schedule that this node has seen.",
             static_cast<double>(view->get_state().maintenance().epoch()));
  check_expiry_delay(context, status);
  check_addresses(node, *view, status);
  check_retention(node, *view, status);
  if (node.free_disk_sixteenths() <= kAlmostFullSixteenths)
    raise_alert(status, "disk_almost_full", "under 1/8 of the node's disk space is free");
}

}  // namespace callcap

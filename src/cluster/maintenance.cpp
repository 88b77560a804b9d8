#include "cluster/maintenance.h"

namespace callcap {

const pb::MaintenanceWindow* find_maintenance_window(const ClusterView& view, std::string_view node,
                                                     Timestamp now) {
  for (const pb::MaintenanceSchedule::Entry& entry : view.get_state().maintenance().entries()) {
    if (entry.node() == node && now < entry.window().range().end()) return &entry.window();
  }
  return nullptr;
}

bool is_in_maintenance(const NodeContext& context, std::string_view node) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  return !view->get_state().maintenance().entries().empty() &&
         find_maintenance_window(*view, node, context.clock.get_time());
}

pb::MaintenanceSchedule replace_maintenance_window(const pb::MaintenanceSchedule& schedule,
                                                   const std::string& node,
                                                   const std::optional<pb::MaintenanceWindow>& window,
                                                   Timestamp now) {
  pb::MaintenanceSchedule next;
  next.set_epoch(schedule.epoch() + 1);
  for (const pb::MaintenanceSchedule::Entry& entry : schedule.entries()) {
    if (entry.node() != node && now < entry.window().range().end()) *next.add_entries() = entry;
  }
  if (window) {
    pb::MaintenanceSchedule::Entry& entry = *next.add_entries();
    entry.set_node(node);
    *entry.mutable_window() = *window;
  }
  return next;
}

}  // namespace callcap

#pragma once

#include "cluster/node_context.h"

// A node in maintenance may stop at any time. It gets no new data, and its absence raises no alert and starts
// no repair. Its window expires by itself.
namespace callcap {

// Returns null unless `node` is in maintenance at `now`. The result points into `view`.
const pb::MaintenanceWindow* find_maintenance_window(const ClusterView& view, std::string_view node,
                                                     Timestamp now);
bool is_in_maintenance(const NodeContext& context, std::string_view node);

// Returns the successor of `schedule` in which `node` has `window`, or none. Omits what has expired at `now`.
pb::MaintenanceSchedule replace_maintenance_window(const pb::MaintenanceSchedule& schedule,
                                                   const std::string& node,
                                                   const std::optional<pb::MaintenanceWindow>& window,
                                                   Timestamp now);

}  // namespace callcap

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "api/cluster_report.h"

namespace callcap {

// Returns the body of /v1/status. With `is_brief`, each node has only the metrics and outages that a table of
// nodes shows. Thread-safe.
nlohmann::ordered_json make_status_json(const NodeContext& context, const ClusterReport& report,
                                        bool is_brief);

// Returns null for a null `window`.
nlohmann::ordered_json make_maintenance_json(const pb::MaintenanceWindow* window);

}  // namespace callcap

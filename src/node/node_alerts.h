#pragma once

#include "cluster/node_context.h"

namespace callcap {

// Raises the alerts that belong to no role.
void raise_node_alerts(const NodeContext& context, pb::NodeStatus& status);

}  // namespace callcap

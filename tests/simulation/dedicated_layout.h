#pragma once

#include "simulation/plan.h"

namespace callcap {

// Moves the store role of all nodes to store nodes in the same failure domains and sites. A fault of a whole
// domain or site then includes its store nodes, and some faults of one node move to a store node.
void separate_roles(Plan& plan);

}  // namespace callcap

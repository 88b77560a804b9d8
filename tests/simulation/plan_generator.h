#pragma once

#include "simulation/plan.h"

namespace callcap {

// Draws a cluster, its limits, a schedule of faults that may overlap, and calls around the faults.
Plan draw_plan(uint64_t seed);
// Gives sniffers budgets of as little as a tenth of the concurrent calls of the plan's scenario.
void draw_overload_limits(Plan& plan);

}  // namespace callcap

#pragma once

#include "simulation/plan.h"

namespace callcap {

// Short faults on one machine each, which start after the cluster has recovered from the previous one.
struct SequentialFaults {
  int count = 0;
  bool targets_sniffers = false;
};

// Returns the result that docs/development/simulation.md describes. Call it once per process.
nlohmann::ordered_json run_simulation(const Plan& plan, const SequentialFaults& sequential_faults);

}  // namespace callcap

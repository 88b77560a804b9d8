#pragma once

#include "rules/rule_set.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {

// Gives the filter of `rules` to every node of a Fabric with the default nodes.
void set_rules(Fabric& fabric, const RuleSet& rules);
// Returns the fragments of `address` that `rules` pass to the store nodes, in their order.
std::vector<EmittedFragment> list_stored_fragments(Fabric& fabric, std::string_view address,
                                                   const RuleSet& rules,
                                                   Duration default_retention = 30 * kDay);

// The times, in the seconds of get_time, of the RTP packets in the fragments of one node.
struct PayloadTimes {
  std::vector<double> stored;  // Some fragment has the payload.
  std::vector<double> erased;  // No fragment has it.
};
PayloadTimes list_payload_times(Fabric& fabric, std::string_view address, const RuleSet& rules);

}  // namespace callcap::testing

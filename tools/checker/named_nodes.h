#pragma once

#include <set>

#include "checker/pcapng_reader.h"
#include "traffic/topology.h"

namespace callcap::traffic {

// Returns the indexes of the nodes that captured one of `packets`, or whose address is in one, in binary form
// or as text.
std::set<int> find_named_nodes(const Topology& topology, const std::vector<DumpedPacket>& packets);

}  // namespace callcap::traffic

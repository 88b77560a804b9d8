#pragma once

#include <map>

#include "split/input_layout.h"

namespace callcap {

// By the indexes of the sending and the receiving node: receive time minus send time, each on its node's
// clock.
using TransitTimes = std::map<std::pair<size_t, size_t>, std::vector<Duration>>;

// Matches packets that one node sent and another received. Reads the files from their start until all nodes
// are connected by matches in both directions.
TransitTimes measure_transit_times(const std::vector<InputNode>& nodes);

// Returns each node's clock minus the median clock of the nodes that it is connected to. Two clocks count as
// equal unless a packet seems to arrive before it was sent.
std::vector<Duration> estimate_clock_offsets(const TransitTimes& transit_times, size_t node_count);

}  // namespace callcap

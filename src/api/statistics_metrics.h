#pragma once

#include "cluster/node_context.h"
#include "index/call_figures.h"

namespace callcap {

// The peers or nodes with fewer calls are summed under the name "other".
inline constexpr size_t kMaxPeerLabelCount = 100;
inline constexpr size_t kMaxNodeLabelCount = 500;

// Returns gauges in the Prometheus text format. `label` is "peer" or "node".
std::string format_statistics_metrics(const std::string& label, const Rollups& rollups,
                                      size_t max_name_count);

// Returns those of the calls that ended in the last 5 minutes, or no text if the index does not answer in
// time.
Task<std::string> collect_statistics_metrics(NodeContext& context);

}  // namespace callcap

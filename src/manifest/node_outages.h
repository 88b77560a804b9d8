#pragma once

#include "base/range_algebra.h"
#include "manifest/coverage.h"

namespace callcap {

// The times at which one sniffer did not capture all packets.
struct NodeOutages {
  std::string node;
  CallCoverage coverage;
  RangeSet ranges;

  RangeSet get_signaling_outages() const { return ranges - coverage.get_signaling_ranges(); }
};

// Returns the nodes of `table` with an outage in `window`, for a call in `shards`. The publication lag before
// `now` is no outage. The result points into `table`.
std::vector<NodeOutages> list_node_outages(const CoverageTable& table, TimeRange window, ShardMask shards,
                                           Timestamp now);

}  // namespace callcap

#pragma once

#include "manifest/missing_packets.h"

// Finds the nodes that may have carried a call's addresses without knowing the call. See
// docs/design/addresses.md.
namespace callcap {

// Returns the times at which a node that no record names can have had an address of the call: an owner was
// not capturing or had released an address, or the call lacks packets.
RangeSet find_possible_move_times(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns the times at which a node of the call lacks packets that another captured on their way from or to
// its address. Empty until all its nodes have published the whole call.
RangesByNode find_bypassed_nodes(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns the times at which each node reported unattributed media that can be the call's.
RangesByNode find_reported_takeovers(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns find_reported_takeovers, and what an owner's outage leaves unchecked: the times around it at which
// a node of the call has no coverage, or any node reported unattributed media on an address of the call's
// nodes.
RangesByNode find_possible_takeovers(const Call& call, const CallEnd& end, const CoverageTable& coverage);

}  // namespace callcap

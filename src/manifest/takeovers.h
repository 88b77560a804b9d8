#pragma once

#include "manifest/call_end.h"

// Finds the nodes that may have carried a call's addresses without knowing the call. See docs/addresses.md.
namespace callcap {

using RangesByNode = std::map<std::string, RangeSet>;

// Returns the times at which a node of the call was not capturing, and so may have lost an address unnoticed,
// or had lost one to an unknown node. Unless they are empty, the call's gaps depend on the coverage of all
// sniffers.
RangeSet find_owner_outages(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns the times at which one node of the call lacks packets that another exchanged with its address.
// Unless they are empty, the call's gaps depend on the coverage of all sniffers.
RangeSet find_bypass_times(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns the times at which an outage of a node of the call, at any time, can hide that it lacks packets.
RangeSet find_unverified_times(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns the times at which each node reported unattributed media that can be the call's.
RangesByNode find_reported_takeovers(const Call& call, const CallEnd& end, const CoverageTable& coverage);

// Returns find_reported_takeovers, and the times around find_owner_outages at which a node has no coverage or
// reported any unattributed media on an address of the call's nodes. Also returns the find_bypass_times at
// which a node has no coverage, and its outages during the media that an owner's outage leaves unchecked.
RangesByNode find_possible_takeovers(const Call& call, const CallEnd& end, const CoverageTable& coverage);

}  // namespace callcap

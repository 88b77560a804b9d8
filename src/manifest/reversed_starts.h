#pragma once

#include <map>
#include <span>

#include "base/leg_id.h"
#include "proto/records.pb.h"

namespace callcap {

using ReversedStarts = std::multimap<LegId, const pb::Record*>;

// A node that missed the start of a leg may know it by the tag of its callee. Returns the latest LegRecord of
// each such start, by the LegId with the tag of the other party.
ReversedStarts find_reversed_starts(std::span<const pb::Record* const> records);

}  // namespace callcap

#pragma once

#include <map>
#include <span>

#include "base/leg_id.h"
#include "base/time.h"
#include "proto/records.pb.h"

namespace callcap {

using ChildSpans = std::multimap<LegId, TimeRange>;

// Returns, by the LegId of each parent, the range from the link of a child to the last message of an instance
// that began with that link. `records` are in order of leg.
ChildSpans find_child_spans(std::span<const pb::Record* const> records);

}  // namespace callcap

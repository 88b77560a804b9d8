#pragma once

#include "base/leg_id.h"
#include "base/time.h"
#include "proto/records.pb.h"

namespace callcap {

pb::LegId to_proto(const LegId& leg);
pb::TimeRange to_proto(const TimeRange& range);
inline LegId from_proto(const pb::LegId& leg) { return {leg.call_id_hash(), leg.tag_hash()}; }
inline TimeRange from_proto(const pb::TimeRange& range) { return {range.start(), range.end()}; }

// Returns a record whose fact the caller sets.
pb::Record make_record(const LegId& leg, std::string_view node, Timestamp time);

}  // namespace callcap

#pragma once

#include "index/call_table_keys.h"

namespace callcap {

// A query for more rows than this is refused.
inline constexpr size_t kMaxRollupCount = 200'000;

// Sums the rollups of the longest intervals that fit, and the call records of what remains of the range.
// Returns InvalidArgument if that is too much work.
StatusOr<pb::ReadRollupsResponse> scan_rollups(KeyValueStore& store, const pb::ReadRollupsRequest& request);

Status check_rollup_count(size_t count);
void add_rollups(const google::protobuf::RepeatedPtrField<pb::Rollup>& list, Rollups& rollups);
void move_rollups(Rollups rollups, google::protobuf::RepeatedPtrField<pb::Rollup>& list);

}  // namespace callcap

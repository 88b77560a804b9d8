#pragma once

#include "manifest/call_end.h"

// Pure functions from records and coverage to manifests.
namespace callcap {

// The time of the call's earliest SealRecord that is not for a shed call, or 0.
Timestamp find_seal_time(const Call& call);

// The state is SEALED if `sealed_at` is not 0, else NOT_CAPTURED if a node shed the call, else
// NOT_YET_SEALED. Such a manifest has the fragments and gaps up to `now`, and no findings.
pb::Manifest build_manifest(const Call& call, const CallEnd& end, const CoverageTable& coverage,
                            Timestamp sealed_at, Timestamp now);

// Returns the sealed manifests of all calls in `records`, in order of start, for capture files that span
// `input_range`. The end of `input_range` may be the read position, for calls whose tail precedes it.
std::vector<pb::Manifest> build_input_manifests(std::span<const pb::Record> records,
                                                const CoverageTable& coverage, TimeRange input_range);

}  // namespace callcap

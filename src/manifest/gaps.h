#pragma once

#include "manifest/call_end.h"

namespace callcap {

// Returns gaps that contain every packet that the call may lack, each on the node that would have observed
// it.
std::vector<pb::ManifestGap> find_live_gaps(const Call& call, const CallEnd& end,
                                            const CoverageTable& coverage);

// As find_live_gaps, for a call that is not yet sealed at `now`. Omits the last seconds, which running nodes
// have yet to publish.
std::vector<pb::ManifestGap> find_provisional_gaps(const Call& call, CallEnd end,
                                                   const CoverageTable& coverage, Timestamp now);

// As find_live_gaps, for capture files that span `input_range`.
std::vector<pb::ManifestGap> find_input_gaps(const Call& call, const CallEnd& end,
                                             const CoverageTable& coverage, TimeRange input_range);

}  // namespace callcap

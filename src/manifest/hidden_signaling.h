#pragma once

#include "manifest/call.h"

namespace callcap {

// True if `record` states that its node exchanged SIP with `node`.
bool expects_sip_on(const pb::Record& record, const std::string& node);

// Returns the part of `window` in which the SIP endpoint `node` can have exchanged messages of the call that
// no node captured.
RangeSet find_unobserved_dialog_times(const Call& call, const CoverageTable& coverage,
                                      const std::string& node, TimeRange window);

}  // namespace callcap

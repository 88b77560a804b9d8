#pragma once

#include "manifest/call.h"

namespace callcap {

// True if the last packets of `call` are regular RTCP reports without RTP or SIP. Its parties then report
// during a hold too (RFC 3264, section 5.1), so they have left if the reports stop (RFC 3550, section 6.3.5).
bool ends_with_periodic_rtcp(const Call& call);

}  // namespace callcap

#pragma once

#include "traffic/sdp.h"
#include "traffic/sip_message.h"

// The exchanges between a call's edge proxy and its relay: rtpengine ng, rtpproxy or none that is visible.
// Each starts at `time` and returns the time at which the proxy has the reply. The tags of `dialog` are those
// of the SIP message that causes the exchange, and an empty to_tag is omitted.
namespace callcap::traffic {

Microseconds update_relay_session(CallBuilder& builder, const Dialog& dialog,
                                  const SessionDescription& description, const Socket& sip_source,
                                  Microseconds time);

// `caller_dialog` has the caller's tag first, and both tags.
Microseconds delete_relay_session(CallBuilder& builder, const Dialog& dialog, const Dialog& caller_dialog,
                                  Microseconds time);

}  // namespace callcap::traffic

#pragma once

#include "manifest/call.h"

namespace callcap {

// True if `record` says that its node saw a tunnel that it cannot enter. If a host of the call ends the
// tunnel, the event's source is that host's SIP address, or is unspecified for the node itself. Otherwise it
// is empty.
bool is_undecoded_traffic_event(const pb::Record& record);
// True if such an event is about a relayed ICE candidate, and not about a tunnel.
bool is_turn_event(const pb::Record& event);

// True if the call lacks a hop or a direction on the node of that event, so the tunnel may carry it.
bool may_hide_packets(const Call& call, const pb::Record& event);

}  // namespace callcap

#pragma once

#include "traffic/sip_message.h"

namespace callcap::traffic {

inline constexpr int kSipPort = 5060;

// The caller's RTP socket as the fabric sees it, and as the caller announces it. They differ behind a NAT.
Socket get_caller_socket(const CallOutline& call);
Socket get_announced_caller_socket(const CallOutline& call);

// Returns the route of a new dialog from the caller to the final gateway, and adds its Call-IDs to the plan.
SipRoute build_route(CallBuilder& builder, uint64_t call_id_seed, int edge_proxy);

// Returns the branch of `route` that goes to the call's other gateway, and adds its Call-ID to the plan.
SipRoute fork_route(CallBuilder& builder, SipRoute route);

}  // namespace callcap::traffic

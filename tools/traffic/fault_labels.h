#pragma once

#include "traffic/call_plan.h"

namespace callcap::traffic {

// The finding kinds for which every call is labelled.
inline constexpr std::string_view kLabelledFindingKinds[] = {"one_way_audio",
                                                             "no_audio",
                                                             "media_not_forwarded",
                                                             "media_to_private_address",
                                                             "media_lost_between_nodes",
                                                             "icmp_unreachable",
                                                             "wrong_latch",
                                                             "packet_loss"};

// Adds the labels of the call's fault to a plan that has its flows, and the ICMP errors that the fault
// causes.
void label_faults(CallBuilder& builder);

}  // namespace callcap::traffic

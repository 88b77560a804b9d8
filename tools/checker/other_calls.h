#pragma once

#include "traffic/traffic_model.h"

namespace callcap::traffic {

// True if a call other than `index` has a packet between the scenario times `start` and `end` from or to an
// address that `gap_message` names.
bool has_packet_of_other_call(const TrafficModel& model, CallIndex index, Microseconds start,
                              Microseconds end, const std::string& gap_message);

}  // namespace callcap::traffic

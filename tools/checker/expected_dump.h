#pragma once

#include <array>

#include "traffic/traffic_model.h"

namespace callcap::traffic {

inline constexpr int kNoObservation = -1;

struct ExpectedObservation {
  Tap tap;
  Microseconds time = 0;
  std::string frame;
  bool is_media = false;
  // A relay without a sniffer sent the packet in the session of another call.
  bool is_misrouted_outside = false;
  // Indexes of the observations that must precede this one in the dump: the previous observation of the same
  // packet, and the previous packet of the same stream or the previous message on the same node.
  std::array<int, 2> predecessors = {kNoObservation, kNoObservation};
};

// Returns every observation of a call, in no particular order. If `is_single_file`, returns those that
// write_capture_file writes.
std::vector<ExpectedObservation> list_expected_observations(const TrafficModel& model, const CallPlan& plan,
                                                            bool is_single_file);

}  // namespace callcap::traffic

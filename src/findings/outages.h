#pragma once

#include "findings/faults.h"

namespace callcap::faults {

// A shorter failure is the delay between two capture points, or a relay's latching.
inline constexpr Duration kMinOutageDuration = 80 * kMillisecond;

// A rule's claim that the packets which `observation` saw during `times` did not reach their listener.
struct Outage {
  pb::Finding finding;
  const pb::HopObservation* observation = nullptr;
  RangeSet times;
};

// The only way from an outage to a fault. Joins the outages of one kind between two addresses, which can have
// several SSRCs, and appends a fault if enough packets are known to have been in them.
void confirm_outages(const CallMedia& call, const std::vector<Outage>& outages, std::vector<Fault>& faults);

}  // namespace callcap::faults

#pragma once

#include "signaling/leg.h"

namespace callcap::signaling {

// Of the table, its timer queue and its alias index.
inline constexpr size_t kIndexSizePerLeg = 256;

// Estimates the memory of `leg` and of its entries in the indexes, in bytes. The result depends only on what
// a checkpoint holds, so it ignores the unused capacity of containers.
size_t measure_leg(const Leg& leg);

}  // namespace callcap::signaling

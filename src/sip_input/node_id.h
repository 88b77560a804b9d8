#pragma once

#include <cstdint>

namespace callcap {

// An index in one node's list of node names.
using NodeId = uint16_t;
inline constexpr NodeId kThisNode = 0;
inline constexpr NodeId kNoNode = 0xffff;

}  // namespace callcap

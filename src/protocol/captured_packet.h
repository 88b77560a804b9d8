#pragma once

#include "base/observation.h"

namespace callcap {

// An observation that owns its frame.
struct CapturedPacket {
  Timestamp time = 0;
  Bytes frame;
  uint32_t truncated_size = 0;
  uint16_t interface_index = 0;
  Direction direction = Direction::kUnknown;
  uint16_t link_type = kLinkTypeEthernet;
  uint16_t tie_rank = 0;  // Orders the observations that have the same time.

  static CapturedPacket from_observation(const Observation& observation, uint16_t link_type,
                                         uint16_t tie_rank) {
    return {observation.time,
            Bytes(observation.frame.begin(), observation.frame.end()),
            observation.truncated_size,
            observation.interface_index,
            observation.direction,
            link_type,
            tie_rank};
  }

  void serialize(auto& archive) {
    archive(time, frame, truncated_size, interface_index, direction, link_type, tie_rank);
  }
};

}  // namespace callcap

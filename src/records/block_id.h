#pragma once

#include <tuple>

#include "proto/records.pb.h"

namespace callcap {

using BlockId = std::tuple<uint64_t, uint64_t, uint32_t>;

inline BlockId get_block_id(const pb::BlockLocation& location) {
  return {location.segment_id(), location.stripe_offset(), location.offset()};
}

}  // namespace callcap

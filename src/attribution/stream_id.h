#pragma once

#include <cstdint>

namespace callcap {

// Refers to a stream in a StreamTable. It stops being valid when the stream is removed.
struct StreamId {
  uint32_t index = 0;
  uint32_t generation = 0;  // 0 is invalid.

  auto operator<=>(const StreamId&) const = default;
};

}  // namespace callcap

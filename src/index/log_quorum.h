#pragma once

#include <cstdint>

namespace callcap {

// Whether a write fails if too few observers have added it to their deletion logs.
enum class LogQuorum : uint8_t {
  kOptional,  // For a write that completes or repairs an earlier one.
  kRequired,  // For a write whose success can be confirmed to a user.
};

}  // namespace callcap

#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace callcap {

// Returns `full_size` divided by the environment variable CALLCAP_BENCHMARK_DIVISOR, and at least 1.
inline int64_t reduce_size(int64_t full_size) {
  const char* divisor = std::getenv("CALLCAP_BENCHMARK_DIVISOR");
  return divisor ? std::max<int64_t>(1, full_size / std::max(1, std::atoi(divisor))) : full_size;
}

}  // namespace callcap

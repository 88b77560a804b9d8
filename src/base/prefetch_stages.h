#pragma once

#include <cstddef>

namespace callcap {

// Calls each of `stages` with each index below `count`, in ascending order. A stage runs several indexes
// ahead of the next one, so the memory that it prefetches arrives meanwhile, and the cache misses of
// different indexes overlap.
[[gnu::always_inline]] inline void run_prefetch_stages(size_t count, const auto&... stages) {
  constexpr size_t kStageDistance = 8;
  if (count == 0) return;
  for (size_t step = 0; step < count + kStageDistance * (sizeof...(stages) - 1); ++step) {
    // An index that has wrapped around exceeds `count`.
    size_t index = step + kStageDistance;
    (((index -= kStageDistance) < count ? stages(index) : void()), ...);
  }
}

}  // namespace callcap

#pragma once

#include <cstddef>
#include <cstdint>

namespace callcap {

inline constexpr size_t kCacheLineSize = 64;
inline constexpr size_t kSequentialPrefetchDistance = 2048;

// Prefetches the cache line at `offset` from `base`, which need not be valid memory.
[[gnu::always_inline]] inline void prefetch_line(const void* base, size_t offset) {
  __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(base) + offset));
}

// Prefetches the size of a typical RTP payload.
[[gnu::always_inline]] inline void prefetch_packet(const void* base, size_t offset) {
  prefetch_line(base, offset);
  prefetch_line(base, offset + 64);
  prefetch_line(base, offset + 128);
  prefetch_line(base, offset + 159);
}

}  // namespace callcap

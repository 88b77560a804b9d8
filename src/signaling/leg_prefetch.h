#pragma once

#include "signaling/leg.h"

// A leg consists of about 20 allocations, which are rarely in the cache. Prefetching overlaps their misses.
namespace callcap::signaling {

// An archive that prefetches the storage of the containers at nesting level `kDepth`.
template <int kDepth>
struct PrefetchArchive {
  [[gnu::always_inline]] void operator()(auto&... values) { (prefetch_value(values), ...); }

  [[gnu::always_inline]] void prefetch_value(auto& value) {
    if constexpr (requires { value.serialize(*this); }) {
      value.serialize(*this);
    } else if constexpr (requires { value.capacity(); }) {
      if constexpr (kDepth == 1) {
        prefetch_memory(value.data(), value.size() * sizeof(value[0]));
      } else {
        for (auto& element : value) PrefetchArchive<kDepth - 1>().prefetch_value(element);
      }
    }
  }
};

// Level 0 is the Leg object. Each level reads the memory of the lower ones.
template <int kDepth>
void prefetch_leg(Leg& leg) {
  if constexpr (kDepth == 0) {
    prefetch_memory(&leg, sizeof(leg));
  } else {
    PrefetchArchive<kDepth>().prefetch_value(leg);
  }
}

}  // namespace callcap::signaling

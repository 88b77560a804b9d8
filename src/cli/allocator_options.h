#pragma once

// Options for jemalloc. Packet buffers are reused once per slice, so freed memory is kept for 15 minutes, for
// requests of any size, instead of being returned to the kernel and faulted in again (journal/transport.md).
// Huge pages save page faults and TLB misses (journal/cpu-per-observation.md), but clearing them would slow
// down short commands. By default, nearly every large allocation would trigger a collection of the thread
// cache.
#define CALLCAP_BULK_OPTIONS                                                                             \
  "oversize_threshold:0,dirty_decay_ms:900000,lg_extent_max_active_fit:20,thp:always,metadata_thp:auto," \
  "tcache_gc_incr_bytes:16777216"

namespace callcap {

// In one arena, each stage of a slice reuses the memory of the previous one. The threads of split run at
// once.
inline constexpr char kNodeAllocatorOptions[] = "narenas:1," CALLCAP_BULK_OPTIONS;
inline constexpr char kSplitAllocatorOptions[] = "narenas:2," CALLCAP_BULK_OPTIONS;

}  // namespace callcap

#undef CALLCAP_BULK_OPTIONS

#pragma once

#include <linux/bpf.h>
#include <stdbool.h>
// bpf_helpers.h needs the types of linux/bpf.h.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "abi.h"

const volatile struct ProgramConstants constants;

// Classification returns a ring index or one of these values.
enum { kSkip = kRingCount, kEncapsulated };

struct RingBuffer {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 1 << 16);
};

// The process creates the elements, with their configured sizes.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY_OF_MAPS);
  __uint(max_entries, kMediaRing);
  __type(key, __u32);
  __array(values, struct RingBuffer);
} ring_buffers SEC(".maps");

// The process sets the value size and the number of entries.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, kMediaShardCount);
  __uint(key_size, sizeof(__u32));
  __uint(value_size, kElementOverhead);
} media_ring SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct SharedState);
} shared_state SEC(".maps");

// The hashes of the TCP connections and SCTP associations that have carried signaling or media. The value is
// the number of payload bytes since either was last recognized, with kMediaFlowFlag for media.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 15);
  __type(key, __u64);
  __type(value, __u32);
} signaling_flows SEC(".maps");

// The search for signaling in a connection that is not in signaling_flows.
struct FlowProbe {
  __u64 window_start_ns;
  __u64 last_unscanned_ns;  // The time of the last segment that was skipped without a full scan, or zero.
  __u32 scanned_size;       // Since window_start_ns.
  __u32 initial_size;       // Of all payload so far, up to kProbeBudget. See may_be_in_first_message.
};

struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 13);
  __type(key, __u64);
  __type(value, struct FlowProbe);
} flow_probes SEC(".maps");

// A direct-mapped cache of verdicts that also apply to later packets: the responses to a request, and the
// other fragments of a datagram. An entry is a hash with the verdict in its two low bits.
enum { kVerdictCacheBits = 15, kVerdictMask = 3 };
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1 << kVerdictCacheBits);
  __type(key, __u32);
  __type(value, __u64);
} verdict_cache SEC(".maps");

static __always_inline struct SharedState* get_shared_state(void) {
  const __u32 index = 0;
  return bpf_map_lookup_elem(&shared_state, &index);
}

static __always_inline __u32 get_filter_flags(const struct SharedState* state,
                                              const struct HookEndpoint* endpoint) {
  const __u32 index = get_filter_index(endpoint);
  return state->filter_entries[index / kFilterEntriesPerByte] >> get_filter_shift(index) &
         (kCaptureFlag | kShedFlag);
}

static __always_inline __u64* get_verdict_entry(__u64 hash) {
  const __u32 index = hash >> (64 - kVerdictCacheBits);
  return bpf_map_lookup_elem(&verdict_cache, &index);
}

static __always_inline void cache_verdict(__u64 hash, int verdict) {
  __u64* entry = get_verdict_entry(hash);
  if (entry) *entry = (hash & ~(__u64)kVerdictMask) | (verdict & kVerdictMask);
}

// Returns kSignalingRing on a cache miss.
static __always_inline int get_cached_verdict(__u64 hash) {
  const volatile __u64* entry = get_verdict_entry(hash);
  if (!entry) return kSignalingRing;
  const __u64 value = *entry;
  return (value ^ hash) <= kVerdictMask ? (int)(value & kVerdictMask) : kSignalingRing;
}

static __always_inline void count_drop(struct SharedState* state, __u32 ring, __u64 time_ns) {
  __u64 index = ring;
  barrier_var(index);
  if (index >= kRingCount) return;
  struct DropCounter* counter = &state->drop_counters[index];
  if (__sync_fetch_and_add(&counter->count, 1) == counter->reported_count) counter->first_time_ns = time_ns;
}

#pragma once

// The layout of the maps and ring records, shared by the hook (C) and the process (C++).

#include <linux/stddef.h>
#include <linux/types.h>

#ifdef __cplusplus
#include <cstddef>

namespace callcap::hook {
#endif

// Increment kAbiVersion with every change to this file or to a map definition, except for a new field that
// replaces padding and has no effect while it is zero.
enum { kAbiVersion = 4 };

enum { kSignalingRing, kUnmatchedRing, kMediaRing, kRingCount };

// The media ring consists of kMediaShardCount buffers, so that CPUs rarely share a lock or a cache line. Each
// other ring is one BPF ring buffer. A buffer's index is that of its ring plus that of its shard.
enum { kMediaShardCount = 16, kBufferCount = kMediaRing + (int)kMediaShardCount };

enum {
  kMaxInterfaceCount = 64,
  kInterfaceNameSize = 16,
  kMaxSipTlsPortCount = 8,
  kFilterEntryCount = 1 << 19,
  kFilterEntriesPerByte = 4,
  kShedBucketBits = 15,
  kShedBucketSize = 4,
  kShedWindowMask = (1 << 24) - 1,  // Also the largest RTP timestamp offset that matches.
  kPortCount = 1 << 16,
  kMirroredAddressBitCount = 1 << 15,
  kMaxRecordSize = 520 * 1024,  // Above the kernel's GSO_MAX_SIZE.
  kMaxShardFrameSize = 65 * 1024,
};

// A message that was in transit when the hook was attached ends or times out within 64 * T1 (RFC 3261).
enum { kMaxJoinDelaySeconds = 32 };

// The two bits of a filter entry.
enum { kCaptureFlag = 1, kShedFlag = 2 };

enum { kNoVlan, kVlan8021Q, kVlan8021Ad };

// Precedes the frame in a ring record. Padding may follow the frame.
struct RecordHeader {
  __u64 time_ns;  // CLOCK_MONOTONIC, read before the record was reserved.
  __u32 frame_size : 22;
  __u32 interface_index : 6;
  __u32 is_egress : 1;
  __u32 : 1;
  __u32 vlan_type : 2;  // Of a tag that the kernel holds outside the frame.
  __u16 vlan_tci;
  __u16 udp_segment_size;  // Nonzero if the frame is a UDP GSO or GRO aggregate.
};

// The records of a shard are framed as in a BPF ring buffer. Offsets count bytes since the shard was created.
struct MediaShard {
  __u64 write_offset;  // Includes kShardLockBit while a CPU writes the record that starts there.
  __u64 released_offset;
  __u32 full_shard_count;  // How many consecutive shards, starting here, were full since the last release.
  // Nonzero if no filter skips RTP, so that the hook may copy it here without reading its filter entry.
  __u32 accepts_unfiltered_rtp;
} __attribute__((aligned(64)));
enum { kShardLockBit = 1 };

// A shard consists of consecutive elements of the `media_ring` array, because Linux before 6.0 limits an
// element to 4 MiB. A record continues past the end of its element's share, into kElementOverhead.
enum { kMaxElementShift = 21, kElementOverhead = (int)kMaxShardFrameSize + 64 };

// Fixed when a program is loaded for one interface and direction.
struct ProgramConstants {
  __u8 interface_index;
  __u8 is_egress;
  __u8 is_ethernet;
  __u8 media_element_shift;  // An element has 2^media_element_shift bytes of its shard.
  __u32 media_shard_size;
};

// An IPv6 or IPv4-mapped address and a port, both in network byte order.
struct HookEndpoint {
  __u32 address[4];
  __u32 port;
};

struct ShedEntry {
  __u64 stream_hash;
  // The bits in kShedWindowMask hold the upper 24 bits of the first RTP timestamp that matches, so the time
  // is accurate to 17 ms.
  __u64 expiry_ns;
};

struct DropCounter {
  __u64 count;           // Incremented by the hook.
  __u64 reported_count;  // The last value of `count` that a process has read.
  __u64 first_time_ns;   // No later than the first drop that `reported_count` does not include.
} __attribute__((aligned(64)));

struct ReadPosition {
  __u64 instance_id;
  __u64 watermark_ns;
  __u64 buffer_offsets[kBufferCount];
  __u64 drop_counts[kRingCount];
};

// The low bits of values that describe the tcx programs of one interface and direction. Zero without any.
struct TcxSummary {
  __u16 revision;  // The kernel increments it whenever a program is attached, replaced or detached.
  __u8 program_count;
  __u8 id_sum;
};

struct AttachedProgram {
  __u32 id;
  struct TcxSummary verified_tcx;
  __u64 object_hash;
};

struct InterfaceEntry {
  char name[kInterfaceNameSize];  // Empty in an unused entry.
  __u32 link_type;
  __u32 traffic_time_seconds;  // Of the last packet that a process has read, or 0. Padding in release 0.3.0.
  struct AttachedProgram programs[2];  // Indexed by is_egress.
};

// The node's own HEP listener, whose sockets close with the process.
struct HepListenerState {
  struct HookEndpoint endpoint;  // Zero without a listener.
  __u32 has_tcp_sender;          // Set by the hook at any TCP segment to `endpoint`.
  __u64 known_since_ns;          // When `endpoint` took effect. 0 until a process has set it.
};

// The value of the pinned, memory-mapped `shared_state` array.
struct SharedState {
  __u64 abi_version;
  __u64 instance_id;        // Random, chosen when the rings are created.
  __u64 attached_since_ns;  // The end of the last period in which a hook was missing.
  struct ReadPosition released_position;
  struct InterfaceEntry interfaces[kMaxInterfaceCount];
  struct HepListenerState hep_listener;      // Padding in release 0.3.0.
  __u16 sip_tls_ports[kMaxSipTlsPortCount];  // Besides 5061, in network byte order. 0 in an unused entry.
  struct MediaShard media_shards[kMediaShardCount];
  struct DropCounter drop_counters[kRingCount];
  struct ShedEntry shed_entries[1 << kShedBucketBits][kShedBucketSize];
  __u8 excluded_tcp_ports[kPortCount / 8];
  // The hook skips unmatched RTP if the bits of both of its addresses are set.
  __u8 unmirrored_addresses[kMirroredAddressBitCount / 8];
  __u8 filter_entries[kFilterEntryCount / kFilterEntriesPerByte];
};

// Returns a value below kFilterEntryCount.
static __always_inline __u32 hash_address(const struct HookEndpoint* endpoint) {
  const __u32 folded =
      endpoint->address[0] ^ endpoint->address[1] ^ endpoint->address[2] ^ endpoint->address[3];
  return __builtin_bswap32(folded) * 0x9e3779b1u >> 13;
}

// Consecutive ports of one address have consecutive entries, so a relay's entries stay in the CPU cache.
// Endpoints of different addresses can share an entry.
static __always_inline __u32 get_filter_index(const struct HookEndpoint* endpoint) {
  return (hash_address(endpoint) + __builtin_bswap16((__u16)endpoint->port)) % kFilterEntryCount;
}

static __always_inline __u32 get_filter_shift(__u32 filter_index) {
  return filter_index % kFilterEntriesPerByte * 2;
}

static __always_inline __u64 mix_hash(__u64 hash, __u64 value) {
  hash = (hash ^ value) * 0x9e3779b97f4a7c15ull;
  return hash ^ hash >> 32;
}

static __always_inline __u64 hash_endpoint(const struct HookEndpoint* endpoint, __u64 seed) {
  const __u64 hash = mix_hash(seed, (__u64)endpoint->address[0] << 32 | endpoint->address[1]);
  return mix_hash(mix_hash(hash, (__u64)endpoint->address[2] << 32 | endpoint->address[3]), endpoint->port);
}

// `ssrc` is in network byte order.
static __always_inline __u64 hash_stream(const struct HookEndpoint* local, const struct HookEndpoint* remote,
                                         __u32 ssrc, __u64 seed) {
  return hash_endpoint(local, hash_endpoint(remote, mix_hash(seed, ssrc)));
}

// The high bits of a multiplicative hash are the best distributed.
static __always_inline __u64 get_shed_bucket_index(__u64 stream_hash) {
  return stream_hash >> (64 - kShedBucketBits);
}

#ifdef __cplusplus
static_assert(kAbiVersion != 4 || offsetof(SharedState, media_shards) == 3840);

}  // namespace callcap::hook
#endif

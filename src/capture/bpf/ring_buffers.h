#pragma once

// Copies frames into the signaling and unmatched rings, which are BPF ring buffers.

#include <linux/if_ether.h>

#include "maps.h"

enum { kMaxLeftoverSize = 255 };

// Rounds `size`, which is at most (2^bit_count - 1) * `unit`, up to a multiple of `unit`. bpf_ringbuf_reserve
// accepts only a size that the verifier knows, so each bit of the result comes from a branch.
static __always_inline __u64 round_up_to_constant(__u32 size, __u32 unit, int bit_count) {
  __u64 result = 0;
#pragma unroll
  for (int bit = 0; bit < bit_count; ++bit) {
    if ((size + unit - 1) & unit << bit) asm volatile("%0 += %1" : "+r"(result) : "i"(unit << bit));
  }
  return result;
}

static __always_inline __u64 get_size_class(__u32 size) {
  if (size <= 31 * 8) return round_up_to_constant(size, 8, 5);
  if (size <= 31 * 64) return round_up_to_constant(size, 64, 5);
  if (size <= 15 * 1024) return round_up_to_constant(size, 1024, 4);
  if (size <= 15 * 8192) return round_up_to_constant(size, 8192, 4);
  return kMaxRecordSize;
}

// A packet on a tunnel interface can keep outer headers before its IP header: Ethernet on xfrm, and IP and
// GRE on GRE. Returns their size. Such a packet has no padding, so the size follows from the IP header's
// length.
__noinline int get_leftover_size(struct __sk_buff* skb) {
  __u64 header = 0;
  __u64 candidate = 0;
  bpf_skb_load_bytes_relative(skb, 0, &header, sizeof(header), BPF_HDR_START_NET);
  const __u16* words = (const __u16*)&header;
  const __u32 size = skb->protocol == bpf_htons(ETH_P_IPV6) ? 40 + bpf_ntohs(words[2]) : bpf_ntohs(words[1]);
  const __u32 offset = skb->len - size;
  if (offset == 0 || offset > kMaxLeftoverSize) return 0;
  bpf_skb_load_bytes(skb, offset, &candidate, sizeof(candidate));
  return candidate == header ? offset : 0;
}

// The offset from which the hook parses and copies.
static __always_inline __u32 get_frame_offset(struct __sk_buff* skb) {
  if (constants.is_ethernet) return 0;
  __u32 offset = get_leftover_size(skb);
  // The verifier knows no bound of a global function's result.
  barrier_var(offset);
  return offset & kMaxLeftoverSize;
}

static __always_inline __u32 get_frame_size(struct __sk_buff* skb) {
  return skb->len - get_frame_offset(skb);
}

static __always_inline void write_record_header(struct __sk_buff* skb, struct RecordHeader* record,
                                                __u64 time_ns, bool is_plain_udp) {
  const __u32 vlan_type = skb->vlan_proto == bpf_htons(ETH_P_8021AD) ? kVlan8021Ad : kVlan8021Q;
  *record = (struct RecordHeader){
      .time_ns = time_ns,
      .frame_size = get_frame_size(skb),
      .interface_index = constants.interface_index,
      .is_egress = constants.is_egress,
      .vlan_type = skb->vlan_present ? vlan_type : kNoVlan,
      .vlan_tci = skb->vlan_tci,
      .udp_segment_size = is_plain_udp ? skb->gso_size : 0,
  };
}

// Copies the frame, which need not be contiguous, after `record`. Returns false if it exceeds `capacity`.
static __always_inline bool load_frame(struct __sk_buff* skb, struct RecordHeader* record, __u64 capacity) {
  const __u32 offset = get_frame_offset(skb);
  __u64 last_index = *(volatile __u32*)&skb->len - offset - 1ull;
  barrier_var(last_index);
  return last_index < capacity && bpf_skb_load_bytes(skb, offset, record + 1, last_index + 1) == 0;
}

// Returns false if the ring has no space.
__noinline int copy_to_ring_buffer(struct __sk_buff* skb, __u32 ring, __u64 time_ns, int is_plain_udp) {
  void* buffer = bpf_map_lookup_elem(&ring_buffers, &ring);
  if (!buffer) return false;
  const __u64 record_size = get_size_class(sizeof(struct RecordHeader) + get_frame_size(skb));
  if (record_size <= sizeof(struct RecordHeader)) return false;
  struct RecordHeader* record = bpf_ringbuf_reserve(buffer, record_size, 0);
  if (!record) return false;
  if (!load_frame(skb, record, record_size - sizeof(*record))) {
    bpf_ringbuf_discard(record, BPF_RB_NO_WAKEUP);
    return false;
  }
  write_record_header(skb, record, time_ns, is_plain_udp);
  bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP);
  return true;
}

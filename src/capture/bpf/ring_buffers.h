#pragma once

// Copies frames into the signaling and unmatched rings, which are BPF ring buffers.

#include <linux/if_ether.h>

#include "maps.h"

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

// An xfrm interface is raw IP, but a decrypted packet keeps the Ethernet header of its ESP packet.
__noinline int has_leftover_ethernet_header(struct __sk_buff* skb) {
  __u64 network_header = 0;
  __u64 candidate = 0;
  bpf_skb_load_bytes_relative(skb, 0, &network_header, sizeof(network_header), BPF_HDR_START_NET);
  bpf_skb_load_bytes(skb, 0, &candidate, sizeof(candidate));
  if (candidate == network_header) return false;
  bpf_skb_load_bytes(skb, ETH_HLEN, &candidate, sizeof(candidate));
  return candidate == network_header;
}

static __always_inline bool has_ethernet_header(struct __sk_buff* skb) {
  return constants.is_ethernet || (!constants.is_egress && has_leftover_ethernet_header(skb));
}

static __always_inline void write_record_header(struct __sk_buff* skb, struct RecordHeader* record,
                                                __u64 time_ns, bool is_plain_udp) {
  const __u32 vlan_type = skb->vlan_proto == bpf_htons(ETH_P_8021AD) ? kVlan8021Ad : kVlan8021Q;
  *record = (struct RecordHeader){
      .time_ns = time_ns,
      .frame_size = skb->len,
      .interface_index = constants.interface_index,
      .is_egress = constants.is_egress,
      .is_ethernet = has_ethernet_header(skb),
      .vlan_type = skb->vlan_present ? vlan_type : kNoVlan,
      .vlan_tci = skb->vlan_tci,
      .udp_segment_size = is_plain_udp ? skb->gso_size : 0,
  };
}

// Copies the frame, which need not be contiguous, after `record`. Returns false if it exceeds `capacity`.
static __always_inline bool load_frame(struct __sk_buff* skb, struct RecordHeader* record, __u64 capacity) {
  __u64 last_index = *(volatile __u32*)&skb->len - 1ull;
  barrier_var(last_index);
  return last_index < capacity && bpf_skb_load_bytes(skb, 0, record + 1, last_index + 1) == 0;
}

// Returns false if the ring has no space.
__noinline int copy_to_ring_buffer(struct __sk_buff* skb, __u32 ring, __u64 time_ns, int is_plain_udp) {
  void* buffer = bpf_map_lookup_elem(&ring_buffers, &ring);
  if (!buffer) return false;
  const __u64 record_size = get_size_class(sizeof(struct RecordHeader) + skb->len);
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

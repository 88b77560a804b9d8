// The passive tc hook. It copies frames into three rings and never changes or drops one. docs/capture.md
// describes which frames go to which ring.

#include <linux/pkt_cls.h>

#include "classify.h"

enum { kMaxSmallFrameSize = 256 };
// A shard that refuses a larger frame can still have much space.
enum { kMaxOrdinaryFrameSize = 1500 };

const volatile struct ProgramConstants constants;

// Classifies RTP and RTCP in the common framing without a function call, each of which costs tens of
// nanoseconds under speculative execution mitigations. Returns kUnmatchedRing if the frame needs
// classify_frame.
static __always_inline int match_plain_rtp(struct __sk_buff* skb, const struct SharedState* state) {
  const void* network_header = (void*)(long)skb->data + (constants.is_ethernet ? ETH_HLEN : 0);
  const void* end = (void*)(long)skb->data_end;
  const struct udphdr* udp;
  struct HookEndpoint source;
  struct HookEndpoint destination;
  if (skb->protocol == bpf_htons(ETH_P_IP)) {
    const struct iphdr* ip = network_header;
    udp = (const struct udphdr*)(ip + 1);
    if ((const void*)udp > end || ip->ihl != 5 || ip->protocol != IPPROTO_UDP) return kUnmatchedRing;
    if (ip->frag_off & bpf_htons(kIpv4MoreFragments | kIpv4FragmentOffset)) return kUnmatchedRing;
    set_ipv4_address(&source, ip->saddr);
    set_ipv4_address(&destination, ip->daddr);
  } else if (skb->protocol == bpf_htons(ETH_P_IPV6)) {
    const struct ipv6hdr* ip = network_header;
    udp = (const struct udphdr*)(ip + 1);
    if ((const void*)udp > end || ip->nexthdr != IPPROTO_UDP) return kUnmatchedRing;
    set_ipv6_address(&source, &ip->saddr);
    set_ipv6_address(&destination, &ip->daddr);
  } else {
    return kUnmatchedRing;
  }
  const __u8* payload = (const __u8*)(udp + 1);
  if ((const void*)(payload + kRtpHeaderSize) > end || !has_rtp_version(payload[0])) return kUnmatchedRing;
  source.port = udp->source;
  destination.port = udp->dest;
  return constants.is_egress ? match_filters(state, &source, &destination, payload)
                             : match_filters(state, &destination, &source, payload);
}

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

static __always_inline void submit_record(struct __sk_buff* skb, struct RecordHeader* record, __u64 time_ns,
                                          bool is_plain_udp) {
  const __u32 vlan_type = skb->vlan_proto == bpf_htons(ETH_P_8021AD) ? kVlan8021Ad : kVlan8021Q;
  *record = (struct RecordHeader){
      .time_ns = time_ns,
      .frame_size = skb->len,
      .interface_index = constants.interface_index,
      .is_egress = constants.is_egress,
      .is_ethernet = constants.is_ethernet,
      .vlan_type = skb->vlan_present ? vlan_type : kNoVlan,
      .vlan_tci = skb->vlan_tci,
      .udp_segment_size = is_plain_udp ? skb->gso_size : 0,
  };
  bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP);
}

// Copies a frame of at most kMaxSmallFrameSize contiguous bytes without bpf_skb_load_bytes. Returns false for
// other frames, and if the buffer has no space.
static __always_inline bool copy_small_udp_frame(struct __sk_buff* skb, __u32 buffer_index, __u64 time_ns) {
  void* buffer = bpf_map_lookup_elem(&ring_buffers, &buffer_index);
  if (!buffer) return false;
  const __u8* frame = (void*)(long)skb->data;
  const __u8* end = (void*)(long)skb->data_end;
  __u64 last_word_offset = skb->len - sizeof(__u64);
  barrier_var(last_word_offset);
  if (last_word_offset > kMaxSmallFrameSize - sizeof(__u64)) return false;
  if (frame + last_word_offset + sizeof(__u64) > end) return false;
  const __u64 last_word = *(const __u64*)(frame + last_word_offset);

  const __u64 leading_size = round_up_to_constant(last_word_offset, sizeof(__u64), 5);
  struct RecordHeader* record =
      bpf_ringbuf_reserve(buffer, sizeof(*record) + leading_size + sizeof(__u64), 0);
  if (!record) return false;
  __u64* destination = (__u64*)(record + 1);
#pragma nounroll
  for (__u64 offset = 0; offset < leading_size && frame + offset + sizeof(__u64) <= end;
       offset += sizeof(__u64)) {
    *destination++ = *(const __u64*)(frame + offset);
  }
  // The low bytes of the last word are already copied.
  *destination = last_word >> (leading_size - last_word_offset) * 8;
  submit_record(skb, record, time_ns, true);
  return true;
}

// Returns false if the buffer has no space.
__noinline int copy_frame(struct __sk_buff* skb, __u32 buffer_index, __u64 time_ns, int is_plain_udp) {
  void* buffer = bpf_map_lookup_elem(&ring_buffers, &buffer_index);
  if (!buffer) return false;
  const __u64 record_size = get_size_class(sizeof(struct RecordHeader) + skb->len);
  if (record_size <= sizeof(struct RecordHeader)) return false;
  struct RecordHeader* record = bpf_ringbuf_reserve(buffer, record_size, 0);
  if (!record) return false;
  __u64 last_index = *(volatile __u32*)&skb->len - 1ull;
  barrier_var(last_index);
  if (last_index >= record_size - sizeof(*record) || bpf_skb_load_bytes(skb, 0, record + 1, last_index + 1)) {
    bpf_ringbuf_discard(record, BPF_RB_NO_WAKEUP);
    return false;
  }
  submit_record(skb, record, time_ns, is_plain_udp);
  return true;
}

// Media overflows into the unmatched ring, but leaves the last quarter of it for new calls.
static __always_inline bool can_media_overflow(void) {
  const __u32 buffer_index = kUnmatchedRing;
  void* buffer = bpf_map_lookup_elem(&ring_buffers, &buffer_index);
  return buffer &&
         bpf_ringbuf_query(buffer, BPF_RB_AVAIL_DATA) < bpf_ringbuf_query(buffer, BPF_RB_RING_SIZE) / 4 * 3;
}

static __always_inline __u32 get_media_buffer_index(__u32 shard) {
  return kMediaRing + shard % kMediaShardCount;
}

// Uses the first shard with space, starting at `own_shard`, so one CPU can fill the whole media ring. Returns
// false if the frame is dropped.
__noinline int copy_to_free_shard(struct __sk_buff* skb, __u32 own_shard, __u64 time_ns, int is_plain_udp) {
  struct SharedState* state = get_shared_state();
  if (!state) return false;
  __u8* full_shard_count = &state->full_shard_counts[own_shard % kMediaShardCount];
  const __u32 first_distance = *full_shard_count;
#pragma unroll
  for (__u32 distance = 0; distance < kMediaShardCount; ++distance) {
    if (distance < first_distance) continue;
    if (copy_frame(skb, get_media_buffer_index(own_shard + distance), time_ns, is_plain_udp)) return true;
    if (skb->len <= kMaxOrdinaryFrameSize) *full_shard_count = distance + 1;
  }
  return can_media_overflow() && copy_frame(skb, kUnmatchedRing, time_ns, is_plain_udp);
}

static __always_inline bool copy_media_frame(struct __sk_buff* skb, struct SharedState* state, __u64 time_ns,
                                             bool is_plain_udp) {
  const __u32 own_shard = bpf_get_smp_processor_id() % kMediaShardCount;
  const __u32 buffer_index = get_media_buffer_index(own_shard + state->full_shard_counts[own_shard]);
  if (is_plain_udp && copy_small_udp_frame(skb, buffer_index, time_ns)) return true;
  return copy_to_free_shard(skb, own_shard, time_ns, is_plain_udp);
}

SEC("tc")
int callcap_hook(struct __sk_buff* skb) {
  struct SharedState* state = get_shared_state();
  if (!state) return TC_ACT_UNSPEC;
  bool is_plain_udp = true;
  int ring = match_plain_rtp(skb, state);
  if (ring == kUnmatchedRing) ring = classify_frame(skb, constants.is_ethernet, &is_plain_udp);
  if (ring == kSkip) return TC_ACT_UNSPEC;

  const __u64 time_ns = bpf_ktime_get_ns();
  const bool is_copied = ring == kMediaRing ? copy_media_frame(skb, state, time_ns, is_plain_udp)
                                            : copy_frame(skb, ring, time_ns, is_plain_udp);
  if (!is_copied) count_drop(state, ring, time_ns);
  return TC_ACT_UNSPEC;
}

// Minimal ingress hooks for 214-byte IPv4 RTP frames. They isolate the cost of each step of the real hook.

#include <linux/bpf.h>
#include <linux/pkt_cls.h>
// bpf_helpers.h needs the types of linux/bpf.h.
#include <bpf/bpf_helpers.h>

enum { kFrameSize = 214, kAddressOffset = 30, kPortOffset = 36 };

struct {
  __uint(type, BPF_MAP_TYPE_RINGBUF);
  __uint(max_entries, 256 << 20);
} ring SEC(".maps");

// The key is the address in the low 32 bits and the port above it, both in network byte order.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 65536);
  __type(key, __u64);
  __type(value, __u64);
} endpoint_hash SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 65536);
  __type(key, __u32);
  __type(value, __u64);
} port_array SEC(".maps");

static __always_inline __u64 get_endpoint(struct __sk_buff* skb) {
  const void* frame = (void*)(long)skb->data;
  if (frame + kFrameSize > (void*)(long)skb->data_end) return 0;
  return *(__u32*)(frame + kAddressOffset) | (__u64)(*(__u16*)(frame + kPortOffset)) << 32;
}

static __always_inline void copy_frame(struct __sk_buff* skb) {
  const __u64 time_ns = bpf_ktime_get_ns();
  __u64* record = bpf_ringbuf_reserve(&ring, 16 + kFrameSize, 0);
  if (!record) return;
  record[0] = time_ns;
  bpf_skb_load_bytes(skb, 0, record + 2, kFrameSize);
  bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP);
}

SEC("tc")
int do_nothing(void) { return TC_ACT_UNSPEC; }

SEC("tc")
int read_clock(void) {
  bpf_ktime_get_ns();
  return TC_ACT_UNSPEC;
}

SEC("tc")
int copy_unfiltered(struct __sk_buff* skb) {
  copy_frame(skb);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int filter_by_hash(struct __sk_buff* skb) {
  const __u64 endpoint = get_endpoint(skb);
  if (bpf_map_lookup_elem(&endpoint_hash, &endpoint)) copy_frame(skb);
  return TC_ACT_UNSPEC;
}

SEC("tc")
int filter_by_array(struct __sk_buff* skb) {
  const __u64 endpoint = get_endpoint(skb);
  const __u32 port = __builtin_bswap16(endpoint >> 32);
  const __u64* entry = bpf_map_lookup_elem(&port_array, &port);
  if (entry && *entry == endpoint) copy_frame(skb);
  return TC_ACT_UNSPEC;
}

static __always_inline void copy_words(__u64* destination, const __u64* frame) {
#pragma unroll
  for (int index = 0; index < kFrameSize / 8; ++index) destination[index] = frame[index];
}

SEC("tc")
int copy_unrolled(struct __sk_buff* skb) {
  const void* frame = (void*)(long)skb->data;
  if (frame + kFrameSize > (void*)(long)skb->data_end) return TC_ACT_UNSPEC;
  const __u64 time_ns = bpf_ktime_get_ns();
  __u64* record = bpf_ringbuf_reserve(&ring, 16 + kFrameSize, 0);
  if (!record) return TC_ACT_UNSPEC;
  record[0] = time_ns;
  copy_words(record + 2, frame);
  bpf_ringbuf_submit(record, BPF_RB_NO_WAKEUP);
  return TC_ACT_UNSPEC;
}

// A lower bound for rings that belong to one CPU each, and so need no lock and no helper call. Nothing reads
// them.
enum { kCpuCount = 64, kSlotsPerCpu = 1 << 15 };
struct Slot {
  __u64 words[2 + kFrameSize / 8 + 1];
};
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, kCpuCount* kSlotsPerCpu);
  __type(key, __u32);
  __type(value, struct Slot);
} slots SEC(".maps");
struct {
  __u32 count __attribute__((aligned(64)));
} slot_counts[kCpuCount];

SEC("tc")
int copy_to_array(struct __sk_buff* skb) {
  const void* frame = (void*)(long)skb->data;
  if (frame + kFrameSize > (void*)(long)skb->data_end) return TC_ACT_UNSPEC;
  const __u64 time_ns = bpf_ktime_get_ns();
  const __u32 cpu = bpf_get_smp_processor_id() % kCpuCount;
  const __u32 index = cpu * kSlotsPerCpu + slot_counts[cpu].count++ % kSlotsPerCpu;
  struct Slot* slot = bpf_map_lookup_elem(&slots, &index);
  if (!slot) return TC_ACT_UNSPEC;
  slot->words[0] = time_ns;
  copy_words(slot->words + 2, frame);
  return TC_ACT_UNSPEC;
}

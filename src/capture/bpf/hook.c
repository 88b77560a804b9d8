// The passive tc hook. It copies frames into three rings and never changes or drops one.
// docs/design/capture.md describes which frames go to which ring.

#include <linux/pkt_cls.h>

#include "classify.h"
#include "media_shards.h"

static __always_inline bool is_unmirrored(const struct SharedState* state,
                                          const struct HookEndpoint* endpoint) {
  const __u32 index = hash_address(endpoint) % kMirroredAddressBitCount;
  return state->unmirrored_addresses[index / 8] >> index % 8 & 1;
}

// Returns the payload, of at least kRtpHeaderSize bytes, if the frame is RTP or RTCP in the common framing.
static __always_inline const __u8* parse_plain_rtp(struct __sk_buff* skb, struct HookEndpoint* local,
                                                   struct HookEndpoint* remote) {
  const __u32 network_offset = constants.is_ethernet ? ETH_HLEN : get_frame_offset(skb);
  const void* network_header = (void*)(long)skb->data + network_offset;
  const void* end = (void*)(long)skb->data_end;
  const struct udphdr* udp;
  struct HookEndpoint* source = constants.is_egress ? local : remote;
  struct HookEndpoint* destination = constants.is_egress ? remote : local;
  if (skb->protocol == bpf_htons(ETH_P_IP)) {
    const struct iphdr* ip = network_header;
    udp = (const struct udphdr*)(ip + 1);
    if ((const void*)udp > end || ip->ihl != 5 || ip->protocol != IPPROTO_UDP) return NULL;
    if (ip->frag_off & bpf_htons(kIpv4MoreFragments | kIpv4FragmentOffset)) return NULL;
    set_ipv4_address(source, ip->saddr);
    set_ipv4_address(destination, ip->daddr);
  } else if (skb->protocol == bpf_htons(ETH_P_IPV6)) {
    const struct ipv6hdr* ip = network_header;
    udp = (const struct udphdr*)(ip + 1);
    if ((const void*)udp > end || ip->nexthdr != IPPROTO_UDP) return NULL;
    set_ipv6_address(source, &ip->saddr);
    set_ipv6_address(destination, &ip->daddr);
  } else {
    return NULL;
  }
  const __u8* payload = (const __u8*)(udp + 1);
  if ((const void*)(payload + kRtpHeaderSize) > end || !has_rtp_version(payload[0])) return NULL;
  source->port = udp->source;
  destination->port = udp->dest;
  return payload;
}

// A VXLAN header with a group policy starts like RTP, and an MPLS label can. `payload` follows a UDP header.
static __always_inline bool may_be_tunnel(const __u8* payload) {
  return payload[0] == (kVxlanFlags | kVxlanGroupPolicyFlag) ||
         ((const struct udphdr*)payload - 1)->dest == bpf_htons(kMplsInUdpPort);
}

// The filter entry is usually a cache miss, and only protects the space of captured calls. Unmatched RTP may
// therefore use the first quarter of a shard.
static __always_inline bool can_skip_filter(const volatile struct MediaShard* shard) {
  return shard->accepts_unfiltered_rtp &&
         shard->write_offset - shard->released_offset < constants.media_shard_size / 4;
}

// Recognizes most frames without a function call, each of which costs tens of nanoseconds under speculative
// execution mitigations.
static __always_inline bool is_plain_rtp_for_shard(struct __sk_buff* skb, __u32 shard_index) {
  const struct SharedState* state = get_shared_state();
  struct HookEndpoint local;
  struct HookEndpoint remote;
  const __u8* payload = parse_plain_rtp(skb, &local, &remote);
  if (!state || !payload) return false;
  if (can_skip_filter(&state->media_shards[shard_index % kMediaShardCount]) && !may_be_tunnel(payload))
    return true;
  return get_filter_flags(state, &local) == kCaptureFlag;
}

// Returns kUnmatchedRing if the frame needs classify_frame.
__noinline int match_plain_rtp(struct __sk_buff* skb) {
  const struct SharedState* state = get_shared_state();
  struct HookEndpoint local;
  struct HookEndpoint remote;
  const __u8* payload = parse_plain_rtp(skb, &local, &remote);
  if (!state || !payload) return kUnmatchedRing;
  const int verdict = match_filters(state, &local, &remote, payload);
  if (verdict != kUnmatchedRing || may_be_tunnel(payload)) return verdict;
  return is_unmirrored(state, &local) && is_unmirrored(state, &remote) ? kSkip : kUnmatchedRing;
}

static __always_inline void capture_any_frame(struct __sk_buff* skb) {
  int ring = match_plain_rtp(skb);
  bool is_plain_udp = true;
  if (ring == kUnmatchedRing) ring = classify_frame(skb, get_frame_offset(skb), &is_plain_udp);
  if (ring == kSkip) return;
  const __u64 time_ns = bpf_ktime_get_ns();
  const bool is_copied = ring == kMediaRing ? copy_to_free_shard(skb, time_ns, is_plain_udp)
                                            : copy_to_ring_buffer(skb, ring, time_ns, is_plain_udp);
  struct SharedState* state = get_shared_state();
  if (!is_copied && state) count_drop(state, ring, time_ns);
}

SEC("tc")
int callcap_hook(struct __sk_buff* skb) {
  const __u32 shard_index = select_shard();
  if (!is_plain_rtp_for_shard(skb, shard_index) ||
      !copy_small_udp_frame(skb, shard_index, bpf_ktime_get_ns()))
    capture_any_frame(skb);
  return TC_ACT_UNSPEC;
}

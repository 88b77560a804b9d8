// The passive tc hook. It copies frames into three rings and never changes or drops one. docs/capture.md
// describes which frames go to which ring.

#include <linux/pkt_cls.h>

#include "classify.h"
#include "media_shards.h"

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

SEC("tc")
int callcap_hook(struct __sk_buff* skb) {
  struct SharedState* state = get_shared_state();
  if (!state) return TC_ACT_UNSPEC;
  // The cache misses on the shard and on the filter entry overlap in this order.
  const __u32 shard_index = select_shard();
  bool is_plain_udp = true;
  int ring = match_plain_rtp(skb, state);
  if (ring == kUnmatchedRing) ring = classify_frame(skb, constants.is_ethernet, &is_plain_udp);
  if (ring == kSkip) return TC_ACT_UNSPEC;

  const __u64 time_ns = bpf_ktime_get_ns();
  const bool is_copied = ring == kMediaRing ? copy_media_frame(skb, shard_index, time_ns, is_plain_udp)
                                            : copy_to_ring_buffer(skb, ring, time_ns, is_plain_udp);
  if (!is_copied) count_drop(state, ring, time_ns);
  return TC_ACT_UNSPEC;
}

#pragma once

// Chooses the ring for a frame. An IP packet that cannot be parsed far enough goes to the signaling ring.
// An unknown EtherType or IP protocol goes to the unmatched ring, for the process to decode or report.

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>
#include <linux/udp.h>

#include "connections.h"

enum {
  kRtpHeaderSize = 12,
  kMaxVlanCount = 4,
  kMaxMplsLabelCount = 4,
  kMaxExtensionHeaderCount = 4,
  kMaxIpHeaderCount = 4,
  kIpv4MoreFragments = 0x2000,
  kIpv4FragmentOffset = 0x1fff,
  kVnTagType = 0x8926,
  kGtpPort = 2152,
  kVxlanPort = 4789,
  kLinuxVxlanPort = 8472,
  kVxlanFlags = 0x08,
  kVxlanGroupPolicyFlag = 0x80,
  kGenevePort = 6081,
  kMplsInUdpPort = 6635,
  kTzspPort = 37008,
};

static __always_inline void set_ipv4_address(struct HookEndpoint* endpoint, __be32 address) {
  *endpoint = (struct HookEndpoint){.address = {0, 0, bpf_htonl(0xffff), address}};
}

static __always_inline void set_ipv6_address(struct HookEndpoint* endpoint, const struct in6_addr* address) {
  const __be32* words = address->in6_u.u6_addr32;
  *endpoint = (struct HookEndpoint){.address = {words[0], words[1], words[2], words[3]}};
}

// An Ethernet pseudowire needs no control word (RFC 4448), so its MAC address can start with an IP version.
static __always_inline bool may_be_pseudowire(struct __sk_buff* skb, __u32 offset) {
  __be16 word;
  if (bpf_skb_load_bytes(skb, offset, &word, sizeof(word))) return false;
  if (bpf_ntohs(word) >> 12 != 6) return bpf_ntohs(word) >> 8 != 0x45;
  if (bpf_skb_load_bytes(skb, offset + 2 * ETH_ALEN, &word, sizeof(word))) return false;
  const __u16 type = bpf_ntohs(word);
  return type == ETH_P_IP || type == ETH_P_IPV6 || type == ETH_P_8021Q || type == ETH_P_8021AD ||
         type == ETH_P_QINQ1 || type == kVnTagType || type == ETH_P_MPLS_UC || type == ETH_P_PPP_SES;
}

// The skip_* functions advance packet->offset to an IP header and return kEncapsulated, or return a verdict.
static __always_inline int skip_mpls(struct __sk_buff* skb, struct Packet* packet) {
  enum { kBottomOfStack = 0x100 };
  for (int count = 0; count < kMaxMplsLabelCount; ++count) {
    __be32 label;
    if (!read_header(skb, packet, &label, sizeof(label))) return kSkip;
    if (label & bpf_htonl(kBottomOfStack))
      return may_be_pseudowire(skb, packet->offset) ? kUnmatchedRing : kEncapsulated;
  }
  return kSignalingRing;
}

__noinline int skip_ethernet(struct __sk_buff* skb, struct Packet* packet) {
  enum { kPppoeAndPppSize = 8 };
  if (!packet) return kSkip;
  packet->offset += 2 * ETH_ALEN;
  for (int vlan_count = 0; vlan_count <= kMaxVlanCount; ++vlan_count) {
    __be16 ether_type;
    if (!read_header(skb, packet, &ether_type, sizeof(ether_type))) return kSkip;
    switch (bpf_ntohs(ether_type)) {
      case ETH_P_8021Q:
      case ETH_P_8021AD:
      case ETH_P_QINQ1:
        packet->offset += sizeof(__be16);
        continue;
      case kVnTagType:
        packet->offset += sizeof(__be32);
        continue;
      case ETH_P_MPLS_UC:
        return skip_mpls(skb, packet);
      case ETH_P_PPP_SES:
        packet->offset += kPppoeAndPppSize;
        return kEncapsulated;
      case ETH_P_IP:
      case ETH_P_IPV6:
        return kEncapsulated;
      case ETH_P_ARP:
      case ETH_P_LLDP:
        return kSkip;
      default:
        return kUnmatchedRing;
    }
  }
  return kSignalingRing;
}

// RFC 2784 and RFC 2890, with ERSPAN types I to III.
__noinline int skip_gre(struct __sk_buff* skb, struct Packet* packet) {
  enum {
    kHasChecksum = 0x8000,
    kHasKey = 0x2000,
    kHasSequence = 0x1000,
    kErspan2Size = 8,
    kErspan3SubheaderSize = 8
  };
  __be16 header[2];
  __u8 erspan3[12];
  if (!packet || !read_header(skb, packet, header, sizeof(header))) return kSignalingRing;
  const __u16 flags = bpf_ntohs(header[0]);
  packet->offset += 4 * (!!(flags & kHasChecksum) + !!(flags & kHasKey) + !!(flags & kHasSequence));
  switch (bpf_ntohs(header[1])) {
    case ETH_P_IP:
    case ETH_P_IPV6:
      return kEncapsulated;
    case ETH_P_ERSPAN:
      if (flags & kHasSequence) packet->offset += kErspan2Size;
      return skip_ethernet(skb, packet);
    case ETH_P_ERSPAN2:
      if (!read_header(skb, packet, erspan3, sizeof(erspan3))) return kSignalingRing;
      if (erspan3[11] & 1) packet->offset += kErspan3SubheaderSize;
      return skip_ethernet(skb, packet);
    case ETH_P_TEB:
      return skip_ethernet(skb, packet);
    default:
      return kSignalingRing;
  }
}

// 3GPP TS 29.281. `flags` is the first byte of the header.
__noinline int skip_gtp(struct __sk_buff* skb, struct Packet* packet, __u32 flags) {
  enum { kHasOptionalFields = 0x07, kHasExtension = 0x04 };
  if (!packet) return kSignalingRing;
  packet->offset += flags & kHasOptionalFields ? 12 : 8;
  if (!(flags & kHasExtension)) return kEncapsulated;
  for (int count = 0; count < kMaxExtensionHeaderCount; ++count) {
    __u8 type_and_length[2];
    if (bpf_skb_load_bytes(skb, packet->offset - 1, type_and_length, sizeof(type_and_length))) break;
    if (type_and_length[0] == 0) return kEncapsulated;
    packet->offset += 4 * type_and_length[1];
  }
  return kSignalingRing;
}

__noinline int skip_tzsp(struct __sk_buff* skb, struct Packet* packet) {
  enum { kEndTag = 1, kMaxTagCount = 16 };
  if (!packet) return kSignalingRing;
  packet->offset += 4;
  for (int count = 0; count < kMaxTagCount; ++count) {
    __u8 type_and_length[2];
    if (bpf_skb_load_bytes(skb, packet->offset, type_and_length, sizeof(type_and_length))) break;
    packet->offset += type_and_length[0] <= kEndTag ? 1 : 2 + type_and_length[1];
    if (type_and_length[0] == kEndTag) return skip_ethernet(skb, packet);
  }
  return kSignalingRing;
}

static __always_inline bool is_stream_shed(const struct SharedState* state, const struct HookEndpoint* local,
                                           const struct HookEndpoint* remote, const __u8* payload) {
  const __be32 ssrc = *(const __be32*)(payload + 8);
  const __u32 timestamp = bpf_ntohl(*(const __be32*)(payload + 4));
  const __u64 stream_hash = hash_stream(local, remote, ssrc, state->instance_id);
  const struct ShedEntry* bucket = state->shed_entries[get_shed_bucket_index(stream_hash)];
  for (int index = 0; index < kShedBucketSize; ++index) {
    if (bucket[index].stream_hash != stream_hash) continue;
    const __u64 expiry_ns = bucket[index].expiry_ns;
    return timestamp - (__u32)(expiry_ns << 8) <= kShedWindowMask && bpf_ktime_get_ns() < expiry_ns;
  }
  return false;
}

// Applies the per-call filters of `local` to a datagram. `payload` has at least kRtpHeaderSize readable
// bytes.
static __always_inline int match_filters(const struct SharedState* state, const struct HookEndpoint* local,
                                         const struct HookEndpoint* remote, const __u8* payload) {
  const __u32 flags = get_filter_flags(state, local);
  const bool is_rtcp = (payload[1] & 0x60) == 0x40;  // RFC 5761: payload types 64 to 95.
  if ((flags & kShedFlag) && has_rtp_version(payload[0]) && !is_rtcp &&
      is_stream_shed(state, local, remote, payload)) {
    return kSkip;
  }
  return flags & kCaptureFlag ? kMediaRing : kUnmatchedRing;
}

__noinline int classify_media(const struct Packet* packet, const struct Chunk* chunk) {
  const struct SharedState* state = get_shared_state();
  if (!packet || !chunk || !state) return kUnmatchedRing;
  const int source_verdict = match_filters(state, &packet->source, &packet->destination, chunk->bytes);
  const int destination_verdict = match_filters(state, &packet->destination, &packet->source, chunk->bytes);
  return destination_verdict == kSkip || source_verdict == kUnmatchedRing ? destination_verdict
                                                                          : source_verdict;
}

__noinline int classify_udp(struct __sk_buff* skb, struct Packet* packet) {
  enum { kVxlanSize = 8, kGtpVersion1 = 0x30, kGtpUserData = 0xff };
  struct udphdr udp;
  if (!packet || !read_header(skb, packet, &udp, sizeof(udp))) return kSignalingRing;
  packet->source.port = udp.source;
  packet->destination.port = udp.dest;
  struct Chunk chunk = {};
  load_chunk(skb, packet->offset, packet->end, &chunk);
  const __u16 port = bpf_ntohs(udp.dest);
  if ((port == kVxlanPort || port == kLinuxVxlanPort) &&
      (chunk.bytes[0] & ~kVxlanGroupPolicyFlag) == kVxlanFlags) {
    packet->offset += kVxlanSize;
    // These ports are also in the media range of some gateways.
    if (skip_ethernet(skb, packet) == kEncapsulated) return kEncapsulated;
  }
  const __u32 first_word = bpf_ntohl(chunk.words[0]);
  if (port == kGtpPort && (chunk.bytes[0] & 0xf0) == kGtpVersion1 && chunk.bytes[1] == kGtpUserData &&
      (first_word & 0xffff) < bpf_ntohs(udp.len)) {
    return skip_gtp(skb, packet, chunk.bytes[0]);
  }
  // Version 0, with zeros in the reserved fields.
  if (port == kGenevePort && (first_word & 0xc03f0000) == 0 && chunk.bytes[7] == 0) {
    const __u16 type = first_word;
    if (type == ETH_P_TEB || type == ETH_P_IP || type == ETH_P_IPV6) {
      packet->offset += 8 + 4 * chunk.bytes[0];
      return type == ETH_P_TEB ? skip_ethernet(skb, packet) : kEncapsulated;
    }
  }
  // Version 1, a received or transmitted packet, and Ethernet.
  if (port == kTzspPort && (first_word & ~0x10000) == 0x01000001) return skip_tzsp(skb, packet);
  if (starts_with_binary_sip_prefix(&chunk)) return kSignalingRing;
  if (!starts_with_signaling(&chunk)) return classify_media(packet, &chunk);
  // A later datagram of an aggregate can belong to a call.
  return skb->gso_size == 0 && is_outside_call(skb, packet, first_word) ? kSkip : kSignalingRing;
}

// Only errors can belong to a call.
__noinline int classify_icmp(struct __sk_buff* skb, struct Packet* packet) {
  enum { kIpv4ErrorTypes = 1 << 3 | 1 << 4 | 1 << 5 | 1 << 11 | 1 << 12, kFirstIpv6InformationalType = 128 };
  __u8 type;
  if (!packet || !read_header(skb, packet, &type, sizeof(type))) return kSkip;
  if (packet->protocol == IPPROTO_ICMPV6) return type < kFirstIpv6InformationalType ? kSignalingRing : kSkip;
  return type < 16 && (kIpv4ErrorTypes >> type & 1) ? kSignalingRing : kSkip;
}

__noinline int classify_transport(struct __sk_buff* skb, struct Packet* packet) {
  if (!packet) return kSignalingRing;
  switch (packet->protocol) {
    case IPPROTO_UDP:
      return classify_udp(skb, packet);
    case IPPROTO_TCP:
      return classify_tcp(skb, packet);
    case IPPROTO_SCTP:
      return classify_sctp(skb, packet);
    case IPPROTO_ICMP:
    case IPPROTO_ICMPV6:
      return classify_icmp(skb, packet);
    case IPPROTO_GRE:
      return skip_gre(skb, packet);
    case IPPROTO_AH:
      return kSignalingRing;
    case IPPROTO_IPIP:
    case IPPROTO_IPV6:
      return kEncapsulated;
    case IPPROTO_IGMP:
      return kSkip;
    default:
      return kUnmatchedRing;
  }
}

// A zero `length` marks an aggregate above 64 KiB.
static __always_inline void set_packet_end(struct __sk_buff* skb, struct Packet* packet, __u32 start,
                                           __be16 length) {
  const __u32 end = start + bpf_ntohs(length);
  packet->end = length != 0 && end < skb->len ? end : skb->len;
}

static __always_inline __u64 hash_fragment(const struct Packet* packet, __u32 identification) {
  return hash_endpoint(&packet->source,
                       hash_endpoint(&packet->destination, (__u64)packet->protocol << 32 | identification));
}

__noinline int classify_ipv4(struct __sk_buff* skb, struct Packet* packet) {
  struct iphdr ip;
  if (!packet || !read_header(skb, packet, &ip, sizeof(ip))) return kSignalingRing;
  set_ipv4_address(&packet->source, ip.saddr);
  set_ipv4_address(&packet->destination, ip.daddr);
  set_packet_end(skb, packet, packet->offset - sizeof(ip), ip.tot_len);
  packet->offset += ip.ihl * 4 - sizeof(ip);
  packet->protocol = ip.protocol;
  if (ip.frag_off & bpf_htons(kIpv4FragmentOffset)) return get_cached_verdict(hash_fragment(packet, ip.id));
  if (ip.frag_off & bpf_htons(kIpv4MoreFragments)) packet->fragment_hash = hash_fragment(packet, ip.id);
  return classify_transport(skb, packet);
}

__noinline int classify_ipv6(struct __sk_buff* skb, struct Packet* packet) {
  enum { kFragmentOffset = 0xfff8 };
  struct ipv6hdr ip;
  if (!packet || !read_header(skb, packet, &ip, sizeof(ip))) return kSignalingRing;
  set_ipv6_address(&packet->source, &ip.saddr);
  set_ipv6_address(&packet->destination, &ip.daddr);
  set_packet_end(skb, packet, packet->offset, ip.payload_len);
  packet->protocol = ip.nexthdr;
  for (int count = 0; count <= kMaxExtensionHeaderCount; ++count) {
    const __u8 type = packet->protocol;
    if (type != IPPROTO_HOPOPTS && type != IPPROTO_ROUTING && type != IPPROTO_DSTOPTS &&
        type != IPPROTO_FRAGMENT) {
      return classify_transport(skb, packet);
    }
    struct {
      __u8 next_header;
      __u8 length;
      __be16 fragment_offset;
      __be32 identification;
    } extension;
    if (!read_header(skb, packet, &extension, sizeof(extension))) break;
    packet->protocol = extension.next_header;
    if (type != IPPROTO_FRAGMENT) {
      packet->offset += extension.length * 8;
    } else if (extension.fragment_offset & bpf_htons(kFragmentOffset)) {
      return get_cached_verdict(hash_fragment(packet, extension.identification));
    } else {
      packet->fragment_hash = hash_fragment(packet, extension.identification);
    }
  }
  return kSignalingRing;
}

static __always_inline int classify_ip(struct __sk_buff* skb, struct Packet* packet) {
  __u8 first_byte;
  if (bpf_skb_load_bytes(skb, packet->offset, &first_byte, sizeof(first_byte))) return kSkip;
  if (first_byte >> 4 == 4) return classify_ipv4(skb, packet);
  return first_byte >> 4 == 6 ? classify_ipv6(skb, packet) : kUnmatchedRing;
}

// While the process is stopped, the kernel would refuse the senders of its HEP listener.
__noinline int track_hep_sender(struct __sk_buff* skb, const struct Packet* packet) {
  struct SharedState* state = get_shared_state();
  if (!packet || !state) return 0;
  struct HepListenerState* listener = &state->hep_listener;
  if (listener->endpoint.port == 0 || packet->destination.port != listener->endpoint.port) return 0;
  for (int index = 0; index < 4; ++index) {
    if (packet->destination.address[index] != listener->endpoint.address[index]) return 0;
  }
  if (packet->protocol == IPPROTO_TCP && !listener->has_tcp_sender) listener->has_tcp_sender = 1;
  // An ICMP error makes a connected socket fail its next send. A link-layer broadcast causes none (RFC 1122
  // and RFC 4443), and still reaches a socket that has the port.
  if (packet->protocol == IPPROTO_UDP && !constants.is_egress && skb->pkt_type == PACKET_HOST)
    bpf_skb_change_type(skb, PACKET_BROADCAST);
  return 0;
}

// Returns a ring index or kSkip. Sets `is_plain_udp` for UDP that is neither a tunnel nor inside one.
static __always_inline int classify_frame(struct __sk_buff* skb, __u32 offset, bool* is_plain_udp) {
  struct Packet packet = {.offset = offset};
  int verdict = constants.is_ethernet ? skip_ethernet(skb, &packet) : kEncapsulated;
  for (int depth = 0; depth < kMaxIpHeaderCount && verdict == kEncapsulated; ++depth) {
    verdict = classify_ip(skb, &packet);
    *is_plain_udp = depth == 0 && packet.protocol == IPPROTO_UDP;
    if (depth == 0) track_hep_sender(skb, &packet);
  }
  if (verdict == kEncapsulated) verdict = kSignalingRing;
  if (packet.fragment_hash == 0) return verdict;
  // Every fragment is copied, because a cached verdict can be that of an older datagram with the same ID.
  if (verdict == kSkip) verdict = kUnmatchedRing;
  cache_verdict(packet.fragment_hash, verdict);
  return verdict;
}

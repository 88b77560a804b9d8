#pragma once

// Recognition of media over TCP by its content, because its first segments can precede a per-call filter.

#include "packet.h"

static __always_inline bool has_rtp_version(__u8 first_byte) { return first_byte >> 6 == 2; }

// True if `chunk`, the start of the segment's payload, starts with MRCPv2, MSRP, TURN, or RTP, STUN or DTLS
// in the framing of RFC 4571.
__noinline int starts_with_tcp_media(struct __sk_buff* skb, const struct Packet* packet,
                                     const struct Chunk* chunk) {
  enum { kStunCookie = 0x2112a442, kDtlsHandshake = 0x16fe, kMinRtcpSize = 8, kMaxFrameSize = 1500 };
  if (!packet || !chunk) return false;
  const __u32 first_word = bpf_ntohl(chunk->words[0]);
  const __u32 second_word = bpf_ntohl(chunk->words[1]);
  if (first_word == TEXT4('M', 'R', 'C', 'P') || first_word == TEXT4('M', 'S', 'R', 'P') ||
      second_word == kStunCookie || (second_word << 16 | bpf_ntohl(chunk->words[2]) >> 16) == kStunCookie) {
    return true;
  }
  const __u32 payload_size = packet->end - packet->offset;
  const __u32 channel_padding_size = payload_size - 4 - (first_word & 0xffff);
  if (first_word >> 30 == 1) return channel_padding_size < 4 && has_rtp_version(chunk->bytes[4]);
  const __u32 frame_size = first_word >> 16;
  if (frame_size < kMinRtcpSize || frame_size > kMaxFrameSize || frame_size + 2 > payload_size) return false;
  if (!has_rtp_version(chunk->bytes[2])) return (first_word & 0xffff) == kDtlsHandshake;
  if (frame_size + 2 == payload_size) return true;
  // The segment has a second frame, which must have the SSRC of the first.
  __be32 ssrcs[2];
  return bpf_skb_load_bytes(skb, packet->offset + 10, &ssrcs[0], sizeof(__be32)) == 0 &&
         bpf_skb_load_bytes(skb, packet->offset + frame_size + 12, &ssrcs[1], sizeof(__be32)) == 0 &&
         ssrcs[0] == ssrcs[1];
}

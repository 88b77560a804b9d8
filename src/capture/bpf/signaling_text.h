#pragma once

// Recognition of signaling by its content.

#include "packet.h"

enum { kMaxSipHeaderSize = 2048 };

static __always_inline bool starts_with_hep(const struct Chunk* chunk) {
  return chunk->words[0] == bpf_htonl(TEXT4('H', 'E', 'P', '3')) ||
         chunk->words[0] == bpf_htonl(TEXT4('E', 'E', 'P', '1'));
}

// True if `chunk` starts with a HEP v3 header, or with a printable token, a space and a printable character,
// as SIP, MGCP, rtpengine ng and rtpproxy messages do. Syslog ('<') and JSON ('{') are excluded.
__noinline int starts_with_signaling(const struct Chunk* chunk) {
  if (!chunk || chunk->bytes[0] == '<' || chunk->bytes[0] == '{' || chunk->bytes[0] == ' ') return false;
  if (starts_with_hep(chunk)) return true;
  if ((chunk->words[0] | chunk->words[1]) & 0x80808080) return false;
  for (__u32 index = 0; index < kChunkSize - 1; ++index) {
    const __u8 byte = chunk->bytes[index];
    if (byte == ' ') return chunk->bytes[index + 1] >= ' ' && chunk->bytes[index + 1] <= '~';
    if (byte > '~' || (byte < ' ' && byte != '\r' && byte != '\n')) return false;
  }
  return false;
}

// True if `chunk` can start with a header of PROXY protocol version 2, or of HEP version 1 or 2.
__noinline int starts_with_binary_sip_prefix(const struct Chunk* chunk) {
  if (!chunk) return false;
  const __u8 version = chunk->bytes[0];
  const __u8 family = chunk->bytes[2];
  const __u8 protocol = chunk->bytes[3];
  // The families are IPv4 and the IPv6 of Linux and FreeBSD. The protocols are TCP, UDP, TLS and SCTP.
  return chunk->words[1] == bpf_htonl(TEXT4(0, '\r', '\n', 'Q')) ||
         ((version == 1 || version == 2) && (family == 2 || family == 10 || family == 28) &&
          (protocol == 6 || protocol == 17 || protocol == 22 || protocol == 132));
}

enum { kOtherHeader, kHeaderName, kToHeader, kCallIdHeader, kCseqHeader };

// Text is held as its last eight bytes, in lower case and without white space.
struct SipScan {
  __u64 text;
  __u64 cseq_text;
  __u64 call_id_hash;
  __u8 header;
  bool is_at_line_start;
  bool has_to_tag;
  bool is_complete;
};

static __always_inline __u8 identify_header(__u64 name) {
  if (name == TEXT4(0, 't', 'o', ':') || name == TEXT4(0, 0, 't', ':')) return kToHeader;
  if (name == TEXT8('c', 'a', 'l', 'l', '-', 'i', 'd', ':') || name == TEXT4(0, 0, 'i', ':'))
    return kCallIdHeader;
  return name == TEXT8(0, 0, 0, 'c', 's', 'e', 'q', ':') ? kCseqHeader : kOtherHeader;
}

static __always_inline void scan_sip_byte(struct SipScan* scan, __u8 byte) {
  if (byte == '\r' || scan->is_complete) return;
  const bool was_at_line_start = scan->is_at_line_start;
  scan->is_at_line_start = byte == '\n';
  if (byte <= ' ') {
    scan->is_complete = was_at_line_start && byte == '\n';
    return;
  }
  if (was_at_line_start) {
    scan->header = kHeaderName;
    scan->text = 0;
  }
  scan->text = scan->text << 8 | byte | 0x20;
  if (scan->header == kHeaderName) {
    if (byte == ':') scan->header = identify_header(scan->text);
  } else if (scan->header == kToHeader) {
    if (scan->text << 24 == TEXT8(';', 't', 'a', 'g', '=', 0, 0, 0)) scan->has_to_tag = true;
  } else if (scan->header == kCallIdHeader) {
    scan->call_id_hash = mix_hash(scan->call_id_hash, byte);
  } else if (scan->header == kCseqHeader) {
    scan->cseq_text = scan->text;
  }
}

__noinline int scan_sip_chunk(const struct Chunk* chunk, struct SipScan* scan) {
  if (!chunk || !scan) return true;
  for (__u32 index = 0; index < kChunkSize; ++index) scan_sip_byte(scan, chunk->bytes[index]);
  return scan->is_complete;
}

static __always_inline bool has_non_call_method(__u64 cseq_text) {
  return cseq_text << 8 == TEXT8('o', 'p', 't', 'i', 'o', 'n', 's', 0) ||
         cseq_text << 8 == TEXT8('p', 'u', 'b', 'l', 'i', 's', 'h', 0) ||
         cseq_text == TEXT8('r', 'e', 'g', 'i', 's', 't', 'e', 'r') ||
         cseq_text == TEXT8('u', 'b', 's', 'c', 'r', 'i', 'b', 'e');
}

// True for a SIP datagram that provably belongs to no call: an OPTIONS, REGISTER, SUBSCRIBE or PUBLISH
// request without a To tag, or a response to such a request. `first_word` is the start of the payload.
__noinline int is_outside_call(struct __sk_buff* skb, const struct Packet* packet, __u32 first_word) {
  const struct SharedState* state = get_shared_state();
  if (!packet || !state) return false;
  const bool is_response = first_word == TEXT4('S', 'I', 'P', '/');
  if (!is_response && first_word != TEXT4('O', 'P', 'T', 'I') && first_word != TEXT4('R', 'E', 'G', 'I') &&
      first_word != TEXT4('S', 'U', 'B', 'S') && first_word != TEXT4('P', 'U', 'B', 'L')) {
    return false;
  }
  struct SipScan scan = {.call_id_hash = state->instance_id};
  struct Chunk chunk = {};
  for (__u32 offset = 0; offset < kMaxSipHeaderSize && packet->offset + offset < packet->end;
       offset += kChunkSize) {
    load_chunk(skb, packet->offset + offset, packet->end, &chunk);
    if (scan_sip_chunk(&chunk, &scan)) break;
  }
  if (!scan.is_complete || !has_non_call_method(scan.cseq_text)) return false;
  const __u64 transaction_hash = mix_hash(scan.call_id_hash, scan.cseq_text);
  if (is_response) return get_cached_verdict(transaction_hash) == kSkip;
  cache_verdict(transaction_hash, scan.has_to_tag ? kSignalingRing : kSkip);
  return !scan.has_to_tag;
}

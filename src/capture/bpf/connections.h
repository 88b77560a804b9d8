#pragma once

// Classification of TCP and SCTP. A connection is copied in full from the first segment that holds signaling
// or media, or from its start if it uses the standard SIP port.

#include <linux/in.h>
#include <linux/tcp.h>

#include "signaling_text.h"
#include "tcp_media.h"

enum {
  kSipPort = 5060,
  kSipOverTlsPort = 5061,
  kSecureTurnPort = 5349,
  kH248TextPort = 2944,
  kH248BinaryPort = 2945,
  kMasked16BitLength = 0x80 | 126,  // The second byte of a WebSocket frame.
  // Every SIP message has "SIP/2.0" in its start line, so this many consecutive bytes without it are not SIP.
  kProbeBudget = 16384,
  kProbeWindowNs = 500 * 1000 * 1000,
  // A connection in signaling_flows is scanned again after this many bytes, and removed if as many further
  // bytes hold no signaling. That bounds the effect of a bulk transfer that quotes a SIP message.
  kConfirmationInterval = 1 << 20,
  // One segment of ciphertext can resemble media, so a second one must follow within this many bytes.
  kFirstMediaConfirmationInterval = 1 << 18,
  kMediaFlowFlag = 1 << 30,  // In a value of signaling_flows.
};

struct VersionSearch {
  __u64 text;  // The last eight bytes.
};

__noinline int find_version_in_chunk(const struct Chunk* chunk, struct VersionSearch* search) {
  if (!chunk || !search) return false;
  __u64 text = search->text;
  for (__u32 index = 0; index < kChunkSize; ++index) {
    text = text << 8 | chunk->bytes[index];
    if (text << 8 == TEXT8('S', 'I', 'P', '/', '2', '.', '0', 0)) return true;
    // The media type and the WebSocket subprotocols of rtpengine's ng protocol.
    if (text == TEXT8('n', 'g', 'i', 'n', 'e', '-', 'n', 'g') ||
        text == TEXT8('.', 'r', 't', 'p', 'e', 'n', 'g', 'i'))
      return true;
    // The packet length and the generic vendor of the first chunk follow the version of HEP.
    if ((text & ~0xffff0000ull) == TEXT8('H', 'E', 'P', '3', 0, 0, 0, 0)) return true;
  }
  search->text = text;
  return false;
}

// Searches at most the first kProbeBudget bytes of the payload for the version of SIP, HEP or ng.
__noinline int contains_version(struct __sk_buff* skb, const struct Packet* packet) {
  if (!packet) return false;
  struct VersionSearch search = {};
  struct Chunk chunk = {};
  for (__u32 offset = 0; offset < kProbeBudget && packet->offset + offset < packet->end;
       offset += kChunkSize) {
    load_chunk(skb, packet->offset + offset, packet->end, &chunk);
    if (find_version_in_chunk(&chunk, &search)) return true;
  }
  return false;
}

// True if `chunk` starts with a masked WebSocket frame (RFC 6455) whose payload starts with a SIP start line.
__noinline int starts_with_masked_sip(const struct Chunk* chunk) {
  if (!chunk || (chunk->bytes[0] & 0x7c) != 0 || chunk->bytes[1] != kMasked16BitLength) return false;
  switch (bpf_ntohl(chunk->words[1] ^ chunk->words[2])) {
    case TEXT4('S', 'I', 'P', '/'):
    case TEXT4('I', 'N', 'V', 'I'):
    case TEXT4('A', 'C', 'K', ' '):
    case TEXT4('B', 'Y', 'E', ' '):
    case TEXT4('C', 'A', 'N', 'C'):
    case TEXT4('P', 'R', 'A', 'C'):
    case TEXT4('U', 'P', 'D', 'A'):
    case TEXT4('I', 'N', 'F', 'O'):
    case TEXT4('R', 'E', 'F', 'E'):
    case TEXT4('N', 'O', 'T', 'I'):
    case TEXT4('M', 'E', 'S', 'S'):
    case TEXT4('O', 'P', 'T', 'I'):
    case TEXT4('R', 'E', 'G', 'I'):
    case TEXT4('S', 'U', 'B', 'S'):
      return true;
    default:
      return false;
  }
}

// True if the first token of `chunk` is followed by a SIP or tel URI, or by the dictionary of an ng message.
// Unlike starts_with_signaling, it is false for HTTP and other text protocols.
__noinline int starts_with_request(const struct Chunk* chunk) {
  if (!chunk || !starts_with_signaling(chunk)) return false;
  if (starts_with_hep(chunk)) return true;
  for (__u32 index = 0; index < kChunkSize - 3; ++index) {
    const __u8* next = &chunk->bytes[index + 1];
    if (chunk->bytes[index] != ' ') continue;
    const __u32 scheme = TEXT4(0, next[0], next[1], next[2]) | 0x202020;
    return scheme == TEXT4(0, 's', 'i', 'p') || scheme == TEXT4(0, 't', 'e', 'l') ||
           (next[0] == '{' && next[1] <= '"') ||
           (next[0] == 'd' && next[1] <= '9' && next[2] <= ':' && next[1] > '0');
  }
  return false;
}

// True if the payload starts with a WebSocket frame that holds an ng message. Overwrites `chunk`, which has
// the start of the payload.
__noinline int starts_with_websocket_ng(struct __sk_buff* skb, const struct Packet* packet,
                                        struct Chunk* chunk) {
  if (!packet || !chunk) return false;
  const bool is_masked = chunk->bytes[1] >= 0x80;
  const __u32 offset = packet->offset + ((chunk->bytes[1] & 0x7f) == 126 ? 4 : 2);
  load_chunk(skb, offset, packet->end, chunk);
  if (is_masked) {
    const __u32 mask = chunk->words[0];
    for (__u32 index = 1; index < kChunkSize / 4; ++index)
      chunk->words[index - 1] = chunk->words[index] ^ mask;
  }
  // Without a cookie, the dictionary starts with "call-id" or "command".
  const __u32 first_word = bpf_ntohl(chunk->words[0]);
  const __u32 second_word = bpf_ntohl(chunk->words[1]);
  return first_word == TEXT4('d', '7', ':', 'c') ||
         (first_word == TEXT4('{', '"', 'c', 'a') && second_word == TEXT4('l', 'l', '-', 'i')) ||
         (first_word == TEXT4('{', '"', 'c', 'o') && second_word == TEXT4('m', 'm', 'a', 'n'));
}

// True for a segment with only the header of a masked WebSocket frame, or its start, whose payload cannot be
// recognized.
static __always_inline bool is_masked_frame_header(const struct Packet* packet, const struct Chunk* chunk) {
  const __u32 size = packet->end - packet->offset;
  return size < 12 && (chunk->bytes[0] == 0x81 || chunk->bytes[0] == 0x82) &&
         (size == 1 || chunk->bytes[1] == kMasked16BitLength);
}

// True if masked ping or pong frames precede a masked SIP message. Overwrites `chunk`, which has the start of
// the payload.
__noinline int has_sip_after_control_frames(struct __sk_buff* skb, const struct Packet* packet,
                                            struct Chunk* chunk) {
  enum { kPing = 0x89, kPong = 0x8a, kMaskedHeaderSize = 6, kMaxFrameCount = 4 };
  if (!packet || !chunk) return false;
  __u32 offset = packet->offset;
  for (__u32 count = 0; count < kMaxFrameCount; ++count) {
    if ((chunk->bytes[0] != kPing && chunk->bytes[0] != kPong) || chunk->bytes[1] < 0x80) break;
    offset += kMaskedHeaderSize + (chunk->bytes[1] & 0x7f);
    if (offset >= packet->end) return false;
    load_chunk(skb, offset, packet->end, chunk);
  }
  return starts_with_masked_sip(chunk);
}

// `chunk` has the start of the payload, also afterwards if the result is false.
static __always_inline bool starts_with_message(struct __sk_buff* skb, const struct Packet* packet,
                                                struct Chunk* chunk) {
  if (starts_with_request(chunk) || starts_with_masked_sip(chunk)) return true;
  if (chunk->words[0] == bpf_htonl(TEXT4('P', 'O', 'S', 'T')))
    return chunk->words[1] == bpf_htonl(TEXT4(' ', '/', 'n', 'g'));
  if (chunk->bytes[0] == 0x81 || chunk->bytes[0] == 0x82) {
    if (starts_with_websocket_ng(skb, packet, chunk) || starts_with_request(chunk)) return true;
  } else if (chunk->bytes[0] == 0x89 || chunk->bytes[0] == 0x8a) {
    if (has_sip_after_control_frames(skb, packet, chunk)) return true;
  } else {
    return false;
  }
  load_chunk(skb, packet->offset, packet->end, chunk);
  return false;
}

static __always_inline bool has_port(const struct Packet* packet, __u16 port) {
  return packet->source.port == bpf_htons(port) || packet->destination.port == bpf_htons(port);
}

// True for the segments in which identify_unreadable_signaling can find a compressed WebSocket frame or
// H.248, and for those of is_encrypted_turn.
__noinline int is_unreadable_signaling(const struct Packet* packet, const struct Chunk* chunk) {
  enum { kTlsApplicationData = 0x17 };
  if (!packet || !chunk) return false;
  const __u32 size = packet->end - packet->offset;
  if (has_port(packet, kH248TextPort) || has_port(packet, kH248BinaryPort)) return true;
  if (has_port(packet, kSecureTurnPort)) return chunk->bytes[0] == kTlsApplicationData;
  const __u32 opcode = chunk->bytes[0] & 0x7f;
  const __u32 length = chunk->bytes[1] & 0x7f;
  const __u32 frame_size = length == 126 ? 4 + (chunk->bytes[2] << 8 | chunk->bytes[3]) : 2 + length;
  return (opcode == 0x41 || opcode == 0x42) && frame_size + 4 * (chunk->bytes[1] >> 7) == size;
}

// True for ASCII text that is too short for starts_with_request to recognize as the start of a SIP message.
static __always_inline bool is_short_text(const struct Chunk* chunk, __u32 payload_size) {
  return payload_size < sizeof("SUBSCRIBE sip") - 1 && chunk->bytes[0] >= '\n' &&
         !((chunk->words[0] | chunk->words[1] | chunk->words[2]) & 0x80808080);
}

// True if the last bytes of the packet are ASCII text. Overwrites `chunk`.
static __always_inline bool ends_with_text(struct __sk_buff* skb, const struct Packet* packet,
                                           struct Chunk* chunk) {
  load_chunk(skb, packet->end - 8, packet->end, chunk);
  return is_short_text(chunk, 8);
}

// True if `chunk` has 20 consecutive bytes that can be ASCII text, plain or under the four-byte mask of a
// WebSocket frame. The zeros after a short payload count as text, and other binary fill does not.
__noinline int has_maskable_text(const struct Chunk* chunk) {
  if (!chunk) return false;
  for (__u32 index = 0; index + 4 < kChunkSize / 4; ++index) {
    const __u32* words = &chunk->words[index];
    const __u32 differences =
        (words[0] ^ words[1]) | (words[0] ^ words[2]) | (words[0] ^ words[3]) | (words[0] ^ words[4]);
    const bool is_fill = differences == 0 && words[0] >> 8 == (words[0] & 0xffffff);
    if (((is_fill ? words[0] : differences) & 0x80808080) == 0) return true;
  }
  return false;
}

// The segment that identifies a connection's first message can follow other parts of it, if it is cut or
// reordered. Returns true for text in the first kProbeBudget bytes, unless the connection is TLS or HTTP.
// `chunk` has the start of the payload.
__noinline int may_be_in_first_message(const struct Chunk* chunk, __u32 payload_size,
                                       struct FlowProbe* probe) {
  if (!chunk || !probe) return false;
  const __u32 first_word = bpf_ntohl(chunk->words[0]);
  const bool is_response = first_word == TEXT4('H', 'T', 'T', 'P');
  // The content types 20 to 23, and the versions 3.0 to 3.3.
  const bool is_tls_record = (first_word & 0xfcfffc00) == TEXT4(20, 3, 0, 0);
  if (is_response || is_tls_record || first_word == TEXT4('G', 'E', 'T', ' ') ||
      first_word == TEXT4('P', 'O', 'S', 'T') || first_word == TEXT4('P', 'U', 'T', ' ')) {
    const bool is_upgrade = is_response && chunk->words[2] == bpf_htonl(TEXT4(' ', '1', '0', '1'));
    probe->initial_size = is_upgrade ? 0 : kProbeBudget;
    return false;
  }
  if (probe->initial_size >= kProbeBudget) return false;
  probe->initial_size += payload_size;
  return has_maskable_text(chunk);
}

// Scans the segment if the connection has budget left, and records in `probe` if any of it was not scanned.
static __always_inline bool probe_segment(struct __sk_buff* skb, const struct Packet* packet,
                                          struct FlowProbe* probe, __u64 time_ns) {
  if (time_ns - probe->window_start_ns > kProbeWindowNs) {
    probe->window_start_ns = time_ns;
    probe->scanned_size = 0;
  }
  const __u32 payload_size = packet->end - packet->offset;
  const bool has_budget = probe->scanned_size < kProbeBudget;
  if (has_budget && contains_version(skb, packet)) return true;
  if (has_budget) probe->scanned_size += payload_size;
  if (!has_budget || payload_size > kProbeBudget) probe->last_unscanned_ns = time_ns;
  return false;
}

static __always_inline bool is_port_excluded(const struct SharedState* state, __be16 port) {
  const __u32 index = bpf_ntohs(port);
  __u64 byte_index = index / 8;
  barrier_var(byte_index);
  return state->excluded_tcp_ports[byte_index % (kPortCount / 8)] >> index % 8 & 1;
}

// Classifies the non-empty payload of a connection that is not in signaling_flows.
__noinline int classify_unknown_connection(struct __sk_buff* skb, const struct Packet* packet,
                                           __u64 flow_hash) {
  struct SharedState* state = get_shared_state();
  if (!packet || !state) return kSignalingRing;
  struct Chunk chunk = {};
  load_chunk(skb, packet->offset, packet->end, &chunk);
  const bool has_message = starts_with_message(skb, packet, &chunk);
  if (!has_message && packet->protocol == IPPROTO_TCP &&
      (is_port_excluded(state, packet->source.port) || is_port_excluded(state, packet->destination.port))) {
    return kSkip;
  }
  if (packet->protocol == IPPROTO_TCP && starts_with_tcp_media(skb, packet, &chunk)) {
    const __u32 flow_state = kMediaFlowFlag | (2 * kConfirmationInterval - kFirstMediaConfirmationInterval);
    bpf_map_update_elem(&signaling_flows, &flow_hash, &flow_state, BPF_ANY);
    return kMediaRing;
  }
  struct FlowProbe* probe = bpf_map_lookup_elem(&flow_probes, &flow_hash);
  if (!probe) {
    const struct FlowProbe new_probe = {};
    bpf_map_update_elem(&flow_probes, &flow_hash, &new_probe, BPF_NOEXIST);
    probe = bpf_map_lookup_elem(&flow_probes, &flow_hash);
    if (!probe) return kSignalingRing;
  }
  const __u64 time_ns = bpf_ktime_get_ns();
  const __u64 join_end_ns = state->attached_since_ns + kMaxJoinDelaySeconds * 1000000000ull;
  if (!has_message && !is_masked_frame_header(packet, &chunk) &&
      !probe_segment(skb, packet, probe, time_ns)) {
    if (is_unreadable_signaling(packet, &chunk)) return kUnmatchedRing;
    if (is_short_text(&chunk, packet->end - packet->offset)) return kSignalingRing;
    if (may_be_in_first_message(&chunk, packet->end - packet->offset, probe)) return kUnmatchedRing;
    const bool may_hide_message = probe->last_unscanned_ns == time_ns && time_ns < join_end_ns;
    return may_hide_message && ends_with_text(skb, packet, &chunk) ? kUnmatchedRing : kSkip;
  }
  // A SIP connection exceeds the budget only if the hook joined it inside a large body. Skipped segments may
  // then have held further messages. Any other connection that does so, such as a database's, merely quotes
  // SIP.
  if (probe->last_unscanned_ns != 0 && probe->last_unscanned_ns < join_end_ns)
    count_drop(state, kSignalingRing, probe->last_unscanned_ns);
  probe->last_unscanned_ns = probe->initial_size = 0;
  const __u32 unconfirmed_size = 0;
  bpf_map_update_elem(&signaling_flows, &flow_hash, &unconfirmed_size, BPF_ANY);
  return kSignalingRing;
}

__noinline int confirm_flow(struct __sk_buff* skb, const struct Packet* packet, __u64 flow_hash,
                            __u32* flow_state) {
  if (!packet || !flow_state || packet->offset >= packet->end) return 0;
  *flow_state += packet->end - packet->offset;
  const __u32 unconfirmed_size = *flow_state & ~kMediaFlowFlag;
  if (unconfirmed_size < kConfirmationInterval) return 0;
  struct Chunk chunk = {};
  load_chunk(skb, packet->offset, packet->end, &chunk);
  if (starts_with_message(skb, packet, &chunk) || contains_version(skb, packet)) {
    *flow_state = 0;
  } else if (starts_with_tcp_media(skb, packet, &chunk)) {
    *flow_state &= kMediaFlowFlag;
  } else if (unconfirmed_size >= 2 * kConfirmationInterval) {
    bpf_map_delete_elem(&signaling_flows, &flow_hash);
  }
  return 0;
}

__noinline int has_sip_tls_port(const struct Packet* packet) {
  const struct SharedState* state = get_shared_state();
  if (!packet || !state) return false;
  for (int index = 0; index < kMaxSipTlsPortCount && state->sip_tls_ports[index] != 0; ++index) {
    if (has_port(packet, bpf_ntohs(state->sip_tls_ports[index]))) return true;
  }
  return has_port(packet, kSipOverTlsPort);
}

// Classifies a segment whose payload starts at packet->offset.
static __always_inline int classify_connection(struct __sk_buff* skb, const struct Packet* packet,
                                               const struct SharedState* state) {
  if (packet->source.port == bpf_htons(kSipPort) || packet->destination.port == bpf_htons(kSipPort)) {
    return kSignalingRing;
  }
  // The absence of a TLS record is evidence, so a drop of one must be a loss of signaling. An empty segment
  // shows a record that the capture lacks.
  if (has_sip_tls_port(packet)) return kSignalingRing;
  const __u64 flow_hash = hash_endpoint(&packet->source, state->instance_id) +
                          hash_endpoint(&packet->destination, state->instance_id);
  __u32* flow_state = bpf_map_lookup_elem(&signaling_flows, &flow_hash);
  if (flow_state) {
    const int ring = *flow_state & kMediaFlowFlag ? kMediaRing : kSignalingRing;
    confirm_flow(skb, packet, flow_hash, flow_state);
    return ring;
  }
  return packet->offset < packet->end ? classify_unknown_connection(skb, packet, flow_hash) : kSkip;
}

static __always_inline int classify_tcp(struct __sk_buff* skb, struct Packet* packet) {
  const struct SharedState* state = get_shared_state();
  struct tcphdr tcp;
  if (!state || !read_header(skb, packet, &tcp, sizeof(tcp))) return kSignalingRing;
  packet->source.port = tcp.source;
  packet->destination.port = tcp.dest;
  packet->offset += tcp.doff * 4 - sizeof(tcp);
  return classify_connection(skb, packet, state);
}

static __always_inline int classify_sctp(struct __sk_buff* skb, struct Packet* packet) {
  const struct SharedState* state = get_shared_state();
  __be16 common_header[6];
  if (!state || !read_header(skb, packet, common_header, sizeof(common_header))) return kSignalingRing;
  packet->source.port = common_header[0];
  packet->destination.port = common_header[1];
  return classify_connection(skb, packet, state);
}

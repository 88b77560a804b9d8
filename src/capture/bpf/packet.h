#pragma once

// Functions that are not static are verified once, independently of their callers, which keeps the load time
// short. The verifier requires them to check their pointer parameters for null.
//
// Linux 6.1 allows 8 nested calls and 512 bytes of stack, and rounds each frame up to 32 bytes. Newer kernels
// accept more, so check every change with scripts/test-on-kernel.

#include "maps.h"

// The innermost IP packet parsed so far.
struct Packet {
  struct HookEndpoint source;
  struct HookEndpoint destination;
  __u64 fragment_hash;  // Nonzero if the packet, or a tunnel packet around it, is a first fragment.
  __u32 offset;         // Of the first unparsed byte in the frame.
  __u32 end;            // The offset after the last byte of the IP packet.
  __u8 protocol;
};

enum { kChunkSize = 64 };

struct Chunk {
  union {
    __u8 bytes[kChunkSize];
    __u32 words[kChunkSize / 4];
  };
} __attribute__((aligned(8)));

#define TEXT4(a, b, c, d) ((__u32)(a) << 24 | (b) << 16 | (c) << 8 | (d))
#define TEXT8(a, b, c, d, e, f, g, h) ((__u64)TEXT4(a, b, c, d) << 32 | TEXT4(e, f, g, h))

// Loads the bytes of the frame from `offset`, with zeros in place of those from `end`.
__noinline int load_chunk(struct __sk_buff* skb, __u32 offset, __u32 end, struct Chunk* chunk) {
  if (!chunk) return 0;
  __builtin_memset(chunk, 0, sizeof(*chunk));
  if (offset >= end) return 0;
  __u64 size = end - offset;
  barrier_var(size);
  if (size > kChunkSize) size = kChunkSize;
  barrier_var(size);
  // Linux 6.1 derives no lower bound from a comparison with zero.
  size = ((size - 1) & (kChunkSize - 1)) + 1;
  return bpf_skb_load_bytes(skb, offset, chunk->bytes, size);
}

// Loads `size` bytes at packet->offset and advances the offset past them.
static __always_inline bool read_header(struct __sk_buff* skb, struct Packet* packet, void* header,
                                        __u32 size) {
  packet->offset += size;
  return bpf_skb_load_bytes(skb, packet->offset - size, header, size) == 0;
}

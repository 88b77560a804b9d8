#pragma once

// Copies frames into the shards of the media ring. Unlike a BPF ring buffer, a shard needs no helper call,
// and no atomic instruction after the copy, which would wait for the copy's cache misses. A CPU that finds a
// shard locked uses another one, so the hook never waits.

#include "ring_buffers.h"

enum { kCopyUnit = 32, kMaxSmallFrameSize = 12 * kCopyUnit };
// A shard with space for this frame is not marked as full when it refuses a larger one.
enum { kMaxOrdinaryFrameSize = 1500 };

enum ReservationResult { kReserved, kShardLocked, kShardFull };

struct Reservation {
  struct MediaShard* shard;
  struct RecordHeader* record;
  __u64 start_offset;
  __u64 end_offset;
};

static __always_inline struct MediaShard* get_shard(__u32 shard_index) {
  struct SharedState* state = get_shared_state();
  return state ? &state->media_shards[shard_index % kMediaShardCount] : NULL;
}

static __always_inline __u8* get_shard_element(__u32 shard_index, __u32 offset) {
  const __u32 shard_size = constants.media_shard_size;
  const __u32 element_index = (shard_index % kMediaShardCount * shard_size + (offset & (shard_size - 1))) >>
                              constants.media_element_shift;
  return bpf_map_lookup_elem(&media_ring, &element_index);
}

// Returns the first shard that is not known to be full, starting at the CPU's own.
static __always_inline __u32 select_shard(void) {
  const __u32 own_index = bpf_get_smp_processor_id();
  const volatile struct MediaShard* own_shard = get_shard(own_index);
  return own_index + (own_shard ? own_shard->full_shard_count : 0);
}

// If the result is kReserved, the shard is locked until unlock_shard.
static __always_inline enum ReservationResult reserve_record(__u32 shard_index, __u32 frame_size,
                                                             struct Reservation* reservation) {
  struct MediaShard* shard = get_shard(shard_index);
  if (!shard) return kShardFull;
  const __u64 shard_size = constants.media_shard_size;
  const __u64 record_size = sizeof(struct RecordHeader) + frame_size;
  const __u64 offset = *(volatile __u64*)&shard->write_offset & ~(__u64)kShardLockBit;
  const __u64 end_offset = offset + BPF_RINGBUF_HDR_SZ + (record_size + 7) / 8 * 8;
  const __u64 released_offset = *(volatile __u64*)&shard->released_offset;
  if (end_offset > released_offset + shard_size) return kShardFull;
  __u8* element = get_shard_element(shard_index, offset);
  if (!element) return kShardFull;
  if (__sync_val_compare_and_swap(&shard->write_offset, offset, offset | kShardLockBit) != offset) {
    return kShardLocked;
  }
  __u64* size_field = (__u64*)(element + (offset & ((1ull << constants.media_element_shift) - 8)));
  *size_field = record_size;
  *reservation = (struct Reservation){shard, (struct RecordHeader*)(size_field + 1), offset, end_offset};
  return kReserved;
}

// Makes the bytes before `write_offset` visible to the process.
static __always_inline void unlock_shard(struct MediaShard* shard, __u64 write_offset) {
#ifdef HOST_x86_64
  // Every store has release semantics here. BPF has an instruction for that only since Linux 6.15.
  asm volatile("" ::: "memory");
  *(volatile __u64*)&shard->write_offset = write_offset;
#else
  __sync_lock_test_and_set(&shard->write_offset, write_offset);
#endif
}

static __always_inline void copy_unit(__u8* destination, const __u8* source) {
#pragma unroll
  for (__u32 offset = 0; offset < kCopyUnit; offset += sizeof(__u64)) {
    *(__u64*)(destination + offset) = *(const __u64*)(source + offset);
  }
}

// Copies a frame of at most kMaxSmallFrameSize contiguous bytes without a helper call. Returns false for
// other frames, and if the shard is locked or full.
static __always_inline bool copy_small_udp_frame(struct __sk_buff* skb, __u32 shard_index, __u64 time_ns) {
  if (get_frame_offset(skb) != 0) return false;
  const __u8* frame = (void*)(long)skb->data;
  const __u8* end = (void*)(long)skb->data_end;
  __u64 last_offset = skb->len - (__u64)kCopyUnit;
  barrier_var(last_offset);
  if (last_offset > kMaxSmallFrameSize - kCopyUnit) return false;
  const __u8* last_unit = frame + last_offset;
  barrier_var(last_unit);
  if (last_unit + kCopyUnit > end) return false;

  struct Reservation reservation;
  if (reserve_record(shard_index, skb->len, &reservation) != kReserved) return false;
  write_record_header(skb, reservation.record, time_ns, true);
  __u8* destination = (__u8*)(reservation.record + 1);
#pragma unroll
  for (__u32 offset = 0; offset < kMaxSmallFrameSize - kCopyUnit; offset += kCopyUnit) {
    if (frame + offset + kCopyUnit > end) break;
    copy_unit(destination + offset, frame + offset);
  }
  copy_unit(destination + last_offset, last_unit);
  unlock_shard(reservation.shard, reservation.end_offset);
  return true;
}

// Returns a ReservationResult, which is kReserved if the frame was copied.
__noinline int copy_to_shard(struct __sk_buff* skb, __u32 shard_index, __u64 time_ns, int is_plain_udp) {
  struct Reservation reservation;
  const enum ReservationResult result = reserve_record(shard_index, get_frame_size(skb), &reservation);
  if (result != kReserved) return result;
  write_record_header(skb, reservation.record, time_ns, is_plain_udp);
  const bool is_loaded = load_frame(skb, reservation.record, kMaxShardFrameSize);
  unlock_shard(reservation.shard, is_loaded ? reservation.end_offset : reservation.start_offset);
  return is_loaded ? kReserved : kShardFull;
}

// Media overflows into the unmatched ring, but leaves the last quarter of it for new calls.
static __always_inline bool can_media_overflow(void) {
  const __u32 ring = kUnmatchedRing;
  void* buffer = bpf_map_lookup_elem(&ring_buffers, &ring);
  return buffer &&
         bpf_ringbuf_query(buffer, BPF_RB_AVAIL_DATA) < bpf_ringbuf_query(buffer, BPF_RB_RING_SIZE) / 4 * 3;
}

// Uses the first unlocked shard with space, starting at the CPU's own, so one CPU can fill the whole media
// ring. Returns false if the frame is dropped.
__noinline int copy_to_free_shard(struct __sk_buff* skb, __u64 time_ns, int is_plain_udp) {
  const __u32 own_index = bpf_get_smp_processor_id();
  struct MediaShard* own_shard = get_shard(own_index);
  if (!own_shard) return false;
  __u32* full_shard_count = &own_shard->full_shard_count;
  const __u32 first_distance = *full_shard_count;
#pragma unroll
  for (__u32 distance = 0; distance < kMediaShardCount; ++distance) {
    if (distance < first_distance) continue;
    const int result = copy_to_shard(skb, own_index + distance, time_ns, is_plain_udp);
    if (result == kReserved) return true;
    if (result == kShardFull && skb->len <= kMaxOrdinaryFrameSize && *full_shard_count == distance) {
      *full_shard_count = distance + 1;
    }
  }
  return can_media_overflow() && copy_to_ring_buffer(skb, kUnmatchedRing, time_ns, is_plain_udp);
}

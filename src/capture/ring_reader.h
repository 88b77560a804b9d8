#pragma once

#include <linux/bpf.h>

#include "base/bytes.h"
#include "capture/pin_directory.h"

namespace callcap {

// Reads a BPF ring buffer or a media shard in place. Unlike libbpf's consumer, it separates reading a record
// from releasing it. Offsets count bytes since the ring was created.
class RingReader {
 public:
  // `pinned` must outlive the reader. `buffer_index` is below hook::kBufferCount.
  static StatusOr<RingReader> open_buffer(const PinnedMaps& pinned, size_t buffer_index);
  static StatusOr<RingReader> open_ring_buffer(int map_descriptor, size_t size);

  uint64_t get_read_offset() const { return read_offset_; }
  bool contains_offset(uint64_t offset) const {
    return *released_offset_ <= offset && offset <= load_write_offset();
  }
  void seek_offset(uint64_t offset) { read_offset_ = offset; }
  // Lets the hook overwrite the records before `offset`.
  void release_offset(uint64_t offset);
  // For a media shard only.
  void clear_full_shard_count() { shard_->full_shard_count = 0; }
  // The unreleased share of the ring, from 0 to 1.
  double get_fill() const;

  // Makes the records reserved so far available to get_record.
  void refresh_end_offset() {
    end_offset_ = load_write_offset();
    load_record();
  }
  // The record at the read offset, or null if there is none or the hook is still writing it.
  const hook::RecordHeader* get_record() const { return record_; }
  bool is_record_busy() const { return record_ == nullptr && read_offset_ < end_offset_; }
  void skip_record() {
    read_offset_ = next_offset_;
    load_record();
  }

 private:
  uint64_t load_write_offset() const {
    return __atomic_load_n(write_offset_, __ATOMIC_ACQUIRE) & ~uint64_t{hook::kShardLockBit};
  }

  void load_record() {
    constexpr size_t kPrefetchDistance = 2048;
    constexpr size_t kCacheLineSize = 64;
    for (record_ = nullptr; read_offset_ < end_offset_; read_offset_ = next_offset_) {
      const size_t wrapped_offset = read_offset_ & (size_ - 1);
      const uint8_t* start =
          data_ + wrapped_offset + (wrapped_offset >> hook::kMaxElementShift) * element_overhead_;
      for (size_t line = 0; line < 4; ++line)
        __builtin_prefetch(start + kPrefetchDistance + line * kCacheLineSize);
      const uint32_t length = __atomic_load_n(reinterpret_cast<const uint32_t*>(start), __ATOMIC_ACQUIRE);
      if (length & BPF_RINGBUF_BUSY_BIT) return;
      next_offset_ = read_offset_ + BPF_RINGBUF_HDR_SZ + round_up(length & ~BPF_RINGBUF_DISCARD_BIT, 8);
      if (length & BPF_RINGBUF_DISCARD_BIT) continue;
      record_ = reinterpret_cast<const hook::RecordHeader*>(start + BPF_RINGBUF_HDR_SZ);
      return;
    }
  }

  MemoryMapping<uint8_t> writable_pages_;
  MemoryMapping<const uint8_t> read_only_pages_;
  hook::MediaShard* shard_ = nullptr;
  __u64* released_offset_ = nullptr;
  const __u64* write_offset_ = nullptr;
  const uint8_t* data_ = nullptr;
  size_t size_ = 0;
  size_t element_overhead_ = 0;
  uint64_t read_offset_ = 0;
  uint64_t next_offset_ = 0;
  uint64_t end_offset_ = 0;
  const hook::RecordHeader* record_ = nullptr;
};

}  // namespace callcap

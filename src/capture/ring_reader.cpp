#include "capture/ring_reader.h"

#include <unistd.h>

#include <algorithm>

namespace callcap {

StatusOr<RingReader> RingReader::open_ring_buffer(int map_descriptor, size_t size) {
  const auto page_size = static_cast<size_t>(getpagesize());
  // The kernel repeats the data pages after the end of the ring, so a record that wraps is contiguous.
  const size_t repeated_size = std::min<size_t>(size, hook::kMaxRecordSize + page_size);
  RingReader reader;
  ASSIGN_OR_RETURN(reader.writable_pages_, map_kernel_memory<uint8_t>(map_descriptor, 0, page_size));
  ASSIGN_OR_RETURN(reader.read_only_pages_, map_kernel_memory<const uint8_t>(
                                                map_descriptor, page_size, page_size + size + repeated_size));
  reader.size_ = size;
  reader.released_offset_ = reinterpret_cast<__u64*>(reader.writable_pages_.get());
  reader.write_offset_ = reinterpret_cast<const __u64*>(reader.read_only_pages_.get());
  reader.data_ = reader.read_only_pages_.get() + page_size;
  reader.read_offset_ = *reader.released_offset_;
  return reader;
}

StatusOr<RingReader> RingReader::open_buffer(const PinnedMaps& pinned, size_t buffer_index) {
  const size_t ring = get_ring_of_buffer(buffer_index);
  const int map_descriptor = pinned.maps.at(kRingNames[ring]).get();
  if (ring != hook::kMediaRing) return open_ring_buffer(map_descriptor, pinned.ring_sizes[ring]);

  const size_t shard_index = buffer_index - hook::kMediaRing;
  RingReader reader;
  reader.size_ = get_media_shard_size(pinned.ring_sizes);
  reader.element_overhead_ = hook::kElementOverhead;
  const size_t stride =
      reader.size_ + (reader.size_ >> get_media_element_shift(reader.size_)) * hook::kElementOverhead;
  const size_t padding = shard_index * stride % getpagesize();
  ASSIGN_OR_RETURN(
      reader.read_only_pages_,
      map_kernel_memory<const uint8_t>(map_descriptor, shard_index * stride - padding, padding + stride));
  reader.shard_ = &pinned.state->media_shards[shard_index];
  reader.released_offset_ = &reader.shard_->released_offset;
  reader.write_offset_ = &reader.shard_->write_offset;
  reader.data_ = reader.read_only_pages_.get() + padding;
  reader.read_offset_ = *reader.released_offset_;
  return reader;
}

void RingReader::release_offset(uint64_t offset) {
  if (offset > *released_offset_ && offset <= read_offset_) {
    __atomic_store_n(released_offset_, offset, __ATOMIC_RELEASE);
  }
}

double RingReader::get_fill() const {
  return static_cast<double>(load_write_offset() - *released_offset_) / static_cast<double>(size_);
}

}  // namespace callcap

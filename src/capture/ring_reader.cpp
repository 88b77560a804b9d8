#include "capture/ring_reader.h"

#include <unistd.h>

#include <algorithm>

namespace callcap {

StatusOr<RingReader> RingReader::open_buffer(size_t buffer_index, int map_descriptor, size_t ring_size) {
  const bool is_shard = buffer_index >= hook::kMediaRing;
  RingReader reader;
  reader.size_ = is_shard ? ring_size / hook::kMediaShardCount : ring_size;
  RETURN_IF_ERROR(is_shard ? reader.map_shard(map_descriptor, buffer_index - hook::kMediaRing)
                           : reader.map_ring_buffer(map_descriptor));
  reader.read_offset_ = *reader.released_offset_;
  return reader;
}

Status RingReader::map_ring_buffer(int map_descriptor) {
  const auto page_size = static_cast<size_t>(getpagesize());
  // The kernel repeats the data pages after the end of the ring, so a record that wraps is contiguous.
  const size_t repeated_size = std::min<size_t>(size_, hook::kMaxRecordSize + page_size);
  ASSIGN_OR_RETURN(writable_pages_, map_bpf_memory<uint8_t>(map_descriptor, 0, page_size));
  ASSIGN_OR_RETURN(read_only_pages_, map_bpf_memory<const uint8_t>(map_descriptor, page_size,
                                                                   page_size + size_ + repeated_size));
  released_offset_ = reinterpret_cast<__u64*>(writable_pages_.get());
  write_offset_ = reinterpret_cast<const __u64*>(read_only_pages_.get());
  data_ = read_only_pages_.get() + page_size;
  return absl::OkStatus();
}

Status RingReader::map_shard(int map_descriptor, size_t shard_index) {
  const size_t element_size = size_ + hook::kShardOverhead;
  const size_t padding = shard_index * element_size % getpagesize();
  ASSIGN_OR_RETURN(
      writable_pages_,
      map_bpf_memory<uint8_t>(map_descriptor, shard_index * element_size - padding, padding + element_size));
  shard_ = reinterpret_cast<hook::MediaShard*>(writable_pages_.get() + padding);
  released_offset_ = &shard_->released_offset;
  write_offset_ = &shard_->write_offset;
  data_ = reinterpret_cast<const uint8_t*>(shard_ + 1);
  return absl::OkStatus();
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

#include "capture/ring_reader.h"

#include <unistd.h>

#include <algorithm>

namespace callcap {

StatusOr<RingReader> RingReader::open_ring(int map_descriptor, size_t size) {
  const auto page_size = static_cast<size_t>(getpagesize());
  // The kernel repeats the data pages after the end of the ring, so a record that wraps is contiguous.
  const size_t repeated_size = std::min<size_t>(size, hook::kMaxRecordSize + page_size);
  RingReader reader;
  ASSIGN_OR_RETURN(reader.released_offset_, map_bpf_memory<uint64_t>(map_descriptor, 0, page_size));
  ASSIGN_OR_RETURN(reader.producer_pages_, map_bpf_memory<const uint64_t>(map_descriptor, page_size,
                                                                          page_size + size + repeated_size));
  reader.data_ = reinterpret_cast<const uint8_t*>(reader.producer_pages_.get()) + page_size;
  reader.size_ = size;
  reader.read_offset_ = *reader.released_offset_;
  return reader;
}

void RingReader::release_offset(uint64_t offset) {
  if (offset > *released_offset_ && offset <= read_offset_) {
    __atomic_store_n(released_offset_.get(), offset, __ATOMIC_RELEASE);
  }
}

double RingReader::get_fill() const {
  return static_cast<double>(load_write_offset() - *released_offset_) / static_cast<double>(size_);
}

}  // namespace callcap

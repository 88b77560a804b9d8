#include "base/bytes.h"

#include <sys/mman.h>

#include <cstddef>
#include <new>

namespace callcap {
namespace {

void advise_huge_pages(void* data, size_t size) {
  constexpr size_t kHugePageSize = size_t{2} << 20;
  if (size >= 8 * kHugePageSize && std::align(kHugePageSize, kHugePageSize, data, size))
    madvise(data, size / kHugePageSize * kHugePageSize, MADV_HUGEPAGE);
}

}  // namespace

void reserve_huge_pages(Bytes& bytes, size_t capacity) {
  bytes.reserve(capacity);
  advise_huge_pages(bytes.data(), capacity);
}

SharedBytes::SharedBytes(Bytes bytes) {
  auto owner = std::make_shared<const Bytes>(std::move(bytes));
  view_ = *owner;
  owner_ = std::move(owner);
}

SharedBytes::SharedBytes(std::string text) {
  auto owner = std::make_shared<const std::string>(std::move(text));
  view_ = as_bytes(*owner);
  owner_ = std::move(owner);
}

Buffer::Buffer(size_t size) : size_(size) {
  const std::align_val_t alignment{size % kDiskAlignment == 0 ? kDiskAlignment : alignof(std::max_align_t)};
  storage_.reset(static_cast<uint8_t*>(::operator new(size, alignment)),
                 [alignment](uint8_t* memory) { ::operator delete(memory, alignment); });
  advise_huge_pages(data(), size);
}

}  // namespace callcap

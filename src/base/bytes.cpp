#include "base/bytes.h"

#include <cstddef>
#include <new>

namespace callcap {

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
}

}  // namespace callcap

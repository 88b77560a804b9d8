#include "codec/scratch_array.h"

#include <new>

#include "base/bytes.h"

namespace callcap::codec {
namespace {

// Holds the arrays of a block with two G.711 streams. AddressSanitizer checks the bounds only of heap memory.
constexpr size_t kStackCapacity = __has_feature(address_sanitizer) ? 0 : size_t{1280} << 10;

thread_local size_t used_stack_size = 0;

}  // namespace

ScratchMemory::ScratchMemory(size_t size) {
  if (size == 0 || size > kStackCapacity - used_stack_size) {
    address_ = ::operator new(size, std::align_val_t{kAlignment});
    return;
  }
  thread_local const Buffer stack(kStackCapacity);
  address_ = stack.data() + used_stack_size;
  stack_size_ = round_up(size, kAlignment);
  used_stack_size += stack_size_;
}

ScratchMemory::~ScratchMemory() {
  if (stack_size_ == 0) ::operator delete(address_, std::align_val_t{kAlignment});
  used_stack_size -= stack_size_;
}

}  // namespace callcap::codec

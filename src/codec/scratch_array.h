#pragma once

#include <cstddef>
#include <span>
#include <type_traits>

namespace callcap::codec {

// Memory from a stack that each thread reuses, so that it is in the cache and costs no call to the allocator.
// Sizes that do not fit come from the heap. Objects must be destroyed in reverse order on the creating
// thread.
class ScratchMemory {
 public:
  static constexpr size_t kAlignment = 64;

  explicit ScratchMemory(size_t size);
  ~ScratchMemory();
  ScratchMemory(const ScratchMemory&) = delete;
  ScratchMemory& operator=(const ScratchMemory&) = delete;

  void* get_address() const { return address_; }

 private:
  void* address_;
  size_t stack_size_ = 0;  // Zero for heap memory.
};

// An uninitialized array in ScratchMemory.
template <typename T>
class ScratchArray {
 public:
  static_assert(std::is_trivially_destructible_v<T> && alignof(T) <= ScratchMemory::kAlignment);

  explicit ScratchArray(size_t size) : memory_(size * sizeof(T)), size_(size) {}

  T* data() const { return static_cast<T*>(memory_.get_address()); }
  T& operator[](size_t index) const { return data()[index]; }
  std::span<T> get_view() const { return {data(), size_}; }

 private:
  ScratchMemory memory_;
  size_t size_;
};

}  // namespace callcap::codec

#pragma once

#include <sys/mman.h>

#include <cerrno>
#include <cstdint>
#include <memory>

#include "base/status.h"

namespace callcap {

struct MappingDeleter {
  size_t size = 0;
  void operator()(const void* address) const { munmap(const_cast<void*>(address), size); }
};

template <typename T>
using MemoryMapping = std::unique_ptr<T, MappingDeleter>;

// Maps `size` bytes of a BPF map or a packet socket from `offset`. The mapping is writable unless T is const.
template <typename T>
StatusOr<MemoryMapping<T>> map_kernel_memory(int descriptor, size_t offset, size_t size) {
  const int protection = std::is_const_v<T> ? PROT_READ : PROT_READ | PROT_WRITE;
  void* address =
      mmap(nullptr, size, protection, MAP_SHARED | MAP_POPULATE, descriptor, static_cast<off_t>(offset));
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map a capture buffer into memory");
  return MemoryMapping<T>(static_cast<T*>(address), MappingDeleter{size});
}

}  // namespace callcap

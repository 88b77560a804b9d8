#include "base/hash.h"

#include <isa-l/crc.h>
// A call into the shared library costs as much as the hash of a short key.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

namespace callcap {

uint64_t hash_bytes(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

uint32_t compute_crc32c(ByteView bytes, uint32_t previous) {
  constexpr size_t kMaxCallSize = size_t{1} << 30;  // ISA-L takes the size as an int.
  uint32_t state = ~previous;
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), kMaxCallSize);
    state = crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(size), state);
    bytes = bytes.subspan(size);
  }
  return ~state;
}

}  // namespace callcap

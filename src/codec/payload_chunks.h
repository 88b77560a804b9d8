#pragma once

#include "base/internet_checksum.h"
#include "codec/simd.h"

// Vectorized loops over payloads, whose usual size of 160 bytes is too small for a library call to pay off.
namespace callcap::codec {

inline constexpr size_t kPayloadChunkSize = 32;

template <typename T>
struct [[gnu::packed, gnu::may_alias]] PayloadChunk {
  Vector<T, kPayloadChunkSize / sizeof(T)> lanes;
};

template <typename T>
CALLCAP_ALWAYS_INLINE const PayloadChunk<T>& get_chunk(ByteView payload, size_t offset) {
  return *reinterpret_cast<const PayloadChunk<T>*>(payload.data() + offset);
}

// Returns a sum of the little-endian words of `payload`, for fold_payload_sum.
CALLCAP_ALWAYS_INLINE uint64_t sum_payload(ByteView payload) {
  decltype(PayloadChunk<uint64_t>::lanes) sums{};
  size_t offset = 0;
  for (; offset + kPayloadChunkSize <= payload.size(); offset += kPayloadChunkSize) {
    const auto words = get_chunk<uint64_t>(payload, offset).lanes;
    sums += (words & 0xffffffff) + (words >> 32);
  }
  const uint64_t sum = __builtin_reduce_add(sums);
  if (offset == payload.size()) return sum;
  return sum + __builtin_bswap16(internet_checksum::sum_words(payload.subspan(offset)));
}

// Returns the result of internet_checksum::sum_words.
inline uint16_t fold_payload_sum(uint64_t sum) { return __builtin_bswap16(internet_checksum::fold_sum(sum)); }

// Returns the end of the copy.
CALLCAP_ALWAYS_INLINE uint8_t* copy_payload(ByteView payload, uint8_t* destination) {
  if (payload.size() < kPayloadChunkSize) return std::copy(payload.begin(), payload.end(), destination);
  const size_t last_offset = payload.size() - kPayloadChunkSize;
  for (size_t offset = 0; offset < last_offset; offset += kPayloadChunkSize)
    reinterpret_cast<PayloadChunk<uint8_t>*>(destination + offset)->lanes =
        get_chunk<uint8_t>(payload, offset).lanes;
  std::memcpy(destination + last_offset, &payload[last_offset], kPayloadChunkSize);
  return destination + payload.size();
}

CALLCAP_ALWAYS_INLINE bool has_same_bytes(ByteView left, ByteView right) {
  if (left.size() != right.size()) return false;
  if (left.data() == right.data()) return true;
  if (left.size() < kPayloadChunkSize) return as_text(left) == as_text(right);
  const size_t last_offset = left.size() - kPayloadChunkSize;
  auto difference =
      get_chunk<uint64_t>(left, last_offset).lanes ^ get_chunk<uint64_t>(right, last_offset).lanes;
  for (size_t offset = 0; offset < last_offset; offset += kPayloadChunkSize)
    difference |= get_chunk<uint64_t>(left, offset).lanes ^ get_chunk<uint64_t>(right, offset).lanes;
  return __builtin_reduce_or(difference) == 0;
}

}  // namespace callcap::codec

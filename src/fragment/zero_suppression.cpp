#include "fragment/zero_suppression.h"

#include <bit>

#include "fragment/byte_stream.h"

namespace callcap {
namespace {

constexpr size_t kBlockSize = 64;  // One mask covers this many bytes.

size_t count_blocks(size_t size) { return (size + kBlockSize - 1) / kBlockSize; }

uint64_t find_nonzero_bytes(const uint8_t* block) {
  constexpr uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
  constexpr uint64_t kGatherHighBits = 0x0002040810204081;
  uint64_t mask = 0;
#pragma unroll
  for (size_t offset = 0; offset < kBlockSize; offset += sizeof(uint64_t)) {
    const auto word = load_unaligned<uint64_t>(block + offset);
    mask |= ((((word & kLowBits) + kLowBits) | word) & ~kLowBits) * kGatherHighBits >> 56 << offset;
  }
  return mask;
}

}  // namespace

Bytes suppress_zeros(Bytes& input) {
  const size_t size = input.size();
  const size_t padded_size = count_blocks(size) * kBlockSize;
  // The header follows the padded input, and the nonzero bytes move to the front.
  input.resize(padded_size);
  ByteWriter(input).write_varint(size);
  const size_t masks_offset = input.size();
  input.resize(masks_offset + padded_size / 8);
  uint8_t* const data = input.data();
  uint8_t* end = data;
  for (size_t offset = 0; offset < padded_size; offset += kBlockSize) {
    uint64_t mask = find_nonzero_bytes(data + offset);
    store_unaligned(data + masks_offset + offset / 8, mask);
    for (; mask != 0; mask &= mask - 1) *end++ = data[offset + std::countr_zero(mask)];
  }
  Bytes output;
  output.reserve(input.size() - padded_size + (end - data));
  output.insert(output.end(), data + padded_size, data + input.size());
  output.insert(output.end(), data, end);
  return output;
}

std::optional<ByteView> restore_zeros(ByteView suppressed, Bytes& buffer) {
  ByteReader reader(suppressed);
  const size_t size = reader.read_varint(8 * suppressed.size());
  const ByteView masks = reader.read_bytes(count_blocks(size) * sizeof(uint64_t));
  if (reader.has_failed()) return std::nullopt;
  buffer.assign(8 * masks.size(), 0);
  for (size_t offset = 0; offset < masks.size(); offset += sizeof(uint64_t)) {
    auto mask = load_unaligned<uint64_t>(&masks[offset]);
    const uint8_t* value = reader.read_bytes(std::popcount(mask)).data();
    if (reader.has_failed()) return std::nullopt;
    for (uint8_t* const block = &buffer[8 * offset]; mask != 0; mask &= mask - 1)
      block[std::countr_zero(mask)] = *value++;
  }
  return ByteView(buffer).first(size);
}

}  // namespace callcap

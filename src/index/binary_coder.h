#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"

// The binary range decoder of the chunks of format version 2.
namespace callcap {

// That of a zero bit, in units of 2^-16. It is never 0.
using BitProbability = uint16_t;

// Any input decodes to some bits, and zeros follow its end.
class BinaryDecoder {
 public:
  explicit BinaryDecoder(std::string_view input) : input_(input) {
    read_word();
    read_word();
  }

  bool decode_bit(BitProbability probability) {
    const uint64_t bound = (range_ >> 16) * probability;
    const bool bit = offset_ >= bound;
    select_range(bit ? bound : 0, bit ? range_ - bound : bound);
    return bit;
  }

  // `bit_count` is at most 16.
  uint64_t decode_uniform(unsigned bit_count) {
    const uint64_t size = range_ >> bit_count;
    const uint64_t value = std::min(offset_ / size, (uint64_t{1} << bit_count) - 1);
    select_range(size * value, size);
    return value;
  }

 private:
  void select_range(uint64_t offset, uint64_t size) {
    offset_ -= offset;
    range_ = size;
    if (range_ >> 32 != 0) return;
    range_ <<= 32;
    read_word();
  }

  void read_word() {
    uint32_t word = 0;
    input_.remove_prefix(input_.copy(reinterpret_cast<char*>(&word), sizeof(word)));
    offset_ = offset_ << 32 | __builtin_bswap32(word);
  }

  std::string_view input_;
  uint64_t offset_ = 0;
  uint64_t range_ = UINT64_MAX;
};

}  // namespace callcap

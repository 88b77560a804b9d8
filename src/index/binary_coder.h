#pragma once

#include <string>
#include <string_view>

#include "base/bytes.h"

// A binary range coder. The encoder reads and the decoder sets the last argument of each method, so one
// template can describe both directions of a format.
namespace callcap {

// That of a zero bit, in units of 2^-16. It is never 0.
using BitProbability = uint16_t;

class BinaryEncoder {
 public:
  static constexpr bool kIsEncoder = true;

  // Appends to `output`.
  explicit BinaryEncoder(std::string& output) : output_(output), start_(output.size()) {}

  void code_bit(BitProbability probability, bool& bit) {
    const uint64_t bound = (range_ >> 16) * probability;
    select_range(bit ? bound : 0, bit ? range_ - bound : bound);
  }

  // `bit_count` is at most 16.
  void code_uniform(unsigned bit_count, uint64_t& value) {
    const uint64_t size = range_ >> bit_count;
    select_range(size * value, size);
  }

  // Writes the fewest bytes that decode correctly if zeros follow them.
  void finish_output() {
    const uint64_t mask = std::bit_floor(range_) - 1;
    select_range(-low_ & mask, 1);
    write_word();
    while (output_.size() > start_ && output_.back() == 0) output_.pop_back();
  }

 private:
  void select_range(uint64_t offset, uint64_t size) {
    if (__builtin_add_overflow(low_, offset, &low_)) {
      for (size_t index = output_.size() - 1; ++reinterpret_cast<uint8_t&>(output_[index]) == 0;) --index;
    }
    range_ = size;
    if (range_ >> 32 == 0) write_word();
  }

  void write_word() {
    for (int shift = 56; shift >= 32; shift -= 8) output_.push_back(static_cast<char>(low_ >> shift));
    low_ <<= 32;
    range_ <<= 32;
  }

  std::string& output_;
  size_t start_;
  uint64_t low_ = 0;
  uint64_t range_ = UINT64_MAX;
};

// Any input decodes to some bits, and zeros follow its end.
class BinaryDecoder {
 public:
  static constexpr bool kIsEncoder = false;

  explicit BinaryDecoder(std::string_view input) : input_(input) {
    read_word();
    read_word();
  }

  void code_bit(BitProbability probability, bool& bit) {
    const uint64_t bound = (range_ >> 16) * probability;
    bit = offset_ >= bound;
    select_range(bit ? bound : 0, bit ? range_ - bound : bound);
  }

  void code_uniform(unsigned bit_count, uint64_t& value) {
    const uint64_t size = range_ >> bit_count;
    value = std::min(offset_ / size, (uint64_t{1} << bit_count) - 1);
    select_range(size * value, size);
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

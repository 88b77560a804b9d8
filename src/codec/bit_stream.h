#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "codec/simd.h"

namespace callcap::codec {

// `count` is at most 56, and `value` is below 2^count.
struct BitString {
  uint64_t value = 0;
  unsigned count = 0;
};

// Returns a zero bit for zero. Otherwise returns a one, the index of the top bit in 5 bits, and the lower
// bits.
inline BitString encode_number(uint32_t value) {
  if (value == 0) return {0, 1};
  const unsigned top_bit = std::bit_width(value) - 1;
  return {uint64_t{value ^ 1u << top_bit} << 6 | top_bit << 1 | 1, top_bit + 6};
}

// Packs bits from the least significant bit of each byte.
class BitWriter {
 public:
  // Writes the BitStrings that `get_string` returns for the indexes below `string_count`.
  template <typename GetString>
  CALLCAP_ALWAYS_INLINE void write_strings(size_t string_count, GetString get_string) {
    const size_t max_size = bit_count_ / 8 + string_count * sizeof(uint64_t);
    if (max_size > bytes_.size()) bytes_.resize(max_size + 4096);
    uint8_t* output = bytes_.data() + bit_count_ / 8;
    uint64_t bits = pending_bits_;
    unsigned count = bit_count_ % 8;
    for (size_t index = 0; index < string_count; ++index) {
      const BitString string = get_string(index);
      bits |= string.value << count;
      count += string.count;
      store_unaligned(output, bits);
      output += count / 8;
      bits >>= count & ~7u;
      count %= 8;
    }
    pending_bits_ = bits;
    bit_count_ = (output - bytes_.data()) * 8 + count;
  }

  void write_bits(uint64_t value, unsigned count) {
    write_strings(1, [&](size_t) { return BitString{value, count}; });
  }
  void write_number(uint32_t value) {
    write_strings(1, [&](size_t) { return encode_number(value); });
  }

  ByteView get_bytes() const { return {bytes_.data(), (bit_count_ + 7) / 8}; }

 private:
  Bytes bytes_;
  size_t bit_count_ = 0;
  uint64_t pending_bits_ = 0;  // Of the last, incomplete byte.
};

// `count` is at most 32.
inline uint32_t get_low_bits(uint64_t bits, unsigned count) {
  return static_cast<uint32_t>(bits & ((uint64_t{1} << count) - 1));
}

// Reads the output of BitWriter from untrusted input. Bits beyond the end are zero and make has_failed()
// true.
class BitReader {
 public:
  explicit BitReader(ByteView input) : input_(input) {}

  bool has_failed() const { return position_ > input_.size() * 8; }
  void set_failed() { position_ = input_.size() * 8 + 1; }

  // `input` starts with the previous input, and has_failed() is false.
  void extend_input(ByteView input) { input_ = input; }

  // At least 56 bits of the result are valid.
  CALLCAP_ALWAYS_INLINE uint64_t peek_bits() const {
    const size_t offset = position_ / 8;
    uint64_t bits = 0;
    if (offset + sizeof(bits) <= input_.size()) [[likely]] {
      bits = load_unaligned<uint64_t>(&input_[offset]);
    } else {
      for (size_t end = input_.size(); end > offset; --end) bits = bits << 8 | input_[end - 1];
    }
    return bits >> position_ % 8;
  }
  void skip_bits(unsigned count) { position_ += count; }

  // `count` is at most 32.
  uint32_t read_bits(unsigned count) {
    const uint32_t bits = get_low_bits(peek_bits(), count);
    skip_bits(count);
    return bits;
  }

  CALLCAP_ALWAYS_INLINE uint32_t read_number() {
    const uint64_t bits = peek_bits();
    const unsigned top_bit = get_low_bits(bits >> 1, 5);
    skip_bits(bits & 1 ? top_bit + 6 : 1);
    return bits & 1 ? 1u << top_bit | get_low_bits(bits >> 6, top_bit) : 0;
  }

 private:
  ByteView input_;
  size_t position_ = 0;
};

}  // namespace callcap::codec

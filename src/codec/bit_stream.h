#pragma once

#include <algorithm>

#include "base/bytes.h"

namespace callcap::codec {

// Packs bits from the least significant bit of each byte.
class BitWriter {
 public:
  // `count` is at most 56, and `value` is below 2^count.
  void write_bits(uint64_t value, unsigned count) {
    const size_t offset = bit_count_ / 8;
    if (offset + sizeof(uint64_t) > bytes_.size()) bytes_.resize(2 * bytes_.size() + 4096);
    const unsigned pending_count = bit_count_ % 8;
    const uint64_t bits = pending_bits_ | value << pending_count;
    bit_count_ += count;
    pending_bits_ = bits >> ((pending_count + count) & ~7u);
    store_unaligned(&bytes_[offset], bits);
  }

  // Writes a zero bit for zero. Otherwise writes a one, the index of the top bit in 5 bits, and the lower
  // bits.
  void write_number(uint32_t value) {
    if (value == 0) return write_bits(0, 1);
    const unsigned top_bit = std::bit_width(value) - 1;
    write_bits(uint64_t{value ^ 1u << top_bit} << 6 | top_bit << 1 | 1, top_bit + 6);
  }

  ByteView get_bytes() const { return {bytes_.data(), (bit_count_ + 7) / 8}; }

 private:
  Bytes bytes_;
  size_t bit_count_ = 0;
  uint64_t pending_bits_ = 0;  // Of the last, incomplete byte.
};

// Reads the output of BitWriter from untrusted input. Bits beyond the end are zero and make has_failed()
// true.
class BitReader {
 public:
  explicit BitReader(ByteView input) : input_(input) {}

  bool has_failed() const { return position_ > input_.size() * 8; }
  void set_failed() { position_ = input_.size() * 8 + 1; }

  // At least 56 bits of the result are valid.
  uint64_t peek_bits() const {
    const size_t offset = position_ / 8;
    uint64_t bits = 0;
    if (offset + sizeof(bits) <= input_.size()) {
      bits = load_unaligned<uint64_t>(&input_[offset]);
    } else if (offset < input_.size()) {
      std::memcpy(&bits, &input_[offset], input_.size() - offset);
    }
    return bits >> position_ % 8;
  }
  void skip_bits(unsigned count) { position_ += count; }

  // `count` is at most 32.
  uint32_t read_bits(unsigned count) {
    const uint64_t bits = peek_bits() & ((uint64_t{1} << count) - 1);
    skip_bits(count);
    return static_cast<uint32_t>(bits);
  }

  uint32_t read_number() {
    if (read_bits(1) == 0) return 0;
    const unsigned top_bit = read_bits(5);
    return 1u << top_bit | read_bits(top_bit);
  }

 private:
  ByteView input_;
  size_t position_ = 0;
};

}  // namespace callcap::codec

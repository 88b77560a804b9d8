#pragma once

#include <absl/container/fixed_array.h>

#include <cstdint>
#include <span>

#include "codec/simd.h"

namespace callcap::codec {

// A track with a packet every 20 ms has 250 packets.
inline constexpr size_t kMaxInlineColumnSize = 320;

// One field of a sequence of packets. Arithmetic on the values is modulo 2^32. The values start
// uninitialized.
using Column = absl::FixedArray<uint32_t, kMaxInlineColumnSize>;
using ColumnView = std::span<const uint32_t>;
using MutableColumnView = std::span<uint32_t>;

// Maps the two's complement values 0, -1, 1, -2 and so on to 0, 1, 2, 3.
inline uint32_t encode_zigzag(uint32_t value) { return value << 1 ^ (0 - (value >> 31)); }
inline uint32_t decode_zigzag(uint32_t value) { return value >> 1 ^ (0 - (value & 1)); }

// A range of the rows of a Table.
struct TableView {
  uint32_t* data = nullptr;
  size_t column_stride = 0;
  size_t row_count = 0;

  MutableColumnView operator[](size_t column) const { return {data + column * column_stride, row_count}; }
  TableView get_rows(size_t first_row, size_t count) const {
    return {data + first_row, column_stride, count};
  }
};

// Columns of equal size. The values start uninitialized.
template <size_t kColumnCount>
class Table {
 public:
  explicit Table(size_t row_count) : row_count_(row_count), values_(kColumnCount * get_stride()) {}

  TableView get_view() { return {values_.data(), get_stride(), row_count_}; }

 private:
  // An odd number of cache lines spreads a row over the cache sets.
  size_t get_stride() const { return ((row_count_ + 15) / 16 | 1) * 16; }

  size_t row_count_;
  alignas(64) absl::FixedArray<uint32_t, kColumnCount * kMaxInlineColumnSize> values_;
};

}  // namespace callcap::codec

#pragma once

#include <span>
#include <vector>

#include "codec/bit_stream.h"

namespace callcap::codec {

// One field of a sequence of packets. Arithmetic on the values is modulo 2^32.
using Column = std::vector<uint32_t>;
using ColumnView = std::span<const uint32_t>;

// Maps the two's complement values 0, -1, 1, -2 and so on to 0, 1, 2, 3.
inline uint32_t encode_zigzag(uint32_t value) { return value << 1 ^ (0 - (value >> 31)); }
inline uint32_t decode_zigzag(uint32_t value) { return value >> 1 ^ (0 - (value & 1)); }

// Writes `values` in the code that suits their distribution. The reader must know their number.
void write_column(ColumnView values, BitWriter& writer);
Column read_column(size_t size, BitReader& reader);

// Writes the first value and the column of the differences between neighbours.
void write_difference_column(ColumnView values, BitWriter& writer);
Column read_difference_column(size_t size, BitReader& reader);

// Estimates of the bits per value that the two functions write, from a sample of the values.
double estimate_column_bits(ColumnView values);
double estimate_difference_column_bits(ColumnView values);

}  // namespace callcap::codec

#pragma once

#include "codec/bit_stream.h"
#include "codec/column.h"

namespace callcap::codec {

// Writes `values` in the code that suits their distribution. The reader must know their number.
void write_column(ColumnView values, BitWriter& writer);
void read_column(MutableColumnView values, BitReader& reader);

// Writes the first value and the column of the differences between neighbours.
void write_difference_column(ColumnView values, BitWriter& writer);
void read_difference_column(MutableColumnView values, BitReader& reader);

// Returns the number of values at the start of `values` that equal `value`.
CALLCAP_ALWAYS_INLINE size_t count_leading_values(ColumnView values, uint32_t value) {
  constexpr size_t kChunkSize = 8;
  size_t count = 0;
  for (Vector<uint32_t, kChunkSize> chunk; count + kChunkSize <= values.size(); count += kChunkSize) {
    std::memcpy(&chunk, &values[count], sizeof(chunk));
    if (__builtin_reduce_or(chunk ^ value) != 0) break;
  }
  while (count < values.size() && values[count] == value) ++count;
  return count;
}

}  // namespace callcap::codec

#include "codec/g711_ranks.h"

#include <algorithm>

#include "codec/g711_lanes.h"
#include "codec/simd.h"

namespace callcap::codec {
namespace {

// One row of each of two square tiles.
using RowPair = Vector<int8_t, 2 * kLaneCount>;
using Row = Vector<int8_t, kLaneCount>;
struct TilePair {
  RowPair rows[kLaneCount];
};

CALLCAP_ALWAYS_INLINE TilePair interleave_rows(const TilePair& tiles) {
  TilePair result;
#pragma unroll
  for (size_t index = 0; index < kLaneCount / 2; ++index) {
    const RowPair first = tiles.rows[index];
    const RowPair second = tiles.rows[index + kLaneCount / 2];
    result.rows[2 * index] =
        __builtin_shufflevector(first, second, 0, 32, 1, 33, 2, 34, 3, 35, 4, 36, 5, 37, 6, 38, 7, 39, 16, 48,
                                17, 49, 18, 50, 19, 51, 20, 52, 21, 53, 22, 54, 23, 55);
    result.rows[2 * index + 1] =
        __builtin_shufflevector(first, second, 8, 40, 9, 41, 10, 42, 11, 43, 12, 44, 13, 45, 14, 46, 15, 47,
                                24, 56, 25, 57, 26, 58, 27, 59, 28, 60, 29, 61, 30, 62, 31, 63);
  }
  return result;
}

// Transposes a row-major matrix, of which one dimension is kLaneCount and the other no smaller. Inverts the
// low bits of each negative byte, and then the bits in `mask` of every byte.
CALLCAP_MULTIVERSIONED void transpose_matrix(const uint8_t* source, size_t row_count, size_t column_count,
                                             int8_t mask, uint8_t* destination) {
  for (size_t start = 0; start < std::max(row_count, column_count); start += 2 * kLaneCount) {
    const uint8_t* sources[2];
    uint8_t* destinations[2];
#pragma unroll
    for (size_t tile = 0; tile < 2; ++tile) {
      // The last tiles overlap their predecessors.
      const size_t row = std::min(start + tile * kLaneCount, row_count - kLaneCount);
      const size_t column = std::min(start + tile * kLaneCount, column_count - kLaneCount);
      sources[tile] = source + row * column_count + column;
      destinations[tile] = destination + column * row_count + row;
    }
    TilePair tiles;
#pragma unroll
    for (size_t index = 0; index < kLaneCount; ++index) {
      const RowPair pair = __builtin_shufflevector(load_unaligned<Row>(sources[0] + index * column_count),
                                                   load_unaligned<Row>(sources[1] + index * column_count), 0,
                                                   1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17,
                                                   18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31);
      tiles.rows[index] = pair ^ ((pair < 0) & 0x7f) ^ mask;
    }
    tiles = interleave_rows(interleave_rows(interleave_rows(interleave_rows(tiles))));
#pragma unroll
    for (size_t index = 0; index < kLaneCount; ++index) {
      const auto rows = __builtin_bit_cast(std::array<Row, 2>, tiles.rows[index]);
      store_unaligned(destinations[0] + index * row_count, rows[0]);
      store_unaligned(destinations[1] + index * row_count, rows[1]);
    }
  }
}

}  // namespace

void convert_codes_to_ranks(G711Law law, const uint8_t* codes, MutableByteView ranks) {
  transpose_matrix(codes, kLaneCount, ranks.size() / kLaneCount,
                   static_cast<int8_t>(~get_magnitude_mask(law)), ranks.data());
}

void convert_ranks_to_codes(G711Law law, ByteView ranks, uint8_t* codes) {
  transpose_matrix(ranks.data(), ranks.size() / kLaneCount, kLaneCount,
                   static_cast<int8_t>(get_magnitude_mask(law) ^ 0x80), codes);
}

}  // namespace callcap::codec

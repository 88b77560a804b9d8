#include "codec/g711_coder.h"

#include <algorithm>

#include "codec/g711_lanes.h"

namespace callcap::codec {
namespace {

using Row = int8_t __attribute__((vector_size(kLaneCount)));
using Tile = std::array<Row, kLaneCount>;

constexpr size_t kMinSampleCount = kLaneSeedSize + sizeof(Tile);

// Converts codes to ranks, or ranks to codes.
Row convert_row(Row row, int8_t magnitude_mask) { return row ^ magnitude_mask ^ ((row >= 0) & 0x7f); }

[[gnu::always_inline]] inline Tile interleave_rows(const Tile& tile) {
  Tile result;
#pragma unroll
  for (size_t index = 0; index < kLaneCount / 2; ++index) {
    const Row first = tile[index];
    const Row second = tile[index + kLaneCount / 2];
    result[2 * index] =
        __builtin_shufflevector(first, second, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    result[2 * index + 1] =
        __builtin_shufflevector(first, second, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
  }
  return result;
}

// Transposes and converts a row-major matrix with at least kLaneCount rows and columns.
void transpose_matrix(G711Law law, const uint8_t* source, size_t row_count, size_t column_count,
                      uint8_t* destination) {
  const int8_t magnitude_mask = get_magnitude_mask(law);
  for (size_t next_row = 0; next_row < row_count; next_row += kLaneCount) {
    for (size_t next_column = 0; next_column < column_count; next_column += kLaneCount) {
      // The last tile overlaps its predecessor.
      const size_t row = std::min(next_row, row_count - kLaneCount);
      const size_t column = std::min(next_column, column_count - kLaneCount);
      Tile tile;
#pragma unroll
      for (size_t index = 0; index < kLaneCount; ++index) {
        tile[index] =
            convert_row(load_unaligned<Row>(source + (row + index) * column_count + column), magnitude_mask);
      }
      tile = interleave_rows(interleave_rows(interleave_rows(interleave_rows(tile))));
#pragma unroll
      for (size_t index = 0; index < kLaneCount; ++index) {
        store_unaligned(destination + (column + index) * row_count + row, tile[index]);
      }
    }
  }
}

size_t get_lane_size(size_t sample_count) { return (sample_count - kLaneSeedSize) / kLaneCount; }

}  // namespace

G711Coder::G711Coder(const G711Parameters& parameters, const LaneKernels& kernels)
    : parameters_(parameters), kernels_(kernels), quantiles_(kernels.compute_quantiles(parameters)) {}

Bytes G711Coder::encode_samples(G711Law law, ByteView samples) const {
  if (samples.size() >= kMinSampleCount) {
    const size_t lane_size = get_lane_size(samples.size());
    const Buffer ranks(lane_size * kLaneCount);
    transpose_matrix(law, &samples[kLaneSeedSize], kLaneCount, lane_size, ranks.data());
    Bytes encoded = kernels_.encode_lanes(parameters_, law, ranks.get_view(), samples.data());
    const ByteView remainder = samples.last(samples.size() % kLaneCount);
    encoded.insert(encoded.end(), remainder.begin(), remainder.end());
    if (encoded.size() < samples.size()) return encoded;
  }
  return {samples.begin(), samples.end()};
}

bool G711Coder::decode_samples(G711Law law, ByteView encoded, MutableByteView samples) const {
  if (encoded.size() == samples.size()) {
    std::ranges::copy(encoded, samples.begin());
    return true;
  }
  const size_t remainder_size = samples.size() % kLaneCount;
  if (samples.size() < kMinSampleCount || encoded.size() < remainder_size) return false;
  const size_t lane_size = get_lane_size(samples.size());
  const Buffer ranks(lane_size * kLaneCount);
  if (!kernels_.decode_lanes(parameters_, quantiles_.data(), law,
                             encoded.first(encoded.size() - remainder_size), ranks.get_view(),
                             samples.data())) {
    return false;
  }
  transpose_matrix(law, ranks.data(), lane_size, kLaneCount, &samples[kLaneSeedSize]);
  std::ranges::copy(encoded.last(remainder_size), samples.last(remainder_size).begin());
  return true;
}

}  // namespace callcap::codec

// The search for the pitch period of speech.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_PITCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_PITCH_INL_H
#undef CALLCAP_CODEC_G711_PITCH_INL_H
#else
#define CALLCAP_CODEC_G711_PITCH_INL_H
#endif

#include "codec/g711_vectors_inl.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {

constexpr size_t kTileRowCount = 16;
constexpr size_t kLagCount = 64;
constexpr size_t kMaxLag = 91;
constexpr size_t kMinLag = kMaxLag + 1 - kLagCount;
static_assert(kMinLag > kTileRowCount);

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
constexpr size_t kScoreWidth = 2 * kWidth;
#else
constexpr size_t kScoreWidth = 8;
#endif
using Scores = Vector<uint16_t, kScoreWidth>;
constexpr size_t kScoreVectorCount = kLagCount / kScoreWidth;

// Returns kMaxLag minus the lag of an element of Scores. The order is that of the x86 instructions.
constexpr size_t get_lag_offset(size_t vector_index, size_t element) {
  return vector_index / 2 * 2 * kScoreWidth + vector_index % 2 * 8 + element / 8 * 16 + element % 8;
}

// Each element is the sum of the absolute differences between the 4 bytes at `recent` and those at
// earlier + get_lag_offset(0, element).
HWY_INLINE Scores sum_differences(const uint8_t* recent, const uint8_t* earlier) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  constexpr int kOverlappingWords = 0b10'01'01'00;
  return __builtin_bit_cast(Scores, _mm512_dbsad_epu8(_mm512_set1_epi32(load_unaligned<int32_t>(recent)),
                                                      _mm512_loadu_si512(earlier), kOverlappingWords));
#elif HWY_ARCH_X86 && HWY_TARGET == HWY_AVX2
  return __builtin_bit_cast(Scores,
                            _mm256_mpsadbw_epu8(hn::LoadU(hn::Full256<uint8_t>(), earlier).raw,
                                                _mm256_set1_epi32(load_unaligned<int32_t>(recent)), 0));
#else
  Scores sums{};
#pragma unroll
  for (size_t index = 0; index < 4; ++index) {
    const Scores left = __builtin_convertvector(load_unaligned<Vector<uint8_t, 8> >(earlier + index), Scores);
    const Scores right = Scores{} + recent[index];
    sums += __builtin_elementwise_max(left, right) - __builtin_elementwise_min(left, right);
  }
  return sums;
#endif
}

// Transposes a square of kWidth vectors by swapping blocks of 1, 2, 4 and 8 elements.
template <size_t kDistance = 1, size_t... kIndexes>
HWY_INLINE void transpose_square(Vector<int32_t, kWidth>* rows, std::index_sequence<kIndexes...> indexes) {
  if constexpr (kDistance < kWidth) {
#pragma unroll
    for (size_t row = 0; row < kWidth; ++row) {
      if (row & kDistance) continue;
      const auto first = rows[row];
      const auto second = rows[row + kDistance];
      rows[row] = __builtin_shufflevector(
          first, second, (kIndexes & kDistance ? kWidth + kIndexes - kDistance : kIndexes)...);
      rows[row + kDistance] = __builtin_shufflevector(
          first, second, (kIndexes & kDistance ? kWidth + kIndexes : kIndexes + kDistance)...);
    }
    transpose_square<2 * kDistance>(rows, indexes);
  }
}

// Gives the residuals that one group of lanes had one pitch period earlier. A lane's period is the lag at
// which its ranks differ least. Rows are transposed in tiles, so that each lane's history is contiguous and
// needs no gather.
class PitchHistory {
 public:
  static constexpr size_t kTapCount = 3;

  // Returns the residual of row + tap - 1 - lag. Each residual is read once, as the last tap.
  HWY_INLINE Floats get_lagged_residual(size_t row, size_t tap) const {
    return __builtin_bit_cast(Floats, lagged_rows_[row % kTileRowCount + tap]);
  }

  HWY_INLINE void add_row(size_t row, Floats residual, Ints rank) {
    // The rank replaces the low byte of the residual, so one transposition moves both.
    const Ints packed =
        (hn::BitCast(kInts, residual) & broadcast_value(~0xff)) | (rank + broadcast_value(128));
    rows_[row % kTileRowCount] = __builtin_bit_cast(Row, packed);
  }

  HWY_NOINLINE void finish_tile(size_t first_row) {
    store_tile(first_row % kRingSize);
    const size_t next_row = first_row + kTileRowCount;
    if (next_row % kSearchInterval == 0) {
      // Two short loops overlap more iterations than one long one.
      Scores keys[kWidth];
      for (size_t lane = 0; lane < kWidth; ++lane) keys[lane] = update_scores(lanes_[lane], first_row);
      for (size_t lane = 0; lane < kWidth; ++lane)
        lag_indexes_[lane] = __builtin_reduce_min(keys[lane]) % kLagCount;
    }
    load_lagged_tile(next_row);
  }

 private:
  using Row = Vector<int32_t, kWidth>;
  static constexpr size_t kRingSize = 128;
  static constexpr size_t kSearchInterval = 2 * kTileRowCount;

  struct Lane {
    Scores scores[kScoreVectorCount];
    // Each ring is followed by a copy of its start.
    int32_t residuals[kRingSize + kTileRowCount];
    uint8_t ranks[2 * kRingSize];
  };

  HWY_INLINE void store_tile(size_t position) {
    for (size_t start = 0; start < kTileRowCount; start += kWidth, position += kWidth) {
      Row square[kWidth];
#pragma unroll
      for (size_t row = 0; row < kWidth; ++row) square[row] = rows_[start + row];
      transpose_square(square, std::make_index_sequence<kWidth>());
#pragma unroll
      for (size_t index = 0; index < kWidth; ++index) {
        Lane& lane = lanes_[index];
        const auto ranks = __builtin_convertvector(square[index], Vector<uint8_t, kWidth>);
        std::memcpy(lane.ranks + position, &ranks, kWidth);
        std::memcpy(lane.ranks + position + kRingSize, &ranks, kWidth);
        std::memcpy(lane.residuals + position, &square[index], sizeof(Row));
      }
    }
    if (position != kTileRowCount) return;
    for (Lane& lane : lanes_)
      std::memcpy(lane.residuals + kRingSize, lane.residuals, kTileRowCount * sizeof(int32_t));
  }

  // Averages the scores with the differences of the tile at `first_row`. Returns keys, of which the smallest
  // has the best lag minus kMinLag in its low bits.
  static HWY_INLINE Scores update_scores(Lane& lane, size_t first_row) {
    static constexpr auto kLagIndexes = [] {
      std::array<std::array<uint16_t, kScoreWidth>, kScoreVectorCount> indexes{};
      for (size_t index = 0; index < kScoreVectorCount; ++index) {
        for (size_t element = 0; element < kScoreWidth; ++element)
          indexes[index][element] = kLagCount - 1 - get_lag_offset(index, element);
      }
      return indexes;
    }();
    constexpr uint16_t kMaxScore = UINT16_MAX / kLagCount;
    const uint8_t* recent = lane.ranks + first_row % kRingSize;
    const uint8_t* earlier = lane.ranks + (first_row - kMaxLag) % kRingSize;
    Scores best_keys = ~Scores{};
#pragma unroll
    for (size_t index = 0; index < kScoreVectorCount; ++index) {
      Scores scores = lane.scores[index];
#pragma unroll
      for (size_t offset = 0; offset < kTileRowCount; offset += 4)
        scores += sum_differences(recent + offset, earlier + offset + get_lag_offset(index, 0));
      lane.scores[index] = scores /= 2;
      const Scores keys = __builtin_elementwise_min(scores, Scores{} + kMaxScore) * uint16_t{kLagCount};
      best_keys = __builtin_elementwise_min(best_keys, keys | __builtin_bit_cast(Scores, kLagIndexes[index]));
    }
    return best_keys;
  }

  HWY_INLINE void load_lagged_tile(size_t first_row) {
    lagged_rows_[0] = lagged_rows_[kTileRowCount];
    lagged_rows_[1] = lagged_rows_[kTileRowCount + 1];
    for (size_t start = 0; start < kTileRowCount; start += kWidth) {
      Row square[kWidth];
#pragma unroll
      for (size_t lane = 0; lane < kWidth; ++lane) {
        const size_t position = (first_row + 1 - kMinLag - lag_indexes_[lane]) % kRingSize;
        std::memcpy(&square[lane], lanes_[lane].residuals + position + start, sizeof(Row));
      }
      transpose_square(square, std::make_index_sequence<kWidth>());
#pragma unroll
      for (size_t row = 0; row < kWidth; ++row) lagged_rows_[kTapCount - 1 + start + row] = square[row];
    }
  }

  Row rows_[kTileRowCount] = {};
  Row lagged_rows_[kTileRowCount + kTapCount - 1] = {};
  Lane lanes_[kWidth] = {};
  uint16_t lag_indexes_[kWidth] = {};
};

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

#include "codec/g711_filters.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "codec/column_coder.h"
#include "codec/scratch_array.h"
#include "fragment/byte_stream.h"

namespace callcap::codec {
namespace {

constexpr size_t kOrder = kNoiseStructure.order;
constexpr unsigned kLaneCountBits = 4;
constexpr unsigned kOrderBits = 5;
// A reflection coefficient is u (2 - |u|), where u is its code divided by this.
constexpr int32_t kCodeScale = 64;

// The analysis reads one in this many rows, from the middle of each lane, and at least kMinWindowSize.
constexpr size_t kWindowDivisor = 4;
constexpr size_t kMinWindowSize = 192;
constexpr size_t kTaperSize = 32;
// A predictor whose reflection coefficients are wrong by d costs about this many times d^2 bits per sample.
constexpr float kBitsPerSquaredError = 0.72f;
// The bits that a coefficient and a further run must save on the analyzed samples.
constexpr float kMinCoefficientGain = 2.5f;
constexpr float kMinRunGain = 32;

using Lanes = Vector<float, kLaneCount>;
using Reflections = std::array<Lanes, kOrder>;  // By stage.

// Neighbouring lanes that share a filter.
struct FilterRun {
  size_t lane_count = 0;
  size_t order = 0;
  std::array<uint32_t, kOrder> codes{};  // Signed.
};

// Writes the amplitudes of `ranks` to `rows`, with a taper at both ends.
CALLCAP_ALWAYS_INLINE void load_window(G711Law law, ByteView ranks, float* rows) {
  using Ints = Vector<int32_t, kLaneCount>;
  const size_t row_count = ranks.size() / kLaneCount;
  const float bias = law == G711Law::kMuLaw ? 33 : 32;
  const float max_gain = law == G711Law::kMuLaw ? 1 : 0.5f;
  for (size_t row = 0; row < row_count; ++row) {
    const Ints rank =
        __builtin_convertvector(load_unaligned<Vector<int8_t, kLaneCount>>(&ranks[row * kLaneCount]), Ints);
    // G.711 magnitudes map to the bits of floats from 32.
    const Lanes biased = __builtin_bit_cast(
        Lanes, (__builtin_elementwise_abs(2 * rank + 1) << 18) + std::bit_cast<int32_t>(32.0f));
    const Lanes magnitude = biased - bias < biased * max_gain ? biased - bias : biased * max_gain;
    Lanes amplitude = rank < 0 ? -magnitude : magnitude;
    if (const size_t distance = std::min(row, row_count - 1 - row); distance < kTaperSize) {
      const float position = (static_cast<float>(distance) + 0.5f) / kTaperSize;
      amplitude *= position * position * (3 - 2 * position);
    }
    std::memcpy(rows + row * kLaneCount, &amplitude, sizeof(amplitude));
  }
}

// Applies Schur's algorithm to the autocorrelation of each lane of `ranks`.
CALLCAP_MULTIVERSIONED void estimate_reflections(G711Law law, ByteView ranks, Reflections& reflections) {
  const ScratchArray<float> rows(ranks.size() + kOrder * kLaneCount);
  load_window(law, ranks, rows.data());
  std::ranges::fill(rows.get_view().subspan(ranks.size()), 0);
  Lanes sums[kOrder + 1] = {};
  for (size_t offset = 0; offset < ranks.size(); offset += kLaneCount) {
    Lanes current;
    std::memcpy(&current, &rows[offset], sizeof(current));
#pragma unroll
    for (size_t lag = 0; lag <= kOrder; ++lag) {
      Lanes later;
      std::memcpy(&later, &rows[offset + lag * kLaneCount], sizeof(later));
      sums[lag] = __builtin_elementwise_fma(current, later, sums[lag]);
    }
  }
  Lanes forward[kOrder + 1];
  Lanes backward[kOrder + 1];
#pragma unroll
  for (size_t lag = 0; lag <= kOrder; ++lag) forward[lag] = backward[lag] = sums[lag];
  // A noise floor keeps rounding errors from making the autocorrelation indefinite.
  backward[0] = backward[0] * 1.00002f + 1;
  for (size_t order = 1; order <= kOrder; ++order) {
    const Lanes ratio = forward[order] / backward[0];
    const Lanes reflection = reflections[order - 1] = ratio * ratio < 1 ? ratio : Lanes{};
    for (size_t lag = order; lag <= kOrder; ++lag) {
      const Lanes previous = forward[lag];
      forward[lag] -= reflection * backward[lag - order];
      backward[lag - order] -= reflection * previous;
    }
  }
}

// Returns the run from `first_lane` to the next lane whose own filter would be worth storing.
CALLCAP_MULTIVERSIONED FilterRun fit_run(const Reflections& reflections, size_t first_lane,
                                         size_t window_size) {
  using Stages = std::array<float, kOrder>;
  const float bits_per_squared_error = kBitsPerSquaredError * static_cast<float>(window_size);
  Stages mean{};
  FilterRun run;
  for (size_t lane = first_lane; lane < kLaneCount; ++lane, ++run.lane_count) {
    Stages differences;
    Stages distances;
    for (size_t stage = 0; stage < kOrder; ++stage) {
      const float reflection = reflections[stage][lane];
      differences[stage] = reflection - mean[stage];
      distances[stage] = differences[stage] * differences[stage] / (1 - reflection * reflection);
    }
    const float weight = 1 / static_cast<float>(run.lane_count + 1);
    if (std::accumulate(distances.begin(), distances.end(), 0.0f) * (1 - weight) * bits_per_squared_error >
        kMinRunGain)
      break;
    for (size_t stage = 0; stage < kOrder; ++stage) mean[stage] += differences[stage] * weight;
  }
  float gain = 0;
  float max_gain = 0;
  for (size_t stage = 0; stage < kOrder; ++stage) {
    gain += mean[stage] * mean[stage] * bits_per_squared_error * static_cast<float>(run.lane_count) -
            kMinCoefficientGain;
    if (gain > max_gain) run.order = stage + 1;
    max_gain = std::max(gain, max_gain);
    const float magnitude = 1 - std::sqrt(std::max(1 - std::abs(mean[stage]), 0.0f));
    run.codes[stage] = static_cast<int32_t>(std::rint(std::copysign(magnitude * kCodeScale, mean[stage])));
  }
  return run;
}

void set_reflections(const FilterRun& run, size_t first_lane, LaneFilters& reflections) {
  for (size_t stage = 0; stage < kOrder; ++stage) {
    const float value =
        stage < run.order ? static_cast<float>(static_cast<int32_t>(run.codes[stage])) / kCodeScale : 0;
    std::fill_n(&reflections[stage][first_lane], run.lane_count, value * (2 - std::abs(value)));
  }
}

// Converts reflection coefficients to those of the direct form, by the Levinson recursion.
CALLCAP_MULTIVERSIONED void convert_to_direct_form(LaneFilters& filters) {
  Lanes values[kOrder];
  std::memcpy(values, &filters, sizeof(values));
  for (size_t stage = 1; stage < kOrder; ++stage) {
    for (size_t low = 0; 2 * low < stage; ++low) {
      const Lanes low_value = values[low];
      const Lanes high_value = values[stage - 1 - low];
      values[low] = low_value - values[stage] * high_value;
      values[stage - 1 - low] = high_value - values[stage] * low_value;
    }
  }
  std::memcpy(&filters, values, sizeof(values));
}

}  // namespace

LaneFilters append_fitted_filters(G711Law law, ByteView ranks, Bytes& encoded) {
  const size_t row_count = ranks.size() / kLaneCount;
  const size_t window_size = std::min(row_count, std::max(row_count / kWindowDivisor, kMinWindowSize));
  Reflections reflections;
  estimate_reflections(
      law, ranks.subspan((row_count - window_size) / 2 * kLaneCount, window_size * kLaneCount), reflections);
  BitWriter writer;
  LaneFilters filters;
  for (size_t lane = 0; lane < kLaneCount;) {
    const FilterRun run = fit_run(reflections, lane, window_size);
    writer.write_bits(run.lane_count - 1, kLaneCountBits);
    writer.write_bits(run.order, kOrderBits);
    write_column({run.codes.data(), run.order}, writer);
    set_reflections(run, lane, filters);
    lane += run.lane_count;
  }
  ByteWriter(encoded).write_sized_bytes(writer.get_bytes());
  convert_to_direct_form(filters);
  return filters;
}

bool take_filters(ByteView& encoded, LaneFilters& filters) {
  ByteReader prefix_reader(encoded);
  const ByteView bytes = prefix_reader.read_sized_bytes();
  if (prefix_reader.has_failed()) return false;
  encoded = ByteView(bytes.data() + bytes.size(), encoded.data() + encoded.size());
  BitReader reader(bytes);
  for (size_t lane = 0; lane < kLaneCount;) {
    FilterRun run{reader.read_bits(kLaneCountBits) + size_t{1}, reader.read_bits(kOrderBits)};
    if (lane + run.lane_count > kLaneCount || run.order > kOrder) return false;
    read_column({run.codes.data(), run.order}, reader);
    if (std::ranges::any_of(run.codes, [](uint32_t code) { return code + kCodeScale > 2 * kCodeScale; }))
      return false;
    set_reflections(run, lane, filters);
    lane += run.lane_count;
  }
  convert_to_direct_form(filters);
  return !reader.has_failed();
}

}  // namespace callcap::codec

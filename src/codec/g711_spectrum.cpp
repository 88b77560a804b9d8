#include "codec/g711_spectrum.h"

#include <algorithm>
#include <cmath>

#include "codec/simd.h"

namespace callcap::codec {
namespace {

constexpr size_t kExcerptCount = 4;
constexpr int kExcerptSize = 512;
constexpr int kShortOrder = kVersion2NoiseStructure.order;
constexpr int kLongOrder = kVersion2ResonantNoiseStructure.order;
// Limits on ErrorRatios.
constexpr double kMinWhiteRatio = 0.95;
constexpr double kVersion2MaxResonantRatio = 0.8;
constexpr double kVersion2MinWhiteRatio = 0.93;

using Autocorrelation = std::array<int32_t, kLongOrder + 1>;

// Small ranks are almost proportional to their amplitudes.
CALLCAP_MULTIVERSIONED Autocorrelation compute_autocorrelation(const uint8_t* codes, uint8_t magnitude_mask) {
  int16_t samples[kExcerptSize + kLongOrder] = {};
  for (int index = 0; index < kExcerptSize; ++index) {
    const int magnitude = 2 * ((codes[index] & 0x7f) ^ magnitude_mask) + 1;
    const int window = index * (kExcerptSize - index);
    samples[index] = static_cast<int16_t>((codes[index] < 0x80 ? -magnitude : magnitude) * window >> 13);
  }
  Autocorrelation sums{};
  for (int lag = 0; lag <= kLongOrder; ++lag) {
    for (int index = 0; index < kExcerptSize; ++index) sums[lag] += samples[index] * samples[index + lag];
  }
  return sums;
}

// The factors by which the stages of a lattice reduce the energy of the prediction error.
struct ErrorRatios {
  double first_stages = 1;  // Up to kShortOrder.
  double last_stages = 1;
};

// Multiplies `ratios` by those of `sums`, which Schur's algorithm gives.
void accumulate_error_ratios(const Autocorrelation& sums, ErrorRatios& ratios) {
  std::array<double, kLongOrder + 1> forward;
  std::ranges::copy(sums, forward.begin());
  forward[0] += 1;
  auto backward = forward;
  for (int order = 1; order <= kLongOrder; ++order) {
    const double reflection = forward[order] / backward[0];
    for (int lag = order; lag <= kLongOrder; ++lag) {
      const double previous = forward[lag];
      forward[lag] -= reflection * backward[lag - order];
      backward[lag - order] -= reflection * previous;
    }
    (order <= kShortOrder ? ratios.first_stages : ratios.last_stages) *= 1 - reflection * reflection;
  }
}

}  // namespace

G711Model select_noise_model(G711Law law, ByteView codes, uint32_t version) {
  if (codes.size() < kExcerptSize) return kVersion2NoiseModel;
  ErrorRatios products;
  for (size_t index = 0; index < kExcerptCount; ++index) {
    const size_t offset = (codes.size() - kExcerptSize) * (2 * index + 1) / (2 * kExcerptCount);
    accumulate_error_ratios(compute_autocorrelation(&codes[offset], get_magnitude_mask(law)), products);
  }
  static_assert(kExcerptCount == 4, "The geometric means are fourth roots");
  const double first_ratio = std::sqrt(std::sqrt(products.first_stages));
  const double last_ratio = std::sqrt(std::sqrt(products.last_stages));
  if (version >= 3) return first_ratio * last_ratio < kMinWhiteRatio ? kNoiseModel : kWhiteNoiseModel;
  if (last_ratio < kVersion2MaxResonantRatio) return kVersion2ResonantNoiseModel;
  return first_ratio < kVersion2MinWhiteRatio ? kVersion2NoiseModel : kVersion2WhiteNoiseModel;
}

}  // namespace callcap::codec

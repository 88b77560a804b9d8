#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "models.h"

namespace callcap::codec {
namespace {

constexpr size_t kFrameSize = 160;
constexpr size_t kMinLag = 20;
constexpr size_t kLagBits = 7;
constexpr const G711Parameters& kParameters = kVersion1SpeechParameters;

float get_lower_bound(G711Law law, int signed_rank) {
  const int magnitude = std::abs(signed_rank);
  const auto biased = static_cast<float>((16 + magnitude % 16) << (magnitude / 16 + 1));
  const float bound =
      law == G711Law::kMuLaw ? std::max(biased - 33, 0.0f) : std::min(biased - 32, biased / 2);
  return signed_rank < 0 ? -bound : bound;
}

float get_cumulative_probability(float deviation) {
  const float distance = std::abs(deviation);
  const float base = 1 + distance * (kParameters.shape[0] + distance * kParameters.shape[1]);
  return std::copysign(0.5f - 0.5f / (base * base * base * base), deviation);
}

class Lattice {
 public:
  explicit Lattice(size_t order)
      : reflections_(order), backward_errors_(order), energies_(order, kParameters.initial_energy) {}

  float get_prediction() const {
    return std::inner_product(reflections_.begin(), reflections_.end(), backward_errors_.begin(), 0.0f);
  }

  void add_sample(float amplitude) {
    float forward = amplitude;
    float next_backward = amplitude;
    for (size_t stage = 0; stage < reflections_.size(); ++stage) {
      const float backward = std::exchange(backward_errors_[stage], next_backward);
      energies_[stage] =
          energies_[stage] * (1 - kParameters.energy_rate) + forward * forward + backward * backward + 1;
      const float next_forward = forward - reflections_[stage] * backward;
      next_backward = backward - reflections_[stage] * forward;
      const float step_size = kParameters.step_sizes[0] / (1 + 0.2f * static_cast<float>(stage));
      reflections_[stage] +=
          step_size * (next_forward * backward + next_backward * forward) / energies_[stage];
      forward = next_forward;
    }
  }

 private:
  std::vector<float> reflections_;
  std::vector<float> backward_errors_;
  std::vector<float> energies_;
};

// Returns the lag of the highest normalized autocorrelation. The longest lag must be readable before `frame`.
size_t find_pitch_lag(const float* frame) {
  std::pair<float, size_t> best{0, kMinLag};
  for (size_t lag = kMinLag; lag < kMinLag + (1 << kLagBits); ++lag) {
    const float* earlier = frame - lag;
    const float correlation = std::transform_reduce(frame, frame + kFrameSize, earlier, 0.0f);
    const float energy = std::transform_reduce(earlier, earlier + kFrameSize, earlier, 1.0f);
    best = std::max(best, {correlation * std::abs(correlation) / energy, lag});
  }
  return best.second;
}

}  // namespace

size_t measure_lattice_model(G711Law law, ByteView samples, size_t order, bool predicts_pitch) {
  const auto get_bounds = [&](size_t index) {
    const int rank = get_signed_rank(law, samples[index]);
    return std::pair(get_lower_bound(law, rank), get_lower_bound(law, rank + 1));
  };
  // Both signals have a frame of padding at each end.
  std::vector<float> emphasized(samples.size() + 2 * kFrameSize);
  std::vector<float> residuals(emphasized.size());
  for (size_t index = 1; index < samples.size(); ++index) {
    emphasized[kFrameSize + index] = get_bounds(index).first - 0.9f * get_bounds(index - 1).first;
  }
  Lattice lattice(order);
  std::array<float, 3> gains{};
  float fast_scale = kParameters.initial_scale;
  float slow_scale = kParameters.initial_scale;
  double bit_count = 0;
  for (size_t index = 0, lag = kMinLag; index < samples.size(); ++index) {
    if (predicts_pitch && index % kFrameSize == 0) {
      lag = find_pitch_lag(&emphasized[kFrameSize + index]);
      bit_count += kLagBits;
    }
    const float* taps = &residuals[kFrameSize + index - lag - 1];
    const float short_term_prediction = lattice.get_prediction();
    const float prediction = std::inner_product(gains.begin(), gains.end(), taps, short_term_prediction);
    const float scale = std::lerp(fast_scale, slow_scale, kParameters.slow_scale_weight) + 0.0625f;
    const auto [lower, upper] = get_bounds(index);
    const float probability = get_cumulative_probability((upper - prediction) / scale) -
                              get_cumulative_probability((lower - prediction) / scale);
    bit_count -= std::log2((probability * 65280 + 1) / 65536);

    const float amplitude = (lower + upper) / 2;
    const float error = amplitude - prediction;
    fast_scale += (std::abs(error) - fast_scale) * kParameters.fast_scale_rate;
    slow_scale += (std::abs(error) - slow_scale) * kParameters.slow_scale_rate;
    lattice.add_sample(amplitude);
    if (!predicts_pitch) continue;
    residuals[kFrameSize + index] = amplitude - short_term_prediction;
    const float step =
        0.1f * error / std::inner_product(taps, taps + gains.size(), taps, 10 * (scale + 10) * (scale + 10));
    for (size_t tap = 0; tap < gains.size(); ++tap) gains[tap] += step * taps[tap];
  }
  return static_cast<size_t>(bit_count / 8);
}

}  // namespace callcap::codec

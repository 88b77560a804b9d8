// The model that the G.711 encoder and decoder share.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_MODEL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_MODEL_INL_H
#undef CALLCAP_CODEC_G711_MODEL_INL_H
#else
#define CALLCAP_CODEC_G711_MODEL_INL_H
#endif

#include <utility>
#include <variant>

#include "codec/g711_pitch_inl.h"
#include "codec/g711_quantizer_inl.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {

// Returns the square root of the ratio of one half to the probability of the tail beyond `deviation`, which
// is a prediction error divided by its scale. The result may be infinite.
template <G711Structure kStructure>
HWY_INLINE Floats get_tail_divisor(const G711Parameters& parameters, Floats deviation) {
  const Floats distance = hn::Abs(deviation);
  const Floats linear_factor = broadcast_value(parameters.shape[0]);
  Floats square_factor = broadcast_value(parameters.shape[1]);
  if constexpr (!kStructure.is_speech)
    square_factor = multiply_add<kStructure>(distance, broadcast_value(parameters.shape[2]), square_factor);
  const Floats one = broadcast_value(1.0f);
  const Floats power =
      kStructure.is_fused()
          ? fuse_multiply_add(distance, fuse_multiply_add(distance, square_factor, linear_factor), one)
          : (one + distance * linear_factor) + (distance * distance) * square_factor;
  return power * power;
}

// Returns the slots of the distribution below `deviation`, plus the 128 of the negative ranks, in the low
// word. The high word is constant. Every operation is monotonic, so rounding cannot make the result decrease
// as `deviation` increases.
HWY_INLINE Ints count_slots_below(Floats deviation, Floats tail_divisor) {
  const Floats half = broadcast_value(float{kHalfSlotCount});
  return hn::BitCast(kInts, hn::CopySignToAbs(half - half / (tail_divisor * tail_divisor), deviation) +
                                broadcast_value(kRoundingBias + kCentralSlot));
}

// Two moving averages of the absolute prediction error. A fused model keeps each divided by its rate.
template <G711Structure kStructure>
class ErrorScale {
 public:
  HWY_INLINE void reset_state(const G711Parameters& parameters) {
    fast_scale_ =
        broadcast_value(parameters.initial_scale / (kStructure.is_fused() ? parameters.fast_scale_rate : 1));
    slow_scale_ =
        broadcast_value(parameters.initial_scale / (kStructure.is_fused() ? parameters.slow_scale_rate : 1));
    fast_weight_ = parameters.fast_scale_rate * (1 - parameters.slow_scale_weight);
    slow_weight_ = parameters.slow_scale_rate * parameters.slow_scale_weight;
  }

  HWY_INLINE Floats get_scale(const G711Parameters& parameters, Floats min_scale) const {
    if constexpr (!kStructure.is_fused())
      return fast_scale_ + (slow_scale_ - fast_scale_) * broadcast_value(parameters.slow_scale_weight) +
             min_scale;
    return fuse_multiply_add(fast_scale_, broadcast_value(fast_weight_),
                             fuse_multiply_add(slow_scale_, broadcast_value(slow_weight_), min_scale));
  }

  HWY_INLINE void add_error(const G711Parameters& parameters, size_t /*row*/, Floats error) {
    fast_scale_ = update_average(fast_scale_, hn::Abs(error), parameters.fast_scale_rate);
    slow_scale_ = update_average(slow_scale_, hn::Abs(error), parameters.slow_scale_rate);
  }

 private:
  static HWY_INLINE Floats update_average(Floats average, Floats value, float rate) {
    return kStructure.is_fused() ? fuse_multiply_add(average, broadcast_value(1 - rate), value)
                                 : average + (value - average) * broadcast_value(rate);
  }

  Floats fast_scale_;
  Floats slow_scale_;
  float fast_weight_;
  float slow_weight_;
};

// The mean of all absolute errors, until a moving average would forget them more slowly.
class StationaryErrorScale {
 public:
  HWY_INLINE void reset_state(const G711Parameters& parameters) {
    scale_ = broadcast_value(parameters.initial_scale);
    rate_ = broadcast_value(0.5f);
  }

  HWY_INLINE Floats get_scale(const G711Parameters& /*parameters*/, Floats min_scale) const {
    return scale_ + min_scale;
  }

  HWY_INLINE void add_error(const G711Parameters& parameters, size_t row, Floats error) {
    if (HWY_UNLIKELY(row < kWarmUpRowCount))
      rate_ = broadcast_value(std::max(1 / static_cast<float>(row + 2), parameters.slow_scale_rate));
    scale_ = fuse_multiply_add(hn::Abs(error) - scale_, rate_, scale_);
  }

 private:
  static constexpr size_t kWarmUpRowCount = 256;

  Floats scale_;
  Floats rate_;
};

// A linear predictor with the coefficients of LaneModel::filters, in transposed direct form.
template <G711Structure kStructure>
class StoredPredictor {
  static constexpr int kOrder = kStructure.order;

 public:
  // `load_lanes` returns the group's part of an array with one value per lane.
  HWY_INLINE void reset_state(const LaneModel& model, auto load_lanes) {
    for (int lag = 0; lag < kOrder; ++lag) coefficients_[lag] = load_lanes((*model.filters)[lag].data());
    for (Floats& sum : sums_) sum = hn::Zero(kFloats);
  }

  HWY_INLINE Floats get_prediction() const { return sums_[0]; }

  HWY_INLINE void add_sample(const G711Parameters& /*parameters*/, size_t /*row*/, Floats amplitude) {
#pragma unroll
    for (int lag = 0; lag < kOrder; ++lag) {
      sums_[lag] = lag + 1 < kOrder ? fuse_multiply_add(coefficients_[lag], amplitude, sums_[lag + 1])
                                    : coefficients_[lag] * amplitude;
    }
  }

 private:
  Floats coefficients_[std::max(kOrder, 1)];
  Floats sums_[std::max(kOrder, 1)];  // The known terms of each coming prediction.
};

// A gradient adaptive lattice filter.
template <G711Structure kStructure>
class LatticePredictor {
  static constexpr int kOrder = kStructure.order;
  // Stages 0, 1, 2 and 4 each start a range that shares an energy.
  static constexpr int kEnergyCount = kStructure.version < 3 ? std::bit_width(unsigned{kOrder - 1}) + 1 : 3;
  // In the later stages, the gradient of the forward error alone is enough.
  static constexpr unsigned kSymmetricStageCount = kStructure.is_fused() ? kStructure.version - 1 : kOrder;

 public:
  HWY_INLINE void reset_state(const LaneModel& model, auto /*load_lanes*/) {
    for (int stage = 0; stage < kOrder; ++stage) {
      reflections_[stage] = backward_errors_[stage] = partial_predictions_[stage] = hn::Zero(kFloats);
    }
    for (Floats& energy : energies_) energy = broadcast_value(model.parameters.initial_energy);
  }

  // The comparison is also false if the lattice has diverged to NaN.
  HWY_INLINE Floats get_prediction() const {
    const Floats sum = partial_predictions_[kOrder - 1];
    return hn::IfThenElseZero(hn::Abs(sum) < broadcast_value(16384.0f), sum);
  }

  HWY_INLINE void add_sample(const G711Parameters& parameters, size_t row, Floats amplitude) {
    if (row % kStructure.adaptation_interval == 0) {
      filter_sample<true>(parameters, amplitude);
    } else {
      filter_sample<false>(parameters, amplitude);
    }
  }

 private:
  template <bool kAdapts>
  HWY_INLINE void filter_sample(const G711Parameters& parameters, Floats amplitude) {
    Floats forward = amplitude;
    Floats next_backward = amplitude;
    Floats step = hn::Zero(kFloats);
    Floats sum = hn::Zero(kFloats);
#pragma unroll
    for (unsigned stage = 0; stage < kOrder; ++stage) {
      const Floats backward = backward_errors_[stage];
      if (kAdapts && std::popcount(stage) <= 1 && std::bit_width(stage) < kEnergyCount) {
        Floats& energy = energies_[std::bit_width(stage)];
        Floats power = broadcast_value(1.0f);
        if (kStructure.version < 3) power = multiply_add<kStructure>(backward, backward, power);
        power = multiply_add<kStructure>(forward, forward, power);
        energy = multiply_add<kStructure>(energy, broadcast_value(1 - parameters.energy_rate), power);
        const float step_size = parameters.step_sizes[std::bit_width(stage)];
        step = kStructure.is_fused() ? approximate_quotient(step_size, energy)
                                     : approximate_quotient(1, energy) * broadcast_value(step_size);
      }
      Floats& reflection = reflections_[stage];
      const Floats next_forward = amplitude - partial_predictions_[stage];
      backward_errors_[stage] = next_backward;
      next_backward = multiply_add<kStructure>(hn::Neg(reflection), forward, backward);
      Floats gradient = next_forward * backward;
      if (stage < kSymmetricStageCount) gradient = multiply_add<kStructure>(next_backward, forward, gradient);
      if (kAdapts) reflection = multiply_add<kStructure>(gradient, step, reflection);
      forward = next_forward;
      sum = stage == 0 ? reflection * amplitude
                       : multiply_add<kStructure>(reflection, backward_errors_[stage], sum);
      partial_predictions_[stage] = sum;
    }
  }

  Floats reflections_[kOrder];
  Floats backward_errors_[kOrder];
  Floats partial_predictions_[kOrder];
  Floats energies_[kEnergyCount];
};

template <G711Structure kStructure>
using Predictor =
    std::conditional_t<kStructure.is_stationary(), StoredPredictor<kStructure>, LatticePredictor<kStructure>>;

// Predicts the residual of a Predictor from those of the previous pitch period and of the last two samples,
// if the structure has such taps, and gives the scale of the remaining error.
template <G711Structure kStructure>
class ResidualModel {
 public:
  // It is a separate object, so that this one stays in registers.
  using History = std::conditional_t<kStructure.has_pitch_predictor(), PitchHistory, std::monostate>;

  HWY_INLINE void reset_state(const G711Parameters& parameters, History* history) {
    error_scale_.reset_state(parameters);
    for (Floats& weight : weights_) weight = hn::Zero(kFloats);
    for (size_t tap = 0; tap < kRecentTapCount; ++tap)
      recent_residuals_[tap] = recent_weights_[tap] = hn::Zero(kFloats);
    history_ = history;
  }

  // Returns the expected amplitude, and updates the scale.
  HWY_INLINE Floats refine_prediction(const G711Parameters& parameters, size_t row, Floats prediction) {
    Floats min_scale = broadcast_value(parameters.min_scale);
    if constexpr (kStructure.has_pitch_predictor()) {
#pragma unroll
      for (size_t tap = 0; tap < PitchHistory::kTapCount; ++tap) {
        const Floats lagged = history_->get_lagged_residual(row, tap);
        prediction = fuse_multiply_add(weights_[tap], lagged, prediction);
        if (tap == 0) continue;
        min_scale = fuse_multiply_add(hn::Abs(lagged),
                                      broadcast_value(parameters.pitch_scale_weights[tap - 1]), min_scale);
      }
    }
    if constexpr (kStructure.has_recent_taps()) {
      // A separate sum shortens the dependency chain through the weights.
      prediction += fuse_multiply_add(recent_weights_[0], recent_residuals_[0],
                                      recent_weights_[1] * recent_residuals_[1]);
    }
    scale_ = error_scale_.get_scale(parameters, min_scale);
    inverse_scale_ = broadcast_value(1.0f) / scale_;
    return prediction;
  }

  HWY_INLINE Floats get_scale() const { return scale_; }
  HWY_INLINE Floats get_inverse_scale() const { return inverse_scale_; }

  // `residual` and `error` are the amplitude minus the argument and the result of refine_prediction.
  HWY_INLINE void add_sample(const G711Parameters& parameters, size_t row, Ints rank, Floats residual,
                             Floats error) {
    error_scale_.add_error(parameters, row, error);
    if constexpr (kStructure.has_pitch_predictor()) {
      history_->add_row(row, residual, rank);
      // Least mean squares. The limit on the error bounds each step, so the weights stay finite.
      const Floats limited_error = hn::CopySignToAbs(hn::Min(hn::Abs(error), scale_ + scale_), error);
      const Floats step = limited_error * approximate_quotient(parameters.pitch_step_size, scale_ * scale_);
#pragma unroll
      for (size_t tap = 0; tap < PitchHistory::kTapCount; ++tap)
        weights_[tap] = fuse_multiply_add(step, history_->get_lagged_residual(row, tap), weights_[tap]);
      if constexpr (kStructure.has_recent_taps()) {
#pragma unroll
        for (size_t tap = 0; tap < kRecentTapCount; ++tap) {
          const Floats input = recent_residuals_[tap] * broadcast_value(parameters.recent_step_factors[tap]);
          recent_weights_[tap] = fuse_multiply_add(step, input, recent_weights_[tap]);
        }
        recent_residuals_[1] = std::exchange(recent_residuals_[0], residual);
      }
    }
  }

  // Must be called after each tile of rows, and may be called after any row.
  HWY_INLINE void update_history(const G711Parameters& parameters, size_t row_count) {
    if constexpr (kStructure.has_pitch_predictor()) {
      if (HWY_LIKELY(row_count % kTileRowCount != 0)) return;
      history_->finish_tile(row_count - kTileRowCount);
      if (kStructure.version < 3) return;
#pragma unroll
      for (size_t tap = 0; tap < PitchHistory::kTapCount; ++tap) {
        weights_[tap] = fuse_multiply_add(weights_[tap], broadcast_value(1 - parameters.pitch_leak_rate),
                                          broadcast_value(parameters.pitch_weight_offsets[tap]));
      }
    }
  }

 private:
  static constexpr size_t kRecentTapCount = 2;

  std::conditional_t<kStructure.is_stationary(), StationaryErrorScale, ErrorScale<kStructure>> error_scale_;
  Floats recent_residuals_[kRecentTapCount];  // The latest first.
  Floats recent_weights_[kRecentTapCount];
  Floats weights_[PitchHistory::kTapCount];
  Floats scale_;
  Floats inverse_scale_;
  History* history_;
};

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

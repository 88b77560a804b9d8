// The model that the G.711 encoder and decoder share.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_MODEL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_MODEL_INL_H
#undef CALLCAP_CODEC_G711_MODEL_INL_H
#else
#define CALLCAP_CODEC_G711_MODEL_INL_H
#endif

#include <hwy/highway.h>

#include "codec/g711_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kLaneCount> kFloats;
constexpr hn::Rebind<int32_t, decltype(kFloats)> kInts;
constexpr hn::Rebind<uint32_t, decltype(kFloats)> kUnsignedInts;
constexpr hn::Rebind<uint16_t, decltype(kFloats)> kWords;
constexpr hn::Rebind<int8_t, decltype(kFloats)> kBytes;
using Floats = hn::Vec<decltype(kFloats)>;
using Ints = hn::Vec<decltype(kInts)>;

constexpr size_t kWidth = hn::MaxLanes(kFloats);
constexpr size_t kGroupCount = kLaneCount / kWidth;
// Unrolling the many groups of a narrow instruction set takes minutes to compile.
constexpr size_t kGroupUnrollCount = kGroupCount <= 2 ? 2 : 1;
constexpr size_t kStatesSize = kLaneCount * sizeof(int32_t);
constexpr int32_t kMinState = 1 << 16;
// Adding this to a float from 0 to 2^23 leaves the nearest integer in its low bits.
constexpr float kRoundingBias = 0x1p23f;
// G.711 magnitudes have a 3-bit exponent and a 4-bit mantissa, so they map to the bits of floats from 32.
constexpr int32_t kFloatBitsOf32 = std::bit_cast<int32_t>(32.0f);
constexpr int kMantissaShift = 19;

HWY_INLINE Floats broadcast_value(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Ints broadcast_value(int32_t value) { return hn::Set(kInts, value); }
HWY_INLINE Floats get_midpoint(Floats lower, Floats upper) { return (lower + upper) * broadcast_value(0.5f); }
HWY_INLINE Ints get_low_word(Ints value) { return value & broadcast_value(0xffff); }
HWY_INLINE Ints get_high_word(Ints value) {
  return hn::BitCast(kInts, hn::ShiftRight<16>(hn::BitCast(kUnsignedInts, value)));
}

// Within 6% of 1 / value. The hardware approximations differ between CPUs.
HWY_INLINE Floats approximate_reciprocal(Floats value) {
  return hn::BitCast(kFloats, broadcast_value(0x7ef311c7) - hn::BitCast(kInts, value));
}

// Converts between ranks and amplitudes on a 14-bit scale.
class Quantizer {
 public:
  explicit Quantizer(G711Law law)
      : bias_(law == G711Law::kMuLaw ? 33 : 32),
        gain_(law == G711Law::kMuLaw ? 2 : 0.5f),
        offset_(law == G711Law::kMuLaw ? -64 : 0),
        inverse_gain_(1 / gain_) {}

  HWY_INLINE Floats get_lower_bound(Ints rank) const {
    return get_bound(hn::ShiftLeft<kMantissaShift>(rank));
  }
  HWY_INLINE Floats get_upper_bound(Ints rank) const {
    return get_bound(hn::ShiftLeft<kMantissaShift>(rank) + broadcast_value(1 << kMantissaShift));
  }

  HWY_INLINE Ints get_rank(Floats amplitude) const {
    const Floats biased = hn::Max(hn::Abs(amplitude) + broadcast_value(bias_),
                                  hn::Abs(amplitude) * broadcast_value(inverse_gain_));
    const Ints magnitude =
        hn::ShiftRight<kMantissaShift>(hn::BitCast(kInts, biased) - broadcast_value(kFloatBitsOf32));
    return hn::Min(magnitude, broadcast_value(127)) ^ hn::BroadcastSignBit(hn::BitCast(kInts, amplitude));
  }

 private:
  HWY_INLINE Floats get_bound(Ints shifted_rank) const {
    const Floats biased = hn::BitCast(kFloats, hn::Abs(shifted_rank) + broadcast_value(kFloatBitsOf32));
    // This is exact, fused or not. It is the result in the first segment of A-law. In µ-law it is the result
    // for rank zero, because the unsigned comparison rejects the negative alternative.
    const Floats linear = hn::MulAdd(biased, broadcast_value(gain_), broadcast_value(offset_));
    const auto magnitude = hn::Min(hn::BitCast(kUnsignedInts, biased - broadcast_value(bias_)),
                                   hn::BitCast(kUnsignedInts, linear));
    return hn::CopySignToAbs(hn::BitCast(kFloats, magnitude), hn::BitCast(kFloats, shifted_rank));
  }

  float bias_;
  float gain_;
  float offset_;
  float inverse_gain_;
};

// Returns the square root of the ratio of one half to the probability of the tail beyond `deviation`, which
// is a prediction error divided by its scale.
template <int kOrder>
HWY_INLINE Floats get_tail_divisor(const G711Parameters& parameters, Floats deviation) {
  const Floats distance = hn::Min(hn::Abs(deviation), broadcast_value(kMaxDeviation));
  Floats square_factor = broadcast_value(parameters.shape[1]);
  if constexpr (kOrder == kNoiseOrder) square_factor += distance * broadcast_value(parameters.shape[2]);
  const Floats power = (broadcast_value(1.0f) + distance * broadcast_value(parameters.shape[0])) +
                       (distance * distance) * square_factor;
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

// Two moving averages of the absolute prediction error.
class ErrorScale {
 public:
  HWY_INLINE void reset_state(const G711Parameters& parameters) {
    fast_scale_ = slow_scale_ = broadcast_value(parameters.initial_scale);
  }
  HWY_INLINE Floats get_scale(const G711Parameters& parameters) const {
    return fast_scale_ + (slow_scale_ - fast_scale_) * broadcast_value(parameters.slow_scale_weight) +
           broadcast_value(0.0625f);
  }
  HWY_INLINE void add_error(const G711Parameters& parameters, Floats error) {
    fast_scale_ += (hn::Abs(error) - fast_scale_) * broadcast_value(parameters.fast_scale_rate);
    slow_scale_ += (hn::Abs(error) - slow_scale_) * broadcast_value(parameters.slow_scale_rate);
  }

 private:
  Floats fast_scale_;
  Floats slow_scale_;
};

// A gradient adaptive lattice filter.
template <int kOrder>
class Predictor {
 public:
  HWY_INLINE void reset_state(const G711Parameters& parameters) {
    for (int stage = 0; stage < kOrder; ++stage) {
      reflections_[stage] = backward_errors_[stage] = partial_predictions_[stage] = hn::Zero(kFloats);
    }
    for (Floats& energy : energies_) energy = broadcast_value(parameters.initial_energy);
  }

  // The comparison is also false if the lattice has diverged to NaN.
  HWY_INLINE Floats get_prediction() const {
    const Floats sum = partial_predictions_[kOrder - 1];
    return hn::IfThenElseZero(hn::Abs(sum) < broadcast_value(16384.0f), sum);
  }

  HWY_INLINE void add_sample(const G711Parameters& parameters, Floats amplitude) {
    Floats forward = amplitude;
    Floats next_backward = amplitude;
    Floats step = hn::Zero(kFloats);
    Floats sum = hn::Zero(kFloats);
#pragma unroll
    for (unsigned stage = 0; stage < kOrder; ++stage) {
      const Floats backward = backward_errors_[stage];
      if (std::popcount(stage) <= 1) {
        Floats& energy = energies_[std::bit_width(stage)];
        energy = energy * broadcast_value(1 - parameters.energy_rate) +
                 (forward * forward + (backward * backward + broadcast_value(1.0f)));
        step = approximate_reciprocal(energy) * broadcast_value(parameters.step_sizes[std::bit_width(stage)]);
      }
      const Floats next_forward = amplitude - partial_predictions_[stage];
      backward_errors_[stage] = next_backward;
      next_backward = backward - reflections_[stage] * forward;
      reflections_[stage] += (next_forward * backward + next_backward * forward) * step;
      forward = next_forward;
      const Floats term = reflections_[stage] * backward_errors_[stage];
      sum = stage == 0 ? term : sum + term;
      partial_predictions_[stage] = sum;
    }
  }

 private:
  Floats reflections_[kOrder];
  Floats backward_errors_[kOrder];
  Floats partial_predictions_[kOrder];
  Floats energies_[std::bit_width(unsigned{kOrder - 1}) + 1];
};

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

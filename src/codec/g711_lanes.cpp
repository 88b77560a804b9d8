#include "codec/g711_lanes.h"

#include <algorithm>

// Vectors are class members here, which rules out the targets whose vectors have no size.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV | HWY_SSSE3)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/g711_lanes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kLaneCount> kFloats;
constexpr hn::Rebind<int32_t, decltype(kFloats)> kInts;
constexpr hn::Rebind<uint32_t, decltype(kFloats)> kUnsignedInts;
constexpr hn::Rebind<uint16_t, decltype(kFloats)> kWords;
constexpr hn::Rebind<uint8_t, decltype(kFloats)> kBytes;
using Floats = hn::Vec<decltype(kFloats)>;
using Ints = hn::Vec<decltype(kInts)>;

constexpr size_t kWidth = hn::MaxLanes(kFloats);
constexpr size_t kGroupCount = kLaneCount / kWidth;
constexpr size_t kStatesSize = kLaneCount * sizeof(int32_t);
constexpr int32_t kMinState = 1 << 16;
// Each of the 256 ranks has one of the 65536 rANS slots. The distribution divides the others.
constexpr int32_t kHalfSlotCount = (65536 - 256) / 2;
constexpr int kQuantileShift = 4;
constexpr float kMaxDeviation = 64;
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
      : bias_(law == G711Law::kMuLaw ? 33 : 32), gain_(law == G711Law::kMuLaw ? 1 : 0.5f) {}

  HWY_INLINE Floats get_lower_bound(Ints rank) const {
    const Ints signed_rank = rank - broadcast_value(128);
    const Floats biased = hn::BitCast(
        kFloats, hn::ShiftLeft<kMantissaShift>(hn::Abs(signed_rank)) + broadcast_value(kFloatBitsOf32));
    const Floats magnitude =
        hn::Max(hn::Min(biased - broadcast_value(bias_), biased * broadcast_value(gain_)), hn::Zero(kFloats));
    return hn::CopySignToAbs(magnitude, hn::BitCast(kFloats, signed_rank));
  }

  HWY_INLINE Ints get_rank(Floats amplitude) const {
    const Floats biased =
        hn::Max(hn::Abs(amplitude) + broadcast_value(bias_), hn::Abs(amplitude) * broadcast_value(1 / gain_));
    const Ints magnitude =
        hn::ShiftRight<kMantissaShift>(hn::BitCast(kInts, biased) - broadcast_value(kFloatBitsOf32));
    return (hn::Min(magnitude, broadcast_value(127)) ^ hn::BroadcastSignBit(hn::BitCast(kInts, amplitude))) +
           broadcast_value(128);
  }

 private:
  float bias_;
  float gain_;
};

// The distribution function of the prediction error divided by its scale.
// Every operation is monotonic, so rounding cannot make the result decrease as `deviation` increases.
HWY_INLINE Ints count_slots_below(const G711Parameters& parameters, Floats deviation) {
  const Floats distance = hn::Min(hn::Abs(deviation), broadcast_value(kMaxDeviation));
  Floats power = (broadcast_value(1.0f) + distance * broadcast_value(parameters.shape[0])) +
                 (distance * distance) *
                     (broadcast_value(parameters.shape[1]) + distance * broadcast_value(parameters.shape[2]));
  power *= power;
  const Floats half = broadcast_value(float{kHalfSlotCount});
  // After adding 2^23, the low bits of a float hold the nearest integer.
  const Floats shifted =
      hn::CopySignToAbs(half - half / (power * power), deviation) + broadcast_value(0x1p23f + kHalfSlotCount);
  return get_low_word(hn::BitCast(kInts, shifted));
}

// The rANS slots [start, end) and the central amplitude of a rank.
struct Symbol {
  Ints start;
  Ints end;
  Floats amplitude;
};

// A gradient adaptive lattice predictor, and the distribution of its error.
template <int kOrder>
class Model {
 public:
  HWY_INLINE void reset_state(const G711Parameters& parameters) {
    for (int stage = 0; stage < kOrder; ++stage) {
      reflections_[stage] = backward_errors_[stage] = partial_predictions_[stage] = hn::Zero(kFloats);
    }
    for (Floats& energy : energies_) energy = broadcast_value(parameters.initial_energy);
    fast_scale_ = slow_scale_ = broadcast_value(parameters.initial_scale);
    predict_sample(parameters);
  }

  HWY_INLINE Floats get_prediction() const { return prediction_; }
  HWY_INLINE Floats get_deviation(Floats amplitude) const {
    return (amplitude - prediction_) * inverse_scale_;
  }
  HWY_INLINE Floats get_amplitude(Floats deviation) const { return prediction_ + deviation * scale_; }

  HWY_INLINE Symbol get_symbol(const G711Parameters& parameters, const Quantizer& quantizer,
                               Ints rank) const {
    const Ints next_rank = rank + broadcast_value(1);
    const Floats lower_bound = quantizer.get_lower_bound(rank);
    const Floats upper_bound = quantizer.get_lower_bound(next_rank);
    return {count_slots_below(parameters, get_deviation(lower_bound)) + rank,
            count_slots_below(parameters, get_deviation(upper_bound)) + next_rank,
            get_midpoint(lower_bound, upper_bound)};
  }

  HWY_INLINE void add_sample(const G711Parameters& parameters, Floats amplitude) {
    const Floats error = hn::Abs(amplitude - prediction_);
    fast_scale_ += (error - fast_scale_) * broadcast_value(parameters.fast_scale_rate);
    slow_scale_ += (error - slow_scale_) * broadcast_value(parameters.slow_scale_rate);

    Floats forward = amplitude;
    Floats next_backward = amplitude;
    Floats step = hn::Zero(kFloats);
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
    }
    predict_sample(parameters);
  }

 private:
  HWY_INLINE void predict_sample(const G711Parameters& parameters) {
    Floats sum = partial_predictions_[0] = reflections_[0] * backward_errors_[0];
#pragma unroll
    for (int stage = 1; stage < kOrder; ++stage) {
      sum += reflections_[stage] * backward_errors_[stage];
      partial_predictions_[stage] = sum;
    }
    // The comparison is also false if the lattice has diverged to NaN.
    prediction_ = hn::IfThenElseZero(hn::Abs(sum) < broadcast_value(16384.0f), sum);
    scale_ = fast_scale_ + (slow_scale_ - fast_scale_) * broadcast_value(parameters.slow_scale_weight) +
             broadcast_value(0.0625f);
    inverse_scale_ = broadcast_value(1.0f) / scale_;
  }

  Floats reflections_[kOrder];
  Floats backward_errors_[kOrder];
  Floats partial_predictions_[kOrder];
  Floats energies_[std::bit_width(unsigned{kOrder - 1}) + 1];
  Floats fast_scale_;
  Floats slow_scale_;
  Floats prediction_;
  Floats scale_;
  Floats inverse_scale_;
};

// Writes each sample's first slot to the low word of `intervals`, and its number of slots to the high word.
template <int kOrder>
void compute_intervals(const G711Parameters parameters, G711Law law, ByteView ranks, int32_t* intervals) {
  constexpr size_t kBatchRowCount = 64;
  const size_t row_count = ranks.size() / kLaneCount;
  const Quantizer quantizer(law);
  for (size_t first_lane = 0; first_lane < kLaneCount; first_lane += kWidth) {
    Model<kOrder> model;
    model.reset_state(parameters);
    // One loop would have a dependency chain too long for the CPU to overlap its iterations.
    for (size_t first_row = 0; first_row < row_count; first_row += kBatchRowCount) {
      const size_t batch_size = std::min(kBatchRowCount, row_count - first_row);
      const auto get_index = [&](size_t row) { return (first_row + row) * kLaneCount + first_lane; };
      Floats bounds[2 * kBatchRowCount];
      Ints slots[2 * kBatchRowCount];
      for (size_t row = 0; row < batch_size; ++row) {
        slots[2 * row] = hn::PromoteTo(kInts, hn::LoadU(kBytes, &ranks[get_index(row)]));
        slots[2 * row + 1] = slots[2 * row] + broadcast_value(1);
        bounds[2 * row] = quantizer.get_lower_bound(slots[2 * row]);
        bounds[2 * row + 1] = quantizer.get_lower_bound(slots[2 * row + 1]);
      }
      for (size_t row = 0; row < batch_size; ++row) {
        const Floats amplitude = get_midpoint(bounds[2 * row], bounds[2 * row + 1]);
        bounds[2 * row] = model.get_deviation(bounds[2 * row]);
        bounds[2 * row + 1] = model.get_deviation(bounds[2 * row + 1]);
        model.add_sample(parameters, amplitude);
      }
      for (size_t index = 0; index < 2 * batch_size; ++index)
        slots[index] += count_slots_below(parameters, bounds[index]);
      for (size_t row = 0; row < batch_size; ++row) {
        hn::StoreU(slots[2 * row] | hn::ShiftLeft<16>(slots[2 * row + 1] - slots[2 * row]), kInts,
                   intervals + get_index(row));
      }
    }
  }
}

// Encodes one symbol per lane, and appends the words that the states shift out. May overwrite kWidth words.
HWY_INLINE Ints push_interval(Ints state, Ints interval, uint16_t*& words) {
  const Ints frequency = get_high_word(interval);
  const auto fits = get_high_word(state) < frequency;
  hn::StoreU(hn::DemoteTo(kWords, hn::CompressNot(get_low_word(state), fits)), kWords, words);
  words += kWidth - hn::CountTrue(kInts, fits);
  const Floats high = hn::ConvertTo(kFloats, get_high_word(state));
  const Floats whole = high * broadcast_value(65536.0f) + hn::ConvertTo(kFloats, get_low_word(state));
  state = hn::IfThenElse(fits, state, get_high_word(state));

  // The quotient is below 2^16, so its estimate, rounded to the nearest integer, is exact or one too large.
  const Floats reciprocal = broadcast_value(1.0f) / hn::ConvertTo(kFloats, frequency);
  const Floats shifted =
      hn::IfThenElse(hn::RebindMask(kFloats, fits), whole, high) * reciprocal + broadcast_value(0x1p23f);
  const Ints quotient = hn::BitCast(kInts, shifted) & broadcast_value(0x1ffff);
  const Ints remainder = state - quotient * frequency;
  const Ints correction = hn::BroadcastSignBit(remainder) & (frequency - broadcast_value(1 << 16));
  return hn::ShiftLeft<16>(quotient) + get_low_word(interval) + remainder + correction;
}

// Shifts a word into each state below kMinState, from the end of the first `word_count` of `words`.
// `word_count` becomes negative if there are too few. May read kWidth words beyond them.
HWY_INLINE Ints refill_state(Ints state, const uint8_t* words, ptrdiff_t& word_count) {
  const auto needs_word = get_high_word(state) == hn::Zero(kInts);
  uint8_t mask_bytes[8] = {};
  hn::StoreMaskBits(kInts, needs_word, mask_bytes);
  word_count -= static_cast<ptrdiff_t>(hn::CountTrue(kInts, needs_word));
  uint16_t next_words[kWidth];
  std::memcpy(next_words, words + std::max<ptrdiff_t>(word_count, 0) * sizeof(uint16_t), sizeof(next_words));

  const auto one = hn::Set(kUnsignedInts, 1);
  const auto lower_lanes = (one << hn::Iota(kUnsignedInts, 0)) - one;
  const auto word_indexes =
      hn::PopulationCount(hn::Set(kUnsignedInts, load_unaligned<uint16_t>(mask_bytes)) & lower_lanes);
  const Ints word = hn::TableLookupLanes(hn::PromoteTo(kInts, hn::LoadU(kWords, next_words)),
                                         hn::IndicesFromVec(kInts, word_indexes));
  return hn::IfThenElse(needs_word, hn::ShiftLeft<16>(state) | word, state);
}

// Moves `rank` from a guess to the rank that holds `slot`. Returns false if there is none.
template <int kOrder>
HWY_INLINE bool find_symbol(const Model<kOrder>& model, const G711Parameters& parameters,
                            const Quantizer& quantizer, Ints slot, Ints& rank, Symbol& symbol) {
  while (true) {
    symbol = model.get_symbol(parameters, quantizer, rank);
    const auto is_below = slot < symbol.start;
    const auto is_above = hn::Not(slot < symbol.end);
    if (HWY_LIKELY(hn::AllFalse(kInts, hn::Or(is_below, is_above)))) return true;
    rank += hn::VecFromMask(kInts, is_below) - hn::VecFromMask(kInts, is_above);
    if (!hn::AllTrue(kInts, hn::ShiftRight<8>(rank) == hn::Zero(kInts))) return false;
  }
}

template <int kOrder>
bool decode_ranks(const G711Parameters parameters, const float* quantiles, G711Law law, ByteView words,
                  int32_t* states, MutableByteView ranks) {
  struct Group {
    Model<kOrder> model;
    Ints state;
  } groups[kGroupCount];
  for (size_t index = 0; index < kGroupCount; ++index) {
    groups[index].model.reset_state(parameters);
    groups[index].state = hn::LoadU(kInts, states + index * kWidth);
  }
  const Quantizer quantizer(law);
  ptrdiff_t word_count = std::ssize(words) / 2;
  for (size_t row_start = 0; row_start < ranks.size(); row_start += kLaneCount) {
    for (size_t index = kGroupCount; index-- > 0;) {
      auto& [model, state] = groups[index];
      const Ints slot = get_low_word(state);
      // The predicted rank approximates the slots that the lower ranks have outside the distribution.
      Ints rank = quantizer.get_rank(model.get_prediction());
      for (int guess = 0; guess < (kOrder == kSpeechOrder ? 2 : 1); ++guess) {
        const Ints quantile_index = hn::ShiftRight<kQuantileShift>(slot + (broadcast_value(256) - rank));
        rank = quantizer.get_rank(model.get_amplitude(hn::GatherIndex(kFloats, quantiles, quantile_index)));
      }
      Symbol symbol;
      if (!find_symbol(model, parameters, quantizer, slot, rank, symbol)) return false;
      state = refill_state((symbol.end - symbol.start) * get_high_word(state) + (slot - symbol.start),
                           words.data(), word_count);
      hn::StoreU(hn::DemoteTo(kBytes, rank), kBytes, &ranks[row_start + index * kWidth]);
      model.add_sample(parameters, symbol.amplitude);
    }
  }
  for (size_t index = 0; index < kGroupCount; ++index)
    hn::StoreU(groups[index].state, kInts, states + index * kWidth);
  return word_count == 0;
}

Bytes encode_lanes(const G711Parameters& parameters, G711Law law, ByteView ranks, const uint8_t* seed) {
  const auto intervals = std::make_unique_for_overwrite<int32_t[]>(ranks.size());
  (parameters.order == kNoiseOrder
       ? compute_intervals<kNoiseOrder>
       : compute_intervals<kSpeechOrder>)(parameters, law, ranks, intervals.get());

  int32_t states[kLaneCount];
  for (size_t lane = 0; lane < kLaneCount; ++lane)
    states[lane] = kMinState + load_unaligned<uint16_t>(seed + 2 * lane);
  const auto words =
      std::make_unique_for_overwrite<uint16_t[]>(ranks.size() + kStatesSize / sizeof(uint16_t));
  uint16_t* words_end = words.get();
  for (size_t row_end = ranks.size(); row_end > 0; row_end -= kLaneCount) {
    for (size_t lane = 0; lane < kLaneCount; lane += kWidth) {
      const Ints interval = hn::LoadU(kInts, &intervals[row_end - kLaneCount + lane]);
      hn::StoreU(push_interval(hn::LoadU(kInts, states + lane), interval, words_end), kInts, states + lane);
    }
  }
  std::memcpy(words_end, states, kStatesSize);
  return {reinterpret_cast<const uint8_t*>(words.get()),
          reinterpret_cast<const uint8_t*>(words_end) + kStatesSize};
}

std::vector<float> compute_quantiles(const G711Parameters& parameters) {
  constexpr int kBisectionCount = 20;
  std::vector<float> quantiles((65536 + 256) >> kQuantileShift);
  for (size_t index = 0; index < quantiles.size(); index += kWidth) {
    const Ints slot = hn::ShiftLeft<kQuantileShift>(hn::Iota(kInts, index)) +
                      broadcast_value((1 << kQuantileShift) / 2 - 256);
    Floats deviation = hn::Zero(kFloats);
    float step = kMaxDeviation / 2;
    for (int count = 0; count < kBisectionCount; ++count, step /= 2) {
      const auto is_too_low = hn::RebindMask(kFloats, count_slots_below(parameters, deviation) < slot);
      deviation += hn::IfThenElse(is_too_low, broadcast_value(step), broadcast_value(-step));
    }
    hn::StoreU(deviation, kFloats, &quantiles[index]);
  }
  return quantiles;
}

bool decode_lanes(const G711Parameters& parameters, const float* quantiles, G711Law law, ByteView encoded,
                  MutableByteView ranks, uint8_t* seed) {
  if (encoded.size() < kStatesSize || encoded.size() % 2 != 0) return false;
  int32_t states[kLaneCount];
  std::memcpy(states, encoded.last(kStatesSize).data(), kStatesSize);
  const auto decode =
      parameters.order == kNoiseOrder ? decode_ranks<kNoiseOrder> : decode_ranks<kSpeechOrder>;
  if (!decode(parameters, quantiles, law, encoded.first(encoded.size() - kStatesSize), states, ranks))
    return false;
  for (size_t lane = 0; lane < kLaneCount; ++lane) {
    if (states[lane] >> 16 != 1) return false;
    store_unaligned(seed + 2 * lane, static_cast<uint16_t>(states[lane]));
  }
  return true;
}

[[maybe_unused]] const LaneKernels kKernels = {hwy::TargetName(HWY_TARGET), encode_lanes, compute_quantiles,
                                               decode_lanes};

}  // namespace
}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace callcap::codec {

// Highway's own dispatch needs libhwy, which calibrates a timer for milliseconds at every process start.
std::vector<const LaneKernels*> list_supported_kernels() {
  std::vector<const LaneKernels*> kernels;
#if HWY_TARGETS & HWY_AVX3
  if (__builtin_cpu_supports("x86-64-v4")) kernels.push_back(&N_AVX3::kKernels);
#endif
#if HWY_TARGETS & HWY_AVX2
  if (__builtin_cpu_supports("x86-64-v3")) kernels.push_back(&N_AVX2::kKernels);
#endif
#if HWY_TARGETS & HWY_SSE4
  if (__builtin_cpu_supports("x86-64-v2")) kernels.push_back(&N_SSE4::kKernels);
#endif
  kernels.push_back(&HWY_STATIC_DISPATCH(kKernels));
  return kernels;
}

}  // namespace callcap::codec
#endif

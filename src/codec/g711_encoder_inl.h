// LaneKernels::encode_lanes.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_ENCODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_ENCODER_INL_H
#undef CALLCAP_CODEC_G711_ENCODER_INL_H
#else
#define CALLCAP_CODEC_G711_ENCODER_INL_H
#endif

#include "codec/g711_model_inl.h"
#include "codec/scratch_array.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {

// The bounds of a sample's quantization interval, as prediction errors divided by their scale.
struct Deviations {
  Floats lower;
  Floats upper;
};

// The rANS slots of a sample.
struct SlotRange {
  Ints start;
  Ints size;
  Floats inverse_size;
};

// Returns the ranks of one group of lanes. Each row has kGroupCount groups.
HWY_INLINE Ints load_ranks(ByteView ranks, size_t index) {
  return hn::PromoteTo(kInts, hn::LoadU(kBytes, reinterpret_cast<const int8_t*>(&ranks[index * kWidth])));
}

// A ring of this many rows holds the intermediate results between the stages of a pipeline.
constexpr size_t kRingSize = 4;

// Calls each stage for every row, one row behind the stage before it. The operations of one row form a
// dependency chain that is too long for the CPU's scheduler to overlap with those of other rows.
template <typename... Stages>
HWY_INLINE void run_pipeline(size_t row_count, Stages... stages) {
  static_assert(sizeof...(stages) <= kRingSize);
  for (size_t step = 0; step < row_count + sizeof...(stages) - 1; ++step) {
    size_t row = step;
    ((row < row_count ? stages(row) : void(), --row), ...);
  }
}

template <int kOrder>
HWY_NOINLINE void compute_deviations(const G711Parameters& shared_parameters, G711Law law, ByteView ranks,
                                     Deviations* HWY_RESTRICT deviations) {
  const G711Parameters parameters = shared_parameters;
  const Quantizer quantizer(law);
  struct {
    Floats lower_bound, upper_bound, amplitude, prediction;
  } ring[kRingSize] = {};
  for (size_t group = 0; group < kGroupCount; ++group) {
    Predictor<kOrder> predictor;
    predictor.reset_state(parameters);
    ErrorScale scale;
    scale.reset_state(parameters);
    run_pipeline(
        ranks.size() / kLaneCount,
        [&](size_t row) HWY_ATTR {
          auto& sample = ring[row % kRingSize];
          const Ints rank = load_ranks(ranks, row * kGroupCount + group);
          sample.lower_bound = quantizer.get_lower_bound(rank);
          sample.upper_bound = quantizer.get_upper_bound(rank);
          sample.amplitude = get_midpoint(sample.lower_bound, sample.upper_bound);
        },
        [&](size_t row) HWY_ATTR {
          auto& sample = ring[row % kRingSize];
          sample.prediction = predictor.get_prediction();
          predictor.add_sample(parameters, sample.amplitude);
        },
        [&](size_t row) HWY_ATTR {
          const auto sample = ring[row % kRingSize];
          const Floats inverse_scale = broadcast_value(1.0f) / scale.get_scale(parameters);
          deviations[row * kGroupCount + group] = {(sample.lower_bound - sample.prediction) * inverse_scale,
                                                   (sample.upper_bound - sample.prediction) * inverse_scale};
          scale.add_error(parameters, sample.amplitude - sample.prediction);
        });
  }
}

// Encodes one symbol per lane, and appends the words that the states shift out. May overwrite kWidth words.
HWY_INLINE Ints push_symbol(Ints state, const SlotRange& range, uint16_t*& words) {
  const auto fits = hn::RebindMask(
      kInts, hn::BitCast(kUnsignedInts, state) < hn::BitCast(kUnsignedInts, hn::ShiftLeft<16>(range.size)));
  hn::StoreU(hn::TruncateTo(kWords, hn::BitCast(kUnsignedInts, hn::CompressNot(state, fits))), kWords, words);
  words += kWidth - hn::CountTrue(kInts, fits);

  // The latency from one state to the next limits the speed, so the conversion does not wait for `fits`.
  const Floats factor = hn::IfThenElse(hn::RebindMask(kFloats, fits), range.inverse_size,
                                       range.inverse_size * broadcast_value(0x1p-16f));
  // The quotient is below 2^16, so its estimate, rounded to the nearest integer, is exact or one too large.
  const Floats estimate = hn::MulAdd(hn::ConvertTo(kFloats, hn::BitCast(kUnsignedInts, state)), factor,
                                     broadcast_value(kRoundingBias));
  const Ints quotient = hn::BitCast(kInts, estimate) & broadcast_value(0x1ffff);
  const Ints remainder = hn::IfThenElse(fits, state, get_high_word(state)) - quotient * range.size;
  // A shift by 31 would be compiled to a mask register, which has a longer latency.
  const Ints correction = hn::ShiftRight<16>(remainder) & (range.size - broadcast_value(1 << 16));
  return hn::ShiftLeft<16>(quotient) + range.start + remainder + correction;
}

// Encodes the rows from last to first. Returns the end of the words and final states that it appends.
template <int kOrder>
HWY_NOINLINE uint16_t* push_rows(const G711Parameters& shared_parameters, ByteView ranks,
                                 const Deviations* deviations, const uint8_t* seed, uint16_t* words) {
  // A local copy stays in registers.
  const G711Parameters parameters = shared_parameters;
  uint16_t seed_words[kLaneCount];
  std::memcpy(seed_words, seed, sizeof(seed_words));
  const size_t row_count = ranks.size() / kLaneCount;
  Ints states[kGroupCount];
#pragma unroll kGroupUnrollCount
  for (size_t group = 0; group < kGroupCount; ++group)
    states[group] =
        hn::PromoteTo(kInts, hn::LoadU(kWords, seed_words + group * kWidth)) + broadcast_value(kMinState);
  struct {
    Deviations tail_divisors;
    Ints lower_count, upper_count;
    SlotRange range;
  } ring[kRingSize][kGroupCount] = {};
  const auto make_stage = [&](auto process_group) HWY_ATTR {
    return [&, process_group](size_t step) HWY_ATTR {
#pragma unroll kGroupUnrollCount
      for (size_t group = 0; group < kGroupCount; ++group)
        process_group(ring[step % kRingSize][group], (row_count - 1 - step) * kGroupCount + group);
    };
  };
  run_pipeline(row_count, make_stage([&](auto& sample, size_t index) HWY_ATTR {
                 sample.tail_divisors = {get_tail_divisor<kOrder>(parameters, deviations[index].lower),
                                         get_tail_divisor<kOrder>(parameters, deviations[index].upper)};
               }),
               make_stage([&](auto& sample, size_t index) HWY_ATTR {
                 sample.lower_count = count_slots_below(deviations[index].lower, sample.tail_divisors.lower);
                 sample.upper_count = count_slots_below(deviations[index].upper, sample.tail_divisors.upper);
               }),
               make_stage([&](auto& sample, size_t index) HWY_ATTR {
                 const Ints size = sample.upper_count - sample.lower_count + broadcast_value(1);
                 sample.range = {get_low_word(sample.lower_count) + load_ranks(ranks, index), size,
                                 broadcast_value(1.0f) / hn::ConvertTo(kFloats, size)};
               }),
               make_stage([&](auto& sample, size_t index) HWY_ATTR {
                 Ints& state = states[index % kGroupCount];
                 state = push_symbol(state, sample.range, words);
               }));
  std::memcpy(words, states, kStatesSize);
  return words + kStatesSize / sizeof(uint16_t);
}

inline Bytes encode_lanes(const G711Parameters& parameters, G711Law law, ByteView ranks,
                          const uint8_t* seed) {
  const bool is_noise = parameters.order == kNoiseOrder;
  const ScratchArray<Deviations> deviations(ranks.size() / kWidth);
  (is_noise ? compute_deviations<kNoiseOrder> : compute_deviations<kSpeechOrder>)(parameters, law, ranks,
                                                                                  deviations.data());
  const ScratchArray<uint16_t> words(ranks.size() + kStatesSize / sizeof(uint16_t));
  const uint16_t* end =
      (is_noise ? push_rows<kNoiseOrder> : push_rows<kSpeechOrder>)(parameters, ranks, deviations.data(),
                                                                    seed, words.data());
  return {reinterpret_cast<const uint8_t*>(words.data()), reinterpret_cast<const uint8_t*>(end)};
}

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

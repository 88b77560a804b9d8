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
using Deviations = Interval;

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
    // Between the first and last steps, every stage has a row and its ring index is a constant.
    for (; kGroupCount <= kGroupUnrollCount && step != 0 && step % kRingSize == 0 &&
           step + kRingSize <= row_count;
         step += kRingSize) {
#pragma unroll
      for (size_t offset = 0; offset < kRingSize; ++offset) {
        size_t row = step / kRingSize * kRingSize + offset;
        (stages(row--), ...);
      }
    }
    size_t row = step;
    ((row < row_count ? stages(row) : void(), --row), ...);
  }
}

// Runs the model on one group of lanes, as a pipeline of three stages.
template <G711Structure kStructure, bool kHasUnusedCodes>
HWY_NOINLINE void compute_deviations(const LaneModel& model, ByteView ranks, size_t group,
                                     Deviations* HWY_RESTRICT deviations) {
  const G711Parameters parameters = model.parameters;
  const size_t row_count = ranks.size() / kLaneCount;
  Quantizer quantizer;
  quantizer.reset_state(model.law,
                        kHasUnusedCodes ? load_unused_codes(model, group * kWidth) : hn::Zero(kInts));
  Predictor<kStructure> predictor;
  predictor.reset_state(model, [&](const float* values) CALLCAP_INLINE_LAMBDA {
    return hn::LoadU(kFloats, values + group * kWidth);
  });
  typename ResidualModel<kStructure>::History history;
  ResidualModel<kStructure> residual_model;
  residual_model.reset_state(parameters, &history);
  struct {
    Interval interval;
    Floats amplitude, prediction;
  } ring[kRingSize];

  // The first two stages run past the last row, and repeat it.
  const auto load_row = [&](size_t row) CALLCAP_INLINE_LAMBDA {
    auto& sample = ring[row % kRingSize];
    sample.interval =
        quantizer.get_interval(load_ranks(ranks, std::min(row, row_count - 1) * kGroupCount + group));
    sample.amplitude = get_midpoint(sample.interval.lower, sample.interval.upper);
  };
  const auto predict_row = [&](size_t row) CALLCAP_INLINE_LAMBDA {
    auto& sample = ring[row % kRingSize];
    sample.prediction = predictor.get_prediction();
    predictor.add_sample(parameters, row, sample.amplitude);
  };
  const auto finish_row = [&](size_t row) CALLCAP_INLINE_LAMBDA {
    const auto sample = ring[row % kRingSize];
    const size_t index = row * kGroupCount + group;
    const Floats prediction = residual_model.refine_prediction(parameters, row, sample.prediction);
    const Floats inverse_scale = residual_model.get_inverse_scale();
    deviations[index] = {(sample.interval.lower - prediction) * inverse_scale,
                         (sample.interval.upper - prediction) * inverse_scale};
    residual_model.add_sample(parameters, row, load_ranks(ranks, index), sample.amplitude - sample.prediction,
                              sample.amplitude - prediction);
  };
  load_row(0);
  load_row(1);
  predict_row(0);
  constexpr size_t kTilePairCount = kStructure.has_pitch_predictor() ? kTileRowCount / 2 : UINT32_MAX;
  for (size_t pair = 0; pair < row_count / 2;) {
    for (const size_t end = std::min(pair + kTilePairCount, row_count / 2); pair < end; ++pair) {
#pragma unroll kGroupUnrollCount
      for (size_t offset = 0; offset < 2; ++offset) {
        load_row(2 * pair + offset + 2);
        predict_row(2 * pair + offset + 1);
        finish_row(2 * pair + offset);
      }
    }
    residual_model.update_history(parameters, 2 * pair);
  }
  if (row_count % 2 != 0) finish_row(row_count - 1);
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
template <G711Structure kStructure>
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
  const auto make_stage = [&](auto process_group) CALLCAP_INLINE_LAMBDA {
    return [&, process_group](size_t step) CALLCAP_INLINE_LAMBDA {
#pragma unroll kGroupUnrollCount
      for (size_t group = 0; group < kGroupCount; ++group)
        process_group(ring[step % kRingSize][group], (row_count - 1 - step) * kGroupCount + group);
    };
  };
  run_pipeline(row_count, make_stage([&](auto& sample, size_t index) CALLCAP_INLINE_LAMBDA {
                 sample.tail_divisors = {get_tail_divisor<kStructure>(parameters, deviations[index].lower),
                                         get_tail_divisor<kStructure>(parameters, deviations[index].upper)};
               }),
               make_stage([&](auto& sample, size_t index) CALLCAP_INLINE_LAMBDA {
                 sample.lower_count = count_slots_below(deviations[index].lower, sample.tail_divisors.lower);
                 sample.upper_count = count_slots_below(deviations[index].upper, sample.tail_divisors.upper);
               }),
               make_stage([&](auto& sample, size_t index) CALLCAP_INLINE_LAMBDA {
                 const Ints size = sample.upper_count - sample.lower_count + broadcast_value(1);
                 sample.range = {get_low_word(sample.lower_count) + load_ranks(ranks, index), size,
                                 broadcast_value(1.0f) / hn::ConvertTo(kFloats, size)};
               }),
               make_stage([&](auto& sample, size_t index) CALLCAP_INLINE_LAMBDA {
                 Ints& state = states[index % kGroupCount];
                 state = push_symbol(state, sample.range, words);
               }));
  std::memcpy(words, states, kStatesSize);
  return words + kStatesSize / sizeof(uint16_t);
}

inline ByteView encode_lanes(const LaneModel& model, ByteView ranks, const uint8_t* seed, uint16_t* words) {
  const ScratchArray<Deviations> deviations(ranks.size() / kWidth);
  const uint16_t* end = visit_structure(model.parameters.structure, [&]<G711Structure kStructure>() {
    const auto compute_group = model.unused_codes == UnusedCodes{}
                                   ? compute_deviations<kStructure, false>
                                   : compute_deviations<kStructure, kStructure.has_unused_codes()>;
    for (size_t group = 0; group < kGroupCount; ++group)
      compute_group(model, ranks, group, deviations.data());
    return push_rows<kStructure>(model.parameters, ranks, deviations.data(), seed, words);
  });
  return ByteView(reinterpret_cast<const uint8_t*>(words), reinterpret_cast<const uint8_t*>(end));
}

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

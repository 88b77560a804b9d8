// LaneKernels::decode_lanes.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_DECODER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_DECODER_INL_H
#undef CALLCAP_CODEC_G711_DECODER_INL_H
#else
#define CALLCAP_CODEC_G711_DECODER_INL_H
#endif

#include "codec/g711_model_inl.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

// Moves the first lanes of `values`, in order, to the lanes that `mask` selects.
HWY_INLINE Ints expand_lanes(Ints values, hn::Mask<decltype(kInts)> mask) {
  return Ints{_mm512_maskz_expand_epi32(mask.raw, values.raw)};
}

// Returns the deviation below which the distribution has `central_offset` more slots than kHalfSlotCount.
HWY_INLINE Floats estimate_deviation(const Quantiles& quantiles, Ints central_offset) {
  const Floats tail =
      hn::Max(Floats{_mm512_cvtepi32_ps((broadcast_value(kHalfSlotCount) - hn::Abs(central_offset)).raw)},
              broadcast_value(1.0f));
  const Ints piece = hn::ShiftRight<Quantiles::kPieceShift>(hn::BitCast(kInts, tail));
  Floats coefficients[4];
#pragma unroll
  for (size_t power = 0; power < 4; ++power) {
    const float* values = quantiles.coefficients[power].data();
    coefficients[power] =
        Floats{_mm512_permutex2var_ps(_mm512_loadu_ps(values), piece.raw, _mm512_loadu_ps(values + 16))};
  }
  const Floats distance = hn::MulAdd(hn::MulAdd(coefficients[3], tail, coefficients[2]), tail * tail,
                                     hn::MulAdd(coefficients[1], tail, coefficients[0]));
  return hn::CopySign(distance, hn::BitCast(kFloats, central_offset));
}

#else

HWY_INLINE Ints expand_lanes(Ints values, hn::Mask<decltype(kInts)> mask) {
  uint8_t mask_bytes[8] = {};
  hn::StoreMaskBits(kInts, mask, mask_bytes);
  const Ints indexes = hn::PromoteTo(kInts, hn::LoadU(kBytes, kLowerBitCounts[mask_bytes[0]].data()));
  return hn::IfThenElseZero(mask, hn::TableLookupLanes(values, hn::IndicesFromVec(kInts, indexes)));
}

HWY_INLINE Floats estimate_deviation(const Quantiles& quantiles, Ints central_offset) {
  return hn::GatherIndex(kFloats, &quantiles.deviations[quantiles.deviations.size() / 2],
                         hn::ShiftRight<Quantiles::kSlotShift>(central_offset));
}

#endif

// Decodes one row per call of each method from guess_ranks to finish_row. The words of a row are in lane
// order and are read from the end, so the groups and their lanes are held in reverse order.
template <G711Structure kStructure>
class RowDecoder {
 public:
  using Histories = std::array<typename ResidualModel<kStructure>::History, kGroupCount>;

  // `input.encoded` holds at least the states, and is preceded by kLaneCount readable words.
  HWY_INLINE RowDecoder(const LaneDecoding& input, Histories& histories)
      : input_(input), word_count_((std::ssize(input.encoded) - ptrdiff_t{kStatesSize}) / 2) {
    int32_t states[kLaneCount];
    std::memcpy(states, input.encoded.last(kStatesSize).data(), kStatesSize);
#pragma unroll kGroupUnrollCount
    for (size_t index = 0; index < kGroupCount; ++index) {
      groups_[index].predictor.reset_state(input.model, [&](const float* values) CALLCAP_INLINE_LAMBDA {
        return hn::Reverse(kFloats, hn::LoadU(kFloats, values + get_first_lane(index)));
      });
      groups_[index].residual_model.reset_state(input.model.parameters, &histories[index]);
      groups_[index].quantizer.reset_state(
          input.model.law, hn::Reverse(kInts, load_unused_codes(input.model, get_first_lane(index))));
      groups_[index].rank = hn::Zero(kInts);
      groups_[index].state = hn::Reverse(kInts, hn::LoadU(kInts, states + get_first_lane(index)));
    }
  }

  HWY_INLINE void guess_ranks() {
#pragma unroll kGroupUnrollCount
    for (Group& group : groups_) {
      group.prediction = group.residual_model.refine_prediction(input_.model.parameters, row_,
                                                                group.predictor.get_prediction());
      // Speech is refined twice, and starts from the previous rank so as not to wait for its longer
      // predictor.
      if (!kStructure.is_speech) group.rank = group.quantizer.get_rank(group.prediction);
    }
    refine_guesses();
  }

  // The last guess approximates the slots that the lower ranks have outside the distribution.
  HWY_INLINE void refine_guesses() {
#pragma unroll kGroupUnrollCount
    for (Group& group : groups_) {
      const Ints central_offset = get_low_word(group.state) - (group.rank + broadcast_value(kCentralSlot));
      group.rank = group.quantizer.get_rank(hn::MulAdd(estimate_deviation(*input_.quantiles, central_offset),
                                                       group.residual_model.get_scale(), group.prediction));
    }
  }

  HWY_INLINE void compute_slots() {
#pragma unroll kGroupUnrollCount
    for (Group& group : groups_) {
      const auto [lower_bound, upper_bound] = group.quantizer.get_interval(group.rank);
      const Ints lower = count_slots(group, lower_bound);
      const Ints upper = count_slots(group, upper_bound);
      group.max_slot_offset = upper - lower;
      group.slot_offset = get_low_word(group.state) - group.rank - get_low_word(lower);
      group.amplitude = get_midpoint(lower_bound, upper_bound);
    }
  }

  // Moves each guess to the rank that holds the state's slot, by Newton steps within a shrinking range.
  // Returns false if there is none.
  HWY_INLINE bool correct_ranks() {
    if (HWY_LIKELY(are_ranks_correct())) return true;
    struct {
      Ints min_rank;
      Ints max_rank;
    } ranges[kGroupCount];
#pragma unroll kGroupUnrollCount
    for (auto& range : ranges) range = {broadcast_value(INT8_MIN), broadcast_value(INT8_MAX)};
    do {
#pragma unroll kGroupUnrollCount
      for (size_t index = 0; index < kGroupCount; ++index) {
        Group& group = groups_[index];
        auto& [min_rank, max_rank] = ranges[index];
        min_rank = hn::IfThenElse(group.slot_offset > group.max_slot_offset, group.rank + broadcast_value(1),
                                  min_rank);
        max_rank =
            hn::IfThenElse(group.slot_offset < hn::Zero(kInts), group.rank - broadcast_value(1), max_rank);
        if (!hn::AllFalse(kInts, min_rank > max_rank)) return false;
        const Floats step = hn::ConvertTo(kFloats, group.slot_offset) /
                            hn::ConvertTo(kFloats, group.max_slot_offset + broadcast_value(1));
        // A rank with one slot may be unused, and then says nothing about the density.
        const Ints distance =
            hn::IfThenElseZero(group.max_slot_offset > hn::Zero(kInts), hn::ConvertTo(kInts, step));
        group.rank = hn::Clamp(group.rank + distance, min_rank, max_rank);
      }
      compute_slots();
    } while (!are_ranks_correct());
    return true;
  }

  // Shifts a word into each state that falls below kMinState. `word_count_` becomes negative if there are too
  // few.
  HWY_INLINE void pop_symbols() {
#pragma unroll kGroupUnrollCount
    for (Group& group : groups_) {
      const Ints high_word = get_high_word(group.state);
      const Ints state = group.max_slot_offset * high_word + (group.slot_offset + high_word);
      const auto needs_word =
          hn::RebindMask(kInts, hn::BitCast(kUnsignedInts, state) < hn::Set(kUnsignedInts, kMinState));
      uint16_t next_words[kWidth];
      std::memcpy(next_words,
                  input_.encoded.data() + 2 * std::max<ptrdiff_t>(word_count_, 0) - sizeof(next_words),
                  sizeof(next_words));
      word_count_ -= static_cast<ptrdiff_t>(hn::CountTrue(kInts, needs_word));
      const Ints words = hn::Reverse(kInts, hn::PromoteTo(kInts, hn::LoadU(kWords, next_words)));
      group.state =
          hn::IfThenElse(needs_word, hn::ShiftLeft<16>(state), state) | expand_lanes(words, needs_word);
    }
  }

  HWY_INLINE void finish_row() {
#pragma unroll kGroupUnrollCount
    for (size_t index = 0; index < kGroupCount; ++index) {
      Group& group = groups_[index];
      hn::StoreU(hn::DemoteTo(kBytes, hn::Reverse(kInts, group.rank)), kBytes,
                 reinterpret_cast<int8_t*>(&input_.ranks[row_ * kLaneCount + get_first_lane(index)]));
      const Floats residual = group.amplitude - group.predictor.get_prediction();
      group.predictor.add_sample(input_.model.parameters, row_, group.amplitude);
      group.residual_model.add_sample(input_.model.parameters, row_, group.rank, residual,
                                      group.amplitude - group.prediction);
      group.residual_model.update_history(input_.model.parameters, row_ + 1);
    }
    ++row_;
  }

  // Decodes the remaining rows and the seed.
  HWY_INLINE bool finish_decoding() {
    while (row_ < input_.ranks.size() / kLaneCount) {
      guess_ranks();
      if (kStructure.is_speech) refine_guesses();
      compute_slots();
      if (!correct_ranks()) return false;
      pop_symbols();
      finish_row();
    }
    int32_t states[kLaneCount];
#pragma unroll kGroupUnrollCount
    for (size_t index = 0; index < kGroupCount; ++index)
      hn::StoreU(hn::Reverse(kInts, groups_[index].state), kInts, states + get_first_lane(index));
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      if (states[lane] >> 16 != 1) return false;
      store_unaligned(input_.seed + 2 * lane, static_cast<uint16_t>(states[lane]));
    }
    return word_count_ == 0;
  }

 private:
  struct Group {
    Predictor<kStructure> predictor;
    ResidualModel<kStructure> residual_model;
    Quantizer quantizer;
    Floats prediction;
    Ints state;
    Ints rank;
    // The state's slot and the last slot of `rank`, relative to its first slot.
    Ints slot_offset;
    Ints max_slot_offset;
    Floats amplitude;
  };

  static constexpr size_t get_first_lane(size_t group_index) {
    return kLaneCount - (group_index + 1) * kWidth;
  }

  HWY_INLINE Ints count_slots(const Group& group, Floats amplitude) const {
    const Floats deviation = (amplitude - group.prediction) * group.residual_model.get_inverse_scale();
    return count_slots_below(deviation, get_tail_divisor<kStructure>(input_.model.parameters, deviation));
  }

  HWY_INLINE bool are_ranks_correct() const {
    Ints signs = hn::Zero(kInts);
#pragma unroll kGroupUnrollCount
    for (const Group& group : groups_)
      signs |= group.slot_offset | (group.max_slot_offset - group.slot_offset);
    return hn::AllFalse(kInts, signs < hn::Zero(kInts));
  }

  Group groups_[kGroupCount];
  LaneDecoding input_;
  size_t row_ = 0;
  ptrdiff_t word_count_;
};

template <G711Structure kStructure>
HWY_NOINLINE bool finish_decoding(RowDecoder<kStructure> argument) {
  // A local copy stays in registers.
  RowDecoder<kStructure> decoder = argument;
  return decoder.finish_decoding();
}

// Each row depends on the one before it, so one section alone leaves most execution units idle.
template <G711Structure kNoise>
HWY_NOINLINE bool decode_interleaved(const LaneDecoding& noise_input, const LaneDecoding& speech_input) {
  constexpr G711Structure kSpeech = kSpeechStructures[kNoise.version - 1];
  typename RowDecoder<kNoise>::Histories noise_histories;
  typename RowDecoder<kSpeech>::Histories speech_histories;
  RowDecoder<kNoise> noise(noise_input, noise_histories);
  RowDecoder<kSpeech> speech(speech_input, speech_histories);
  for (size_t count = std::min(noise_input.ranks.size(), speech_input.ranks.size()) / kLaneCount; count > 0;
       --count) {
    speech.guess_ranks();
    noise.guess_ranks();
    speech.refine_guesses();
    noise.compute_slots();
    speech.compute_slots();
    if (!noise.correct_ranks() || !speech.correct_ranks()) return false;
    noise.pop_symbols();
    noise.finish_row();
    speech.pop_symbols();
    speech.finish_row();
  }
  return finish_decoding(noise) && finish_decoding(speech);
}

// Decodes the first one or two of `inputs`. Returns their number, or zero if one is malformed.
template <G711Structure kStructure>
size_t decode_leading_inputs(std::span<const LaneDecoding> inputs) {
  if constexpr (!kStructure.is_speech) {
    const G711Structure next = inputs.size() > 1 ? inputs[1].model.parameters.structure : kStructure;
    if (next.is_speech && next.version == kStructure.version)
      return decode_interleaved<kStructure>(inputs[0], inputs[1]) ? 2 : 0;
  }
  typename RowDecoder<kStructure>::Histories histories;
  return finish_decoding(RowDecoder<kStructure>(inputs[0], histories)) ? 1 : 0;
}

inline bool decode_lanes(std::span<const LaneDecoding> inputs) {
  for (const LaneDecoding& input : inputs) {
    if (input.encoded.size() < kStatesSize || input.encoded.size() % 2 != 0) return false;
  }
  while (!inputs.empty()) {
    const size_t count = visit_structure(
        inputs[0].model.parameters.structure,
        [&]<G711Structure kStructure>() { return decode_leading_inputs<kStructure>(inputs); });
    if (count == 0) return false;
    inputs = inputs.subspan(count);
  }
  return true;
}

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

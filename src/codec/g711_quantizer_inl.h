// The quantization intervals of G.711.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_QUANTIZER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_QUANTIZER_INL_H
#undef CALLCAP_CODEC_G711_QUANTIZER_INL_H
#else
#define CALLCAP_CODEC_G711_QUANTIZER_INL_H
#endif

#include "codec/g711_vectors_inl.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {

// G.711 magnitudes have a 3-bit exponent and a 4-bit mantissa, so they map to the bits of floats from 32.
constexpr int32_t kFloatBitsOf32 = std::bit_cast<int32_t>(32.0f);
constexpr int kMantissaShift = 19;

struct Interval {
  Floats lower;
  Floats upper;
};

HWY_INLINE Ints load_unused_codes(const LaneModel& model, size_t first_lane) {
  return hn::BitCast(kInts, hn::LoadU(kUnsignedInts, &model.unused_codes[first_lane]));
}

// Converts between ranks and amplitudes on a 14-bit scale, for one group of lanes. An unused code gives half
// of its interval to each used neighbour. An unused negative zero gives all of it to the positive zero.
class Quantizer {
 public:
  // `unused_codes` has one element of UnusedCodes per lane.
  HWY_INLINE void reset_state(G711Law law, Ints unused_codes) {
    bias_ = law == G711Law::kMuLaw ? 33 : 32;
    gain_ = law == G711Law::kMuLaw ? 2 : 0.5f;
    offset_ = law == G711Law::kMuLaw ? -64 : 0;
    inverse_gain_ = 1 / gain_;
    has_unused_codes_ = !hn::AllTrue(kInts, unused_codes == hn::Zero(kInts));
    unused_magnitudes_ = unused_codes & broadcast_value(int32_t{kUnusedMagnitudeMask});
    has_unused_magnitudes_ = !hn::AllTrue(kInts, unused_magnitudes_ == hn::Zero(kInts));
    const Ints is_lower_unused = hn::ShiftLeft<1>(unused_magnitudes_) | (unused_codes & broadcast_value(1));
    raised_bounds_ = hn::AndNot(is_lower_unused, unused_magnitudes_);
    lowered_bounds_ = hn::AndNot(unused_magnitudes_, is_lower_unused);
    zero_bound_ = hn::BroadcastSignBit(unused_codes);
    if constexpr (kHasSegmentTables) compute_segment_tables();
  }

  HWY_INLINE Interval get_interval(Ints rank) const {
    if (kHasSegmentTables && HWY_LIKELY(!has_unused_magnitudes_)) return look_up_interval(rank);
    const Ints next_rank = rank + broadcast_value(1);
    if (HWY_UNLIKELY(has_unused_codes_))
      return {get_bound(move_bound(rank)), get_bound(move_bound(next_rank))};
    return {get_bound(hn::ShiftLeft<kMantissaShift>(rank)),
            get_bound(hn::ShiftLeft<kMantissaShift>(next_rank))};
  }

  // The result is only a guess if codes are unused.
  HWY_INLINE Ints get_rank(Floats amplitude) const {
    const Floats biased = hn::Max(hn::Abs(amplitude) + broadcast_value(bias_),
                                  hn::Abs(amplitude) * broadcast_value(inverse_gain_));
    const Ints position = hn::BitCast(kInts, biased) - broadcast_value(kFloatBitsOf32);
    const Ints magnitude = hn::Min(hn::ShiftRight<kMantissaShift>(position), broadcast_value(127));
    const Ints sign = hn::BroadcastSignBit(hn::BitCast(kInts, amplitude));
    if (HWY_LIKELY(!has_unused_codes_)) return magnitude ^ sign;
    const Ints is_unused = get_bit(unused_magnitudes_, magnitude);
    const Ints moves_up = hn::ShiftRight<kMantissaShift - 1>(position) & is_unused;
    const Ints rank = (magnitude + moves_up + moves_up - is_unused) ^ sign;
    return hn::IfThenZeroElse(rank == zero_bound_, rank);
  }

 private:
  // The bounds are linear in each of 16 segments of 16 ranks. The tables give the same results as get_bound,
  // with half of the operations, if each fits in one vector.
  static constexpr bool kHasSegmentTables = kWidth == 16;

  HWY_INLINE void compute_segment_tables() {
    const Ints rank = hn::ShiftRight<24>(hn::ShiftLeft<28>(hn::Iota(kInts, 0))) + broadcast_value(1);
    const Floats bound = get_bound(hn::ShiftLeft<kMantissaShift>(rank));
    slopes_ = get_bound(hn::ShiftLeft<kMantissaShift>(rank + broadcast_value(1))) - bound;
    intercepts_ = bound - slopes_ * hn::ConvertTo(kFloats, rank);
    zero_amplitude_ = get_bound(hn::ShiftLeft<kMantissaShift>(zero_bound_));
  }

  HWY_INLINE Interval look_up_interval(Ints rank) const {
    const auto segment = hn::IndicesFromVec(kFloats, hn::ShiftRight<4>(rank) & broadcast_value(15));
    const Floats slope = hn::TableLookupLanes(slopes_, segment);
    const Floats lower =
        hn::MulAdd(hn::ConvertTo(kFloats, rank), slope, hn::TableLookupLanes(intercepts_, segment));
    return {
        hn::IfThenElse(hn::RebindMask(kFloats, rank == hn::Zero(kInts)), zero_amplitude_, lower),
        hn::IfThenElse(hn::RebindMask(kFloats, rank == broadcast_value(-1)), zero_amplitude_, lower + slope)};
  }

  // Bit 31 of `mask` is zero.
  static HWY_INLINE Ints get_bit(Ints mask, Ints index) {
    return (mask >> hn::Min(index, broadcast_value(31))) & broadcast_value(1);
  }

  // Returns the lower bound of `rank` as a rank with kMantissaShift fraction bits.
  HWY_INLINE Ints move_bound(Ints rank) const {
    const Ints bound = hn::IfThenElse(rank == hn::Zero(kInts), zero_bound_, rank);
    if (!has_unused_magnitudes_) return hn::ShiftLeft<kMantissaShift>(bound);
    const Ints distance = hn::Abs(bound);
    const Ints moved = hn::ShiftLeft<kMantissaShift - 1>(
        distance + distance + get_bit(raised_bounds_, distance) - get_bit(lowered_bounds_, distance));
    return hn::IfThenElse(bound < hn::Zero(kInts), hn::Neg(moved), moved);
  }

  HWY_INLINE Floats get_bound(Ints shifted_rank) const {
    const Floats biased = hn::BitCast(kFloats, hn::Abs(shifted_rank) + broadcast_value(kFloatBitsOf32));
    // This is exact, fused or not. It is the result in the first segment of A-law. In µ-law it is the result
    // for rank zero, because the unsigned comparison rejects the negative alternative.
    const Floats linear = hn::MulAdd(biased, broadcast_value(gain_), broadcast_value(offset_));
    const auto magnitude = hn::Min(hn::BitCast(kUnsignedInts, biased - broadcast_value(bias_)),
                                   hn::BitCast(kUnsignedInts, linear));
    return hn::CopySignToAbs(hn::BitCast(kFloats, magnitude), hn::BitCast(kFloats, shifted_rank));
  }

  // Bit masks by magnitude. A bound has the index of the magnitude above it.
  Ints unused_magnitudes_;
  Ints raised_bounds_;
  Ints lowered_bounds_;
  Ints zero_bound_;        // The lower bound of rank zero: 0 or -1.
  Floats zero_amplitude_;  // The same as an amplitude.
  Floats slopes_;
  Floats intercepts_;
  float bias_;
  float gain_;
  float offset_;
  float inverse_gain_;
  bool has_unused_codes_;
  bool has_unused_magnitudes_;
};

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

// The vector types and arithmetic of the G.711 coder.
// Highway includes this file once per instruction set.
#if defined(CALLCAP_CODEC_G711_VECTORS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CALLCAP_CODEC_G711_VECTORS_INL_H
#undef CALLCAP_CODEC_G711_VECTORS_INL_H
#else
#define CALLCAP_CODEC_G711_VECTORS_INL_H
#endif

#include <hwy/highway.h>

#include "codec/g711_lanes.h"
#include "codec/simd.h"

#define CALLCAP_INLINE_LAMBDA HWY_ATTR __attribute__((always_inline))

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
constexpr int32_t kMinState = 1 << 16;
// Adding this to a float from 0 to 2^23 leaves the nearest integer in its low bits.
constexpr float kRoundingBias = 0x1p23f;

HWY_INLINE Floats broadcast_value(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Ints broadcast_value(int32_t value) { return hn::Set(kInts, value); }
HWY_INLINE Floats get_midpoint(Floats lower, Floats upper) { return (lower + upper) * broadcast_value(0.5f); }
HWY_INLINE Ints get_low_word(Ints value) { return value & broadcast_value(0xffff); }
HWY_INLINE Ints get_high_word(Ints value) {
  return hn::BitCast(kInts, hn::ShiftRight<16>(hn::BitCast(kUnsignedInts, value)));
}

// Within 11% of numerator / denominator, for a numerator below 2. The hardware approximations differ between
// CPUs.
HWY_INLINE Floats approximate_quotient(float numerator, Floats denominator) {
  constexpr int32_t kBias = 0x3f7311c7;
  return hn::BitCast(
      kFloats, broadcast_value(std::bit_cast<int32_t>(numerator) + kBias) - hn::BitCast(kInts, denominator));
}

#if HWY_NATIVE_FMA

HWY_INLINE Floats fuse_multiply_add(Floats left, Floats right, Floats addend) {
  return hn::MulAdd(left, right, addend);
}

#else

// The product is exact in double precision. The sum is rounded to odd, so the second rounding gives the same
// result as a single one.
HWY_NOINLINE inline Floats fuse_multiply_add(Floats left, Floats right, Floats addend) {
  using Singles = Vector<float, kWidth>;
  using Doubles = Vector<double, kWidth>;
  const Doubles product = __builtin_convertvector(__builtin_bit_cast(Singles, left), Doubles) *
                          __builtin_convertvector(__builtin_bit_cast(Singles, right), Doubles);
  const Doubles term = __builtin_convertvector(__builtin_bit_cast(Singles, addend), Doubles);
  const Doubles sum = product + term;
  const Doubles added = sum - product;
  // Negative if the sum was rounded away from zero.
  const Doubles direction = ((product - (sum - added)) + (term - added)) * sum;
  const auto truncated = __builtin_bit_cast(decltype(direction < 0), sum) + (direction < 0);
  const auto odd_sum = __builtin_bit_cast(Doubles, truncated | (((direction < 0) | (direction > 0)) & 1));
  return __builtin_bit_cast(Floats, __builtin_convertvector(odd_sum, Singles));
}

#endif

// Returns left * right + addend, with one rounding if the model is fused and two otherwise.
template <G711Structure kStructure>
HWY_INLINE Floats multiply_add(Floats left, Floats right, Floats addend) {
  return kStructure.is_fused() ? fuse_multiply_add(left, right, addend) : left * right + addend;
}

}  // namespace callcap::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif

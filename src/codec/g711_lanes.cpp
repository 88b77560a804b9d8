#include "codec/g711_lanes.h"

#include <algorithm>

// Vectors are class members here, which rules out the targets whose vectors have no size.
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV | HWY_SSSE3)
// Selects the scalar fallback, because emulated vectors take most of a minute to compile.
#define HWY_BROKEN_EMU128 1
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/g711_lanes.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/g711_decoder_inl.h"
#include "codec/g711_encoder_inl.h"

HWY_BEFORE_NAMESPACE();
namespace callcap::codec::HWY_NAMESPACE {
namespace {

[[maybe_unused]] const LaneKernels kKernels = {hwy::TargetName(HWY_TARGET), HWY_NATIVE_FMA != 0, encode_lanes,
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

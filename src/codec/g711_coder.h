#pragma once

#include <array>

#include "base/bytes.h"
#include "codec/g711_quantiles.h"

namespace callcap::codec {

enum class G711Law : uint8_t { kMuLaw, kALaw };

// In both laws, the top bit is set for a positive amplitude, and the other bits are the magnitude XOR this
// mask.
inline int8_t get_magnitude_mask(G711Law law) { return law == G711Law::kMuLaw ? 0x7f : 0x55; }

inline constexpr int kNoiseOrder = 2;
inline constexpr int kSpeechOrder = 8;

// The constants of the backward-adaptive model in docs/formats/block.md.
struct G711Parameters {
  int order = kSpeechOrder;  // kNoiseOrder or kSpeechOrder.
  float energy_rate = 0;
  float initial_energy = 0;
  std::array<float, 4> step_sizes{};  // For lattice stages 0, 1, 2 to 3, and 4 to 7.
  float fast_scale_rate = 0;
  float slow_scale_rate = 0;
  float slow_scale_weight = 0;
  float initial_scale = 0;
  std::array<float, 3> shape{};  // Of the error distribution. The third must be zero for kSpeechOrder.
};

// Fitted by bench/codec/fit_g711_model.cpp. The values are part of the block format.
inline constexpr G711Parameters kNoiseParameters = {
    kNoiseOrder, 0.00658f, 17.5f, {0.54f, 0.016f, 0, 0},  0.0333f,
    0.0169f,     0.7f,     3.36f, {0.16f, 0.075f, 0.024f}};
inline constexpr G711Parameters kSpeechParameters = {
    kSpeechOrder,        0.0424f, 163, {0.742f, 0.622f, 0.594f, 0.425f}, 0.348f, 0.0376f, 0.412f, 18.7f,
    {0.176f, 0.0882f, 0}};

struct LaneKernels;

// Returns the kernels that this CPU can run, the fastest first.
std::vector<const LaneKernels*> list_supported_kernels();

// Lossless compression of G.711 samples by linear prediction and rANS. The output is the same on every CPU.
// Immutable and thread-safe.
class G711Coder {
 public:
  explicit G711Coder(const G711Parameters& parameters,
                     const LaneKernels& kernels = *list_supported_kernels().front());

  // Accepts any bytes. The result is never longer than `samples`.
  Bytes encode_samples(G711Law law, ByteView samples) const;

  struct Decoding {
    const G711Coder* coder = nullptr;
    G711Law law = G711Law::kMuLaw;
    ByteView encoded;
    MutableByteView samples;  // Of the size that was encoded.
  };
  // Returns false if any input is malformed. Is fastest if an input of noise is followed by one of speech.
  static bool decode_inputs(std::span<const Decoding> inputs);
  bool decode_samples(G711Law law, ByteView encoded, MutableByteView samples) const {
    return decode_inputs(std::array{Decoding{this, law, encoded, samples}});
  }

 private:
  G711Parameters parameters_;
  const LaneKernels& kernels_;
  Quantiles quantiles_;
};

}  // namespace callcap::codec

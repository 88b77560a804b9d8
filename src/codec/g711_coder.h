#pragma once

#include <array>

#include "base/bytes.h"
#include "codec/g711_parameters.h"
#include "codec/g711_quantiles.h"

namespace callcap::codec {

enum class G711Law : uint8_t { kMuLaw, kALaw };

// In both laws, the top bit is set for a positive amplitude, and the other bits are the magnitude XOR this
// mask.
inline int8_t get_magnitude_mask(G711Law law) { return law == G711Law::kMuLaw ? 0x7f : 0x55; }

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

#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// Returns the index of `code` in order of amplitude, minus 128.
inline int get_signed_rank(G711Law law, uint8_t code) {
  const int magnitude = (code ^ get_magnitude_mask(law)) & 0x7f;
  return code & 0x80 ? magnitude : ~magnitude;
}

// Both functions return ideal code lengths in bytes. They have no entropy coder.

// Codes the bits of each sample with adaptive probabilities, in the context of the previous two samples.
size_t measure_context_model(G711Law law, ByteView samples);

// The product's speech model in one scalar lane, with any lattice order and an optional three-tap pitch
// predictor.
size_t measure_lattice_model(G711Law law, ByteView samples, size_t order, bool predicts_pitch);

}  // namespace callcap::codec

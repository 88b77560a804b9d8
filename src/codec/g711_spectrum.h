#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// Returns the noise model that suits the spectrum of excerpts of `codes`. `version` is that of the block
// format, from 2.
G711Model select_noise_model(G711Law law, ByteView codes, uint32_t version);

}  // namespace callcap::codec

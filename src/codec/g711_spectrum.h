#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// Returns the noise model that suits the spectrum of excerpts of `codes`.
G711Model select_noise_model(G711Law law, ByteView codes);

}  // namespace callcap::codec

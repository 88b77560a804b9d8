#pragma once

#include "dump/audio_decoder.h"

namespace callcap {

// Decodes AMR, or the lower 4 kHz of AMR-WB, in any AmrFormat.
std::unique_ptr<AudioDecoder> create_amr_decoder(bool is_wideband);

}  // namespace callcap

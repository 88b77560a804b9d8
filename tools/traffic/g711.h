#pragma once

#include <span>

namespace callcap::traffic {

// Samples are on the 16-bit scale.
void encode_g711(std::span<const float> samples, bool is_a_law, char* codes);
int decode_g711(char code, bool is_a_law);

// Decodes and encodes `codes` as rtpengine does: to the nearest amplitude, with a positive zero.
void transcode_g711(std::span<char> codes, bool is_input_a_law, bool is_output_a_law);

}  // namespace callcap::traffic

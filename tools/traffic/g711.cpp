#include "traffic/g711.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <tuple>

namespace callcap::traffic {
namespace {

constexpr int kSampleLimit = 8192;

char encode_mu_law(int sample_14_bit) {
  const unsigned magnitude =
      std::min((sample_14_bit < 0 ? ~sample_14_bit : sample_14_bit) + 33, kSampleLimit - 1);
  const int segment = std::bit_width(magnitude) - 6;
  return static_cast<char>((segment << 4 | (magnitude >> (segment + 1) & 15)) ^
                           (sample_14_bit < 0 ? 0x7f : 0xff));
}

char encode_a_law(int sample_14_bit) {
  const unsigned magnitude = (sample_14_bit < 0 ? ~sample_14_bit : sample_14_bit) >> 1;
  const int segment = std::bit_width(magnitude >> 5);
  return static_cast<char>((segment << 4 | (magnitude >> std::max(segment, 1) & 15)) ^
                           (sample_14_bit < 0 ? 0x55 : 0xd5));
}

// Indexed by the 14-bit sample plus kSampleLimit.
std::array<char, 2 * kSampleLimit> make_encoding_table(bool is_a_law) {
  std::array<char, 2 * kSampleLimit> table;
  for (int sample = -kSampleLimit; sample < kSampleLimit; ++sample)
    table[sample + kSampleLimit] = is_a_law ? encode_a_law(sample) : encode_mu_law(sample);
  return table;
}

std::array<char, 256> make_transcoding_table(bool is_input_a_law, bool is_output_a_law) {
  std::array<char, 256> table{};
  for (int input = 0; input < 256; ++input) {
    const auto get_rank = [&](char code) {
      const int amplitude = decode_g711(code, is_output_a_law);
      return std::tuple(std::abs(amplitude - decode_g711(input, is_input_a_law)), -std::abs(amplitude),
                        ~code & 0x80);
    };
    for (int output = 0; output < 256; ++output)
      table[input] = std::ranges::min(table[input], static_cast<char>(output), {}, get_rank);
  }
  return table;
}

}  // namespace

void encode_g711(std::span<const float> samples, bool is_a_law, char* codes) {
  static const std::array tables = {make_encoding_table(false), make_encoding_table(true)};
  // The separate loops let the compiler vectorize the first.
  std::array<int, 80> indexes;
  for (size_t count = 0; !samples.empty(); samples = samples.subspan(count)) {
    count = std::min(samples.size(), indexes.size());
    for (size_t index = 0; index < count; ++index)
      indexes[index] =
          std::clamp(static_cast<int>(samples[index] / 4 + kSampleLimit), 0, 2 * kSampleLimit - 1);
    for (size_t index = 0; index < count; ++index) *codes++ = tables[is_a_law][indexes[index]];
  }
}

int decode_g711(char code, bool is_a_law) {
  const int bits = (code ^ (is_a_law ? 0x55 : 0x7f)) & 0x7f;
  const int segment = bits >> 4;
  const int mantissa = 2 * (bits & 15) + 1;
  const int magnitude = !is_a_law      ? ((mantissa + 32) << segment) - 33
                        : segment == 0 ? 2 * mantissa
                                       : (mantissa + 32) << segment;
  return (code & 0x80 ? 4 : -4) * magnitude;
}

void transcode_g711(std::span<char> codes, bool is_input_a_law, bool is_output_a_law) {
  static const std::array tables = {make_transcoding_table(false, false), make_transcoding_table(false, true),
                                    make_transcoding_table(true, false), make_transcoding_table(true, true)};
  for (char& code : codes) code = tables[2 * is_input_a_law + is_output_a_law][static_cast<uint8_t>(code)];
}

}  // namespace callcap::traffic

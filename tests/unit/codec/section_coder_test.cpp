#include "codec/section_coder.h"

#include <gtest/gtest.h>

#include <numbers>
#include <random>

#include "base/hash.h"
#include "codec/block.h"
#include "codec/text_dictionary.h"
#include "traffic/g711.h"

namespace callcap::codec {
namespace {

using Signal = std::vector<float>;

constexpr size_t kSampleCount = 24000;

Signal make_noise(float level) {
  std::mt19937 random(1);
  std::normal_distribution<float> distribution(0, level);
  Signal signal(kSampleCount);
  for (float& sample : signal) sample = distribution(random);
  return signal;
}

std::string quantize_signal(const Signal& signal, bool is_a_law = false) {
  std::string codes(signal.size(), 0);
  traffic::encode_g711(signal, is_a_law, codes.data());
  return codes;
}

std::string quantize_through_a_law(const Signal& signal) {
  std::string codes = quantize_signal(signal, /*is_a_law=*/true);
  traffic::transcode_g711(codes, /*is_input_a_law=*/true, /*is_output_a_law=*/false);
  return codes;
}

// Also checks that the section decodes.
double measure_bits_per_sample(Section section, std::string_view codes,
                               uint32_t version = kBlockFormatVersion) {
  const Bytes encoded = encode_section(section, as_bytes(codes), version);
  Bytes decoded(codes.size());
  std::array<SectionDecoding, kSectionCount> sections;
  sections[static_cast<size_t>(section)] = {encoded, decoded};
  EXPECT_TRUE(decode_sections(sections, version) && as_text(decoded) == codes);
  return 8 * static_cast<double>(encoded.size()) / static_cast<double>(codes.size());
}

double compute_entropy(std::string_view codes) {
  std::array<double, 256> shares{};
  for (const uint8_t code : as_bytes(codes)) shares[code] += 1 / static_cast<double>(codes.size());
  double entropy = 0;
  for (const double share : shares) entropy -= share > 0 ? share * std::log2(share) : 0;
  return entropy;
}

// Version 1 takes at least 3.9 bits per sample.
TEST(SectionCoderTest, PredictsAQuietTone) {
  for (const double frequency : {425, 1004, 2100}) {
    Signal signal = make_noise(1);
    for (int index = 0; index < std::ssize(signal); ++index)
      signal[index] += static_cast<float>(200 * std::sin(2 * std::numbers::pi * frequency * index / 8000));
    const std::string codes = quantize_through_a_law(signal);
    EXPECT_LT(measure_bits_per_sample(Section::kMuLawNoise, codes), 1.8) << frequency;
  }
}

TEST(SectionCoderTest, CodesWhiteNoiseNearItsEntropyWhicheverCodesAreUnused) {
  const std::string direct = quantize_signal(make_noise(20));
  const std::string converted = quantize_through_a_law(make_noise(20));
  std::string without_negative_zero = direct;
  traffic::transcode_g711(without_negative_zero, /*is_input_a_law=*/false, /*is_output_a_law=*/false);
  Signal amplified;
  for (const char code : direct)
    amplified.push_back(2 * static_cast<float>(traffic::decode_g711(code, /*is_a_law=*/false)));
  for (const std::string& codes : {direct, converted, without_negative_zero, quantize_signal(amplified)}) {
    EXPECT_LT(measure_bits_per_sample(Section::kMuLawNoise, codes), compute_entropy(codes) + 0.1);
    // The two streams of a section may lack different codes.
    EXPECT_LT(measure_bits_per_sample(Section::kMuLawNoise, codes + converted),
              (compute_entropy(codes) + compute_entropy(converted)) / 2 + 0.15);
  }
}

// Each stream has a resonance that a predictor of order 8 cannot reach.
TEST(SectionCoderTest, CodesStreamsOfColouredNoiseNearTheEntropyOfTheirExcitation) {
  std::string codes;
  for (const auto& [lag, gain] : {std::pair(11, 0.8f), std::pair(15, -0.7f)}) {
    Signal signal = make_noise(30);
    for (size_t index = lag; index < signal.size(); ++index) signal[index] += gain * signal[index - lag];
    for (size_t index = 1; index < signal.size(); ++index) signal[index] += 0.5f * signal[index - 1];
    codes += quantize_signal(signal, /*is_a_law=*/true);
  }
  const double entropy = compute_entropy(quantize_signal(make_noise(30), /*is_a_law=*/true));
  EXPECT_LT(measure_bits_per_sample(Section::kALawNoise, codes), entropy + 0.15);
  EXPECT_GT(measure_bits_per_sample(Section::kALawNoise, codes, 2), entropy + 0.5);
}

// A different hash means that stored blocks may no longer decode.
TEST(SectionCoderTest, EveryTextDictionaryKeepsItsFormat) {
  EXPECT_EQ(hash_text(make_text_dictionary(kVersion1DictionaryId)), 1523314119781633464u);
  EXPECT_EQ(hash_text(make_text_dictionary(kMediaDictionaryId)), 11169676299654364750u);
  EXPECT_EQ(hash_text(make_text_dictionary(kSignalingDictionaryId)), 15335542195414737766u);
}

TEST(SectionCoderTest, RejectsAnUnknownTextDictionary) {
  constexpr size_t kDictionaryIdOffset = 5;
  Bytes content(100);
  Bytes encoded = encode_section(Section::kText, content, kBlockFormatVersion);
  ASSERT_EQ(encoded[kDictionaryIdOffset], kMediaDictionaryId);
  encoded[kDictionaryIdOffset] = kSignalingDictionaryId + 1;
  std::array<SectionDecoding, kSectionCount> sections;
  sections[static_cast<size_t>(Section::kText)] = {encoded, content};
  EXPECT_FALSE(decode_sections(sections, kBlockFormatVersion));
}

TEST(SectionCoderTest, PredictsThePitchPulsesOfLowAndHighVoices) {
  for (const size_t period : {20, 35, 64, 90}) {
    Signal signal = make_noise(20);
    for (size_t index = 2; index < signal.size(); ++index)
      signal[index] +=
          (index % period == 0 ? 1000.0f : 0) + 1.3f * signal[index - 1] - 0.8f * signal[index - 2];
    const std::string codes = quantize_signal(signal);
    EXPECT_LT(measure_bits_per_sample(Section::kMuLawSpeech, codes),
              measure_bits_per_sample(Section::kMuLawSpeech, codes, 1) - 0.2)
        << period;
  }
}

}  // namespace
}  // namespace callcap::codec

#include "codec/payload_classifier.h"

#include <algorithm>

#include "codec/g711_coder.h"

namespace callcap::codec {
namespace {

constexpr uint8_t kMuLawPayloadType = 0;
constexpr uint8_t kALawPayloadType = 8;
constexpr size_t kMinG711Size = 32;
// Random bytes have a mean step of 42.7.
constexpr float kMaxAudioMeanStep = 33;
constexpr float kMaxNoiseMeanMagnitude = 32;

// Statistics of the 7-bit magnitudes of G.711 codes.
struct SignalLevel {
  float mean_magnitude = 0;
  float mean_step = 0;  // The absolute difference between neighbours.
};

SignalLevel measure_level(ByteView codes, G711Law law) {
  using Chunk = uint8_t __attribute__((vector_size(16)));
  using Sums = uint16_t __attribute__((vector_size(16)));
  constexpr size_t kMaxMeasuredSize = 512;  // The sums fit in 16 bits.
  const auto magnitude_mask = static_cast<uint8_t>(get_magnitude_mask(law));
  const auto load_magnitudes = [&](size_t offset) {
    return (load_unaligned<Chunk>(&codes[offset]) & 0x7f) ^ magnitude_mask;
  };
  const auto add_pairs = [](Chunk chunk) {
    return (std::bit_cast<Sums>(chunk) & 0xff) + (std::bit_cast<Sums>(chunk) >> 8);
  };
  Sums magnitude_sums{};
  Sums step_sums{};
  size_t count = 0;
  for (; count + sizeof(Chunk) <= std::min(codes.size(), kMaxMeasuredSize); count += sizeof(Chunk)) {
    const Chunk current = load_magnitudes(count);
    const Chunk neighbour = load_magnitudes(count == 0 ? 1 : count - 1);
    magnitude_sums += add_pairs(current);
    step_sums += add_pairs(__builtin_elementwise_max(current, neighbour) -
                           __builtin_elementwise_min(current, neighbour));
  }
  const auto get_mean = [&](Sums sums) {
    return static_cast<float>(__builtin_reduce_add(sums)) / static_cast<float>(count);
  };
  return {get_mean(magnitude_sums), get_mean(step_sums)};
}

// Returns the mean magnitude up to which a packet is taken to hold only the stream's background noise.
float get_noise_threshold(std::vector<float> mean_magnitudes) {
  const auto noise_floor = mean_magnitudes.begin() + std::ssize(mean_magnitudes) / 8;
  std::ranges::nth_element(mean_magnitudes, noise_floor);
  return std::min(*noise_floor * 1.3f + 0.2f, kMaxNoiseMeanMagnitude);
}

}  // namespace

void classify_payloads(std::span<DistinctPayload> payloads) {
  std::vector<Section*> audio_sections;
  std::vector<float> mean_magnitudes;
  for (DistinctPayload& payload : payloads) {
    payload.section = payload.rtp_payload_type ? Section::kOpaque : Section::kText;
    const bool is_mu_law = payload.rtp_payload_type == kMuLawPayloadType;
    if ((!is_mu_law && payload.rtp_payload_type != kALawPayloadType) || payload.bytes.size() < kMinG711Size)
      continue;
    const SignalLevel level = measure_level(payload.bytes, is_mu_law ? G711Law::kMuLaw : G711Law::kALaw);
    if (level.mean_step > kMaxAudioMeanStep) continue;
    payload.section = is_mu_law ? Section::kMuLawSpeech : Section::kALawSpeech;
    audio_sections.push_back(&payload.section);
    mean_magnitudes.push_back(level.mean_magnitude);
  }
  if (audio_sections.empty()) return;
  const float noise_threshold = get_noise_threshold(mean_magnitudes);
  for (size_t index = 0; index < audio_sections.size(); ++index) {
    if (mean_magnitudes[index] > noise_threshold) continue;
    Section& section = *audio_sections[index];
    section = section == Section::kMuLawSpeech ? Section::kMuLawNoise : Section::kALawNoise;
  }
}

}  // namespace callcap::codec

// Fits the constants of the G.711 models by coordinate descent on the size of the real encoder's output, and
// prints them. It uses the Italian and Russian Asterisk voices, which the traffic generator never plays.

#include <fmt/ranges.h>

#include <filesystem>
#include <random>
#include <set>

#include "base/files.h"
#include "codec/g711_coder.h"
#include "codec/payload_classifier.h"

namespace callcap::codec {
namespace {

constexpr size_t kPacketSize = 160;
constexpr size_t kStreamSize = 250 * kPacketSize;
constexpr int kBlockCount = 200;

struct Example {
  G711Law law;
  Bytes samples;
};

std::vector<int16_t> load_speech() {
  constexpr size_t kWavHeaderSize = 44;
  std::set<std::filesystem::path> paths;
  for (const std::string voice : {"it_IT_m_Carlo", "ru_RU_f_IvrvoiceRU"}) {
    for (const auto& entry : std::filesystem::directory_iterator("/usr/share/asterisk/sounds/" + voice)) {
      if (entry.path().extension() == ".wav") paths.insert(entry.path());
    }
  }
  std::vector<int16_t> samples;
  for (const std::filesystem::path& path : paths) {
    const std::string content = read_text_file(path).value();
    for (size_t offset = kWavHeaderSize; offset + 2 <= content.size(); offset += 2) {
      samples.push_back(load_unaligned<int16_t>(&as_bytes(content)[offset]));
    }
  }
  return samples;
}

uint8_t quantize_sample(G711Law law, double sample) {
  const bool is_mu_law = law == G711Law::kMuLaw;
  const unsigned magnitude =
      std::min(static_cast<unsigned>(std::abs(sample) / 4) + (is_mu_law ? 33 : 0), 8191u);
  const unsigned segment = std::bit_width(magnitude >> 6);
  const unsigned mantissa = magnitude >> std::max(segment + 1, is_mu_law ? 1u : 2u) & 15;
  return (sample < 0 ? 0 : 0x80) | ((segment << 4 | mantissa) ^ get_magnitude_mask(law));
}

// Returns talkspurts and pauses over background noise, which is white on half of the lines and low-pass
// otherwise.
Bytes synthesize_stream(std::span<const int16_t> speech, G711Law law, std::mt19937_64& random) {
  std::uniform_real_distribution<double> uniform;
  std::normal_distribution<double> normal;
  const double gain = 0.3 * std::pow(4, uniform(random));
  const double noise_level = 8 * std::pow(8, uniform(random));
  const double noise_pole = std::max(0.0, 1.6 * uniform(random) - 0.8);
  speech = speech.subspan(random() % (speech.size() - kStreamSize));
  Bytes codes;
  bool is_talking = random() % 2;
  for (double noise = 0; codes.size() < kStreamSize;) {
    if (random() % 12000 == 0) is_talking = !is_talking;
    noise = noise * noise_pole + noise_level * normal(random);
    codes.push_back(quantize_sample(law, noise + is_talking * gain * speech[codes.size()]));
  }
  return codes;
}

double measure_bits_per_sample(const G711Parameters& parameters, std::span<const Example> examples) {
  const G711Coder coder(parameters);
  double encoded_size = 0;
  double sample_count = 0;
  for (const Example& example : examples) {
    encoded_size += static_cast<double>(coder.encode_samples(example.law, example.samples).size());
    sample_count += static_cast<double>(example.samples.size());
  }
  return 8 * encoded_size / sample_count;
}

void fit_parameters(G711Parameters parameters, std::span<const Example> examples) {
  std::vector<float*> values = {&parameters.energy_rate,       &parameters.initial_energy,
                                &parameters.fast_scale_rate,   &parameters.slow_scale_rate,
                                &parameters.slow_scale_weight, &parameters.initial_scale};
  for (float& value : parameters.step_sizes) values.push_back(&value);
  for (float& value : parameters.shape) values.push_back(&value);
  double best_bits = measure_bits_per_sample(parameters, examples);
  const auto try_factor = [&](float& value, float factor) {
    const float previous = std::exchange(value, value * factor);
    // A weight above one could make the scale negative.
    const double bits =
        parameters.slow_scale_weight < 1 ? measure_bits_per_sample(parameters, examples) : best_bits;
    const bool is_better = bits < best_bits - 1e-5;
    if (is_better) best_bits = bits;
    if (!is_better) value = previous;
    return is_better;
  };
  for (const float step :
       {1.5f, 1.5f, 1.2f, 1.2f, 1.1f, 1.1f, 1.1f, 1.03f, 1.1f, 1.03f, 1.03f, 1.01f, 1.03f}) {
    for (float* value : values) {
      while (try_factor(*value, step) || try_factor(*value, 1 / step)) {
      }
    }
  }
  fmt::print(
      "{:.4f} bits per sample: {{{}, {:.3g}, {:.3g}, {{{:.3g}}}, {:.3g}, {:.3g}, {:.3g}, {:.3g}, "
      "{{{:.3g}}}}}\n",
      best_bits, parameters.order, parameters.energy_rate, parameters.initial_energy,
      fmt::join(parameters.step_sizes, ", "), parameters.fast_scale_rate, parameters.slow_scale_rate,
      parameters.slow_scale_weight, parameters.initial_scale, fmt::join(parameters.shape, ", "));
}

void fit_models() {
  const std::vector<int16_t> speech = load_speech();
  std::mt19937_64 random(1);
  std::vector<Example> noise_examples;
  std::vector<Example> speech_examples;
  for (int block = 0; block < kBlockCount; ++block) {
    const G711Law law = block % 2 == 0 ? G711Law::kMuLaw : G711Law::kALaw;
    noise_examples.push_back({law});
    speech_examples.push_back({law});
    for (int direction = 0; direction < 2; ++direction) {
      const Bytes stream = synthesize_stream(speech, law, random);
      std::vector<DistinctPayload> payloads;
      for (size_t offset = 0; offset < kStreamSize; offset += kPacketSize) {
        payloads.push_back({{&stream[offset], kPacketSize}, law == G711Law::kMuLaw ? 0 : 8});
      }
      classify_payloads(payloads);
      for (const DistinctPayload& payload : payloads) {
        const bool is_noise =
            payload.section == Section::kMuLawNoise || payload.section == Section::kALawNoise;
        Bytes& samples = (is_noise ? noise_examples : speech_examples).back().samples;
        samples.insert(samples.end(), payload.bytes.begin(), payload.bytes.end());
      }
    }
  }
  fit_parameters(kNoiseParameters, noise_examples);
  fit_parameters(kSpeechParameters, speech_examples);
}

}  // namespace
}  // namespace callcap::codec

int main() { callcap::codec::fit_models(); }

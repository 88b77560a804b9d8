// Fits the constants of the G.711 models by coordinate descent on the size of the real encoder's output, and
// prints them. It uses the Italian and Russian Asterisk voices, which the traffic generator never plays.

#include <fmt/ranges.h>

#include <map>
#include <set>
#include <utility>

#include "../benchmark_size.h"
#include "codec/block.h"
#include "codec/g711_spectrum.h"
#include "codec/payload_classifier.h"
#include "traffic/scenario.h"
#include "traffic/speech.h"

namespace callcap::codec {
namespace {

constexpr size_t kPacketSize = 160;
constexpr size_t kStreamSize = 250 * kPacketSize;
constexpr int kBlockCount = 240;

struct Example {
  G711Law law;
  Bytes samples;
};

using Examples = std::map<G711Model, std::vector<Example>>;

// Appends each distinct packet of `stream` to `noise` or `speech`.
void divide_stream(std::string_view stream, Example& noise, Example& speech) {
  std::vector<DistinctPayload> payloads;
  std::set<std::string_view> packets;
  for (size_t offset = 0; offset < stream.size(); offset += kPacketSize) {
    const std::string_view packet = stream.substr(offset, kPacketSize);
    if (packets.insert(packet).second)
      payloads.push_back({as_bytes(packet), noise.law == G711Law::kMuLaw ? 0 : 8});
  }
  classify_payloads(payloads);
  for (const DistinctPayload& payload : payloads) {
    const bool is_noise = payload.section == Section::kMuLawNoise || payload.section == Section::kALawNoise;
    Bytes& samples = (is_noise ? noise : speech).samples;
    samples.insert(samples.end(), payload.bytes.begin(), payload.bytes.end());
  }
}

// Two thirds of the blocks have the audio of the carrier mix, and the others that of the first mix.
Examples generate_examples() {
  const traffic::SpeechSynthesizer synthesizer(traffic::Scenario().speech_directory,
                                               traffic::VoiceSet::kFitting);
  traffic::Random random(1);
  Examples examples;
  for (int block = 0; block < reduce_size(kBlockCount); ++block) {
    Example noise{block % 2 == 0 ? G711Law::kMuLaw : G711Law::kALaw};
    Example speech{noise.law};
    for (const bool is_caller : {false, true}) {
      traffic::Voice voice = traffic::draw_voice(random);
      if (block % 3 != 0) voice.playback = traffic::CarrierAudio::draw_playback(block, is_caller, random);
      std::string stream(kStreamSize, 0);
      synthesizer.write_g711(voice, 0, noise.law == G711Law::kALaw, stream);
      divide_stream(stream, noise, speech);
    }
    examples[select_noise_model(noise.law, noise.samples, kBlockFormatVersion)].push_back(noise);
    examples[kSpeechModel].push_back(speech);
  }
  return examples;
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
  const std::pair<std::string_view, std::span<float>> fields[] = {
      {"energy_rate", {&parameters.energy_rate, 1}},
      {"initial_energy", {&parameters.initial_energy, 1}},
      {"step_sizes", parameters.step_sizes},
      {"fast_scale_rate", {&parameters.fast_scale_rate, 1}},
      {"slow_scale_rate", {&parameters.slow_scale_rate, 1}},
      {"slow_scale_weight", {&parameters.slow_scale_weight, 1}},
      {"initial_scale", {&parameters.initial_scale, 1}},
      {"min_scale", {&parameters.min_scale, 1}},
      {"shape", parameters.shape},
      {"pitch_step_size", {&parameters.pitch_step_size, 1}},
      {"pitch_scale_weights", parameters.pitch_scale_weights},
      {"recent_step_factors", parameters.recent_step_factors},
      {"pitch_leak_rate", {&parameters.pitch_leak_rate, 1}},
      {"pitch_weight_offsets", parameters.pitch_weight_offsets},
  };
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
    for (const auto& [name, field] : fields) {
      for (float& value : field) {
        while (value != 0 && (try_factor(value, step) || try_factor(value, 1 / step))) {
        }
      }
    }
  }
  fmt::print("{:.4f} bits per sample:", best_bits);
  for (const auto& [name, field] : fields) {
    if (field[0] != 0)
      fmt::print(field.size() == 1 ? fmt::runtime(" .{} = {:#.3g}f,") : fmt::runtime(" .{} = {{{:#.3g}f}},"),
                 name, fmt::join(field, "f, "));
  }
  fmt::print("\n");
}

void fit_models() {
  for (const auto& [model, examples] : generate_examples()) {
    if (kAllG711Parameters[model].structure.version == kBlockFormatVersion)
      fit_parameters(kAllG711Parameters[model], examples);
  }
}

}  // namespace
}  // namespace callcap::codec

int main() { callcap::codec::fit_models(); }

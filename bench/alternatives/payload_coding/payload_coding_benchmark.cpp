// Compares ways to compress the same generated traffic. See journal/block-codec.md.

#include <benchmark/benchmark.h>
#include <zstd.h>

#include <functional>

#include "codec/block.h"
#include "corpus.h"
#include "models.h"

namespace callcap::codec {
namespace {

constexpr uint32_t kVersion = 1;  // The block format to which these designs were alternatives.

const Corpus& get_corpus() {
  static const Corpus corpus = generate_corpus(kRelayAndGatewayScenario);
  return corpus;
}

size_t measure_zstd(ByteView bytes, int level) {
  Bytes output(ZSTD_compressBound(bytes.size()));
  return ZSTD_compress(output.data(), output.size(), bytes.data(), bytes.size(), level);
}

double get_ratio(size_t numerator, size_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

void compress_serialized_fragments(benchmark::State& state) {
  const Corpus& corpus = get_corpus();
  size_t size = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (const std::vector<Fragment>& group : corpus.groups) {
      std::string plain;
      for (const Fragment& fragment : group) {
        plain += as_text(serialize_fragment(fragment).tracks.get_view());
        plain += as_text(fragment.payloads.get_view());
      }
      size += measure_zstd(as_bytes(plain), static_cast<int>(state.range()));
    }
  }
  state.counters["bytes_per_wire_byte"] = get_ratio(size, corpus.wire_size);
  state.counters["observations"] = static_cast<double>(corpus.observation_count);
}
BENCHMARK(compress_serialized_fragments)->Arg(1)->Arg(9)->Iterations(1);

// Returns the encoded size of one G.711 section.
using MeasureSection = std::function<size_t(Section, G711Law, ByteView)>;

// Times `measure_section` alone, and reports the size of blocks in which it replaces the G.711 coder.
void replace_g711_coder(benchmark::State& state, const MeasureSection& measure_section) {
  const Corpus& corpus = get_corpus();
  std::vector<std::pair<Section, Bytes>> inputs;
  size_t other_size = 0;
  size_t sample_count = 0;
  for (const std::vector<Fragment>& group : corpus.groups) {
    other_size += encode_block(group, {kVersion}).size();
    auto sections = extract_sections(group);
    for (const Section section :
         {Section::kMuLawNoise, Section::kMuLawSpeech, Section::kALawNoise, Section::kALawSpeech}) {
      Bytes& samples = sections[static_cast<size_t>(section)];
      other_size -= encode_section(section, samples, kVersion).size();
      sample_count += samples.size();
      if (!samples.empty()) inputs.emplace_back(section, std::move(samples));
    }
  }
  size_t size = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (const auto& [section, samples] : inputs) {
      size += measure_section(section, section <= Section::kMuLawSpeech ? G711Law::kMuLaw : G711Law::kALaw,
                              samples);
    }
  }
  state.counters["bits_per_sample"] = 8 * get_ratio(size, sample_count);
  state.counters["bytes_per_wire_byte"] = get_ratio(other_size + size, corpus.wire_size);
  state.counters["samples"] = static_cast<double>(sample_count);
}

MeasureSection use_one_model(const G711Parameters& parameters) {
  return [coder = G711Coder(parameters)](Section, G711Law law, ByteView samples) {
    return coder.encode_samples(law, samples).size();
  };
}

MeasureSection use_lattice_for_speech(size_t order, bool predicts_pitch) {
  return [=](Section section, G711Law law, ByteView samples) {
    const bool is_speech = section == Section::kMuLawSpeech || section == Section::kALawSpeech;
    return is_speech ? measure_lattice_model(law, samples, order, predicts_pitch)
                     : encode_section(section, samples, kVersion).size();
  };
}

#define CALLCAP_COMPARE_CODER(name, ...) \
  BENCHMARK_CAPTURE(replace_g711_coder, name, __VA_ARGS__)->Iterations(1)
CALLCAP_COMPARE_CODER(zstd, [](Section, G711Law, ByteView samples) { return measure_zstd(samples, 1); });
CALLCAP_COMPARE_CODER(context_model, [](Section, G711Law law, ByteView samples) {
  return measure_context_model(law, samples);
});
CALLCAP_COMPARE_CODER(noise_model_only, use_one_model(kVersion1NoiseParameters));
CALLCAP_COMPARE_CODER(speech_model_only, use_one_model(kVersion1SpeechParameters));
CALLCAP_COMPARE_CODER(product, [](Section section, G711Law, ByteView samples) {
  return encode_section(section, samples, kVersion).size();
});
CALLCAP_COMPARE_CODER(order_4, use_lattice_for_speech(4, false));
CALLCAP_COMPARE_CODER(order_8, use_lattice_for_speech(8, false));
CALLCAP_COMPARE_CODER(order_16, use_lattice_for_speech(16, false));
CALLCAP_COMPARE_CODER(order_8_with_pitch, use_lattice_for_speech(8, true));

}  // namespace
}  // namespace callcap::codec

BENCHMARK_MAIN();

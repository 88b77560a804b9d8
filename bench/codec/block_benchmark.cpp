// Measures the size and CPU cost of blocks on generated traffic.

#include <benchmark/benchmark.h>

#include "codec/block.h"
#include "corpus.h"

namespace callcap {
namespace {

const Corpus& get_relay_and_gateway_corpus() {
  static const Corpus corpus = generate_corpus(kRelayAndGatewayScenario);
  return corpus;
}

const Corpus& get_carrier_corpus() {
  static const Corpus corpus = generate_corpus(kCarrierScenario);
  return corpus;
}

const Corpus& get_relay_only_g711_corpus() {
  static const Corpus corpus = generate_corpus(R"({"concurrent_calls": 300, "duration_seconds": 40, "seed": 8,
      "capture_gateways": false, "mix": {"g729": 0, "srtp": 0}})");
  return corpus;
}

void report_time_per_observation(benchmark::State& state, const Corpus& corpus) {
  state.counters["cpu_per_observation"] = {
      static_cast<double>(corpus.observation_count),
      benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

// Runs `encode_group` on every group. It returns the encoded size.
template <typename EncodeGroup>
void measure_encoding(benchmark::State& state, const Corpus& corpus, EncodeGroup encode_group) {
  size_t size = 0;
  for ([[maybe_unused]] auto iteration : state) {
    size = 0;
    for (size_t index = 0; index < corpus.groups.size(); ++index) size += encode_group(index);
  }
  state.counters["bytes_per_wire_byte"] = static_cast<double>(size) / static_cast<double>(corpus.wire_size);
  report_time_per_observation(state, corpus);
}

void encode_per_call(benchmark::State& state, const Corpus& (*get_corpus)()) {
  const Corpus& corpus = get_corpus();
  measure_encoding(state, corpus, [&](size_t index) { return corpus.encode_group(index).size(); });
}
BENCHMARK_CAPTURE(encode_per_call, relay_and_gateway, get_relay_and_gateway_corpus);
BENCHMARK_CAPTURE(encode_per_call, carrier, get_carrier_corpus);
BENCHMARK_CAPTURE(encode_per_call, relay_only_g711, get_relay_only_g711_corpus);

void encode_per_node(benchmark::State& state) {
  const Corpus& corpus = get_relay_and_gateway_corpus();
  measure_encoding(state, corpus, [&](size_t index) {
    size_t size = 0;
    for (const Fragment& fragment : corpus.groups[index]) size += encode_block({&fragment, 1}).size();
    return size;
  });
}
BENCHMARK(encode_per_node);

void encode_one_section(benchmark::State& state) {
  const Corpus& corpus = get_relay_and_gateway_corpus();
  std::vector<Bytes> contents;
  for (const std::vector<Fragment>& group : corpus.groups)
    contents.push_back(extract_sections(group)[state.range()]);
  measure_encoding(state, corpus, [&](size_t index) {
    return codec::encode_section(static_cast<codec::Section>(state.range()), contents[index],
                                 kBlockFormatVersion)
        .size();
  });
  for (const Bytes& content : contents) {
    state.counters["input_per_wire_byte"] +=
        static_cast<double>(content.size()) / static_cast<double>(corpus.wire_size);
  }
}
BENCHMARK(encode_one_section)->DenseRange(0, codec::kSectionCount - 1);

void decode_per_call(benchmark::State& state, const Corpus& (*get_corpus)()) {
  const Corpus& corpus = get_corpus();
  std::vector<Bytes> blocks;
  for (size_t index = 0; index < corpus.groups.size(); ++index) blocks.push_back(corpus.encode_group(index));
  for ([[maybe_unused]] auto iteration : state) {
    for (const Bytes& block : blocks) CALLCAP_CHECK(decode_block(block).ok());
  }
  report_time_per_observation(state, corpus);
}
BENCHMARK_CAPTURE(decode_per_call, relay_and_gateway, get_relay_and_gateway_corpus);
BENCHMARK_CAPTURE(decode_per_call, carrier, get_carrier_corpus);

}  // namespace
}  // namespace callcap

BENCHMARK_MAIN();

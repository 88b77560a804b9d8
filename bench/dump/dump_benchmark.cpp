#include <benchmark/benchmark.h>

#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

// Three minutes on three nodes, with every packet observed at both ends of its hop.
void write_dump(benchmark::State& state, DumpOptions options) {
  constexpr double kObservationCount = 72'000;
  TestCall call;
  call.clock_errors[2] = 30 * kMillisecond;
  call.send_relayed_audio(3 * kMinute);
  const auto slices = call.finish_fragments();
  for (auto iteration : state) {
    DumpWriter writer(call.manifest, options, [](ByteView /*bytes*/) { return absl::OkStatus(); });
    for (const auto& [slice, fragments] : slices) CALLCAP_CHECK(writer.add_slice(fragments).ok());
    CALLCAP_CHECK(writer.finish_dump().ok());
  }
  state.counters["per_observation"] = {
      kObservationCount, benchmark::Counter::kIsIterationInvariantRate | benchmark::Counter::kInvert};
}

BENCHMARK_CAPTURE(write_dump, pcapng, DumpOptions{});
BENCHMARK_CAPTURE(write_dump, deduplicated, DumpOptions{.deduplicate = true});
BENCHMARK_CAPTURE(write_dump, pcap, DumpOptions{.format = DumpOptions::Format::kPcap});

}  // namespace
}  // namespace callcap::test

BENCHMARK_MAIN();

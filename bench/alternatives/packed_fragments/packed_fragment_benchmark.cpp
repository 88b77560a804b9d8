// The bytes that packed fragments would save on the network, and their CPU cost. See
// journal/cpu-per-observation.md.

#include <benchmark/benchmark.h>

#include "corpus.h"
#include "fragment/header_layout.h"
#include "packed_fragment.h"

namespace callcap {
namespace {

// The addresses and ports of an RTP track.
std::string_view get_flow(const Track& track) {
  const size_t address_size = header_layout::is_ipv4_track(track) ? 8 : 32;
  const size_t udp_offset = track.header.size() - header_layout::kUdpAndRtpSize;
  return as_text(track.header).substr(udp_offset - address_size, address_size + 4);
}

bool has_egress_track(const std::vector<Fragment>& group, const Track& track) {
  return std::ranges::any_of(group, [&](const Fragment& fragment) {
    return std::ranges::any_of(fragment.tracks, [&](const Track& other) {
      return other.direction == Direction::kEgress && !other.header.empty() &&
             get_flow(other) == get_flow(track);
    });
  });
}

double get_size(const SerializedFragment& fragment) {
  return fragment.tracks.size() + fragment.payloads.size();
}

void pack_and_unpack(benchmark::State& state) {
  const Corpus corpus = generate_corpus(kRelayAndGatewayScenario);
  double packed_size = 0;
  size_t failure_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (const std::vector<Fragment>& group : corpus.groups) {
      std::vector<SerializedFragment> packed;
      const auto is_sent_by_node = [&](const Track& track) { return has_egress_track(group, track); };
      for (const Fragment& fragment : group)
        packed_size += get_size(packed.emplace_back(pack_fragment(fragment, is_sent_by_node, 1)));
      for (const StatusOr<Fragment>& fragment : unpack_fragments(packed)) failure_count += !fragment.ok();
    }
  }
  double plain_size = 0;
  for (const std::vector<Fragment>& group : corpus.groups) {
    for (const Fragment& fragment : group) plain_size += get_size(serialize_fragment(fragment));
  }
  state.counters["plain_bytes_per_observation"] = plain_size / corpus.observation_count;
  state.counters["packed_bytes_per_observation"] = packed_size / corpus.observation_count;
  state.counters["failures"] = failure_count;
  state.counters["observations"] = corpus.observation_count;
}
BENCHMARK(pack_and_unpack)->Iterations(1);

}  // namespace
}  // namespace callcap

BENCHMARK_MAIN();

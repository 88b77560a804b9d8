#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "codec/block.h"
#include "codec/section_coder.h"
#include "fragment/fragment.h"

namespace callcap {

inline constexpr std::string_view kRelayAndGatewayScenario =
    R"({"concurrent_calls": 300, "duration_seconds": 40, "seed": 7})";
inline constexpr std::string_view kCarrierScenario =
    R"({"base_mix": "carrier", "concurrent_calls": 1200, "duration_seconds": 30, "seed": 7})";

// Generated traffic as the store receives it.
struct Corpus {
  std::vector<std::vector<Fragment>> groups;  // The fragments of one call and slice each.
  std::vector<CallKeys> srtp_keys;            // By group.
  size_t wire_size = 0;
  size_t observation_count = 0;

  Bytes encode_group(size_t index) const {
    return encode_block(groups[index], {.srtp_keys = srtp_keys[index]});
  }
};

// `scenario_json` is a scenario of the traffic generator.
Corpus generate_corpus(std::string_view scenario_json);

// `path` is a recording from record_relay.py.
Corpus load_recording(const std::string& path);

// Returns the distinct payloads of `fragments`, concatenated by section.
std::array<Bytes, codec::kSectionCount> extract_sections(std::span<const Fragment> fragments);

}  // namespace callcap

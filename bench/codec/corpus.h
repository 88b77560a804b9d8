#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "codec/section_coder.h"
#include "fragment/fragment.h"

namespace callcap {

inline constexpr std::string_view kRelayAndGatewayScenario =
    R"({"concurrent_calls": 300, "duration_seconds": 40, "seed": 7})";

// Generated traffic as the store receives it.
struct Corpus {
  std::vector<std::vector<Fragment>> groups;  // The fragments of one call and slice each.
  size_t wire_size = 0;
  size_t observation_count = 0;
};

// `scenario_json` is a scenario of the traffic generator.
Corpus generate_corpus(std::string_view scenario_json);

// Returns the distinct payloads of `fragments`, concatenated by section.
std::array<Bytes, codec::kSectionCount> extract_sections(std::span<const Fragment> fragments);

}  // namespace callcap

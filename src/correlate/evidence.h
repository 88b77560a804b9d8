#pragma once

#include "correlate/address_evidence.h"

namespace callcap {

struct Evaluation : Assessment {
  BindingMatches matches;
  // The node whose attribution of the range is missing, or null.
  const std::string* awaited_node = nullptr;
  bool expects_revision = false;  // The upstream node may be about to send a better verdict.
};

// Weighs all evidence about the owner of a range, by the rules in docs/attribution.md.
Evaluation evaluate_range(const EngineState& state, const Stream& stream, size_t range_index);

}  // namespace callcap

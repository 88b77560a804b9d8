#pragma once

#include <nlohmann/json.hpp>

#include "base/status.h"

namespace callcap {

// Parses the topology of `callcap split` and `callcap cluster up`, each of which accepts the other's keys.
// Fails for a key that neither knows, or that an object has twice. The caller checks the values.
StatusOr<nlohmann::json> parse_topology_file(std::string_view text);

}  // namespace callcap

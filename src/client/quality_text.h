#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace callcap {

// Returns the quality over time of each audio hop in `manifest`, with the loss that its receiver reported.
std::string render_quality_timelines(const nlohmann::ordered_json& manifest);

}  // namespace callcap

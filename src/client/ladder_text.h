#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/time.h"

namespace callcap {

// Draws the JSON of a LadderBuilder as a ladder diagram, within `width` columns where its participants fit.
std::string render_ladder(const nlohmann::ordered_json& ladder, Timestamp call_start, size_t width);

// Lists the full text of each message.
std::string render_messages(const nlohmann::ordered_json& ladder);

}  // namespace callcap

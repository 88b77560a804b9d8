#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace callcap {

// Replaces every byte outside printable ASCII with "\xNN", so that text from packets cannot control a
// terminal or add a line to a comment.
std::string make_printable(std::string_view text);

// Replaces every byte that is not valid UTF-8 with "\xNN" in all strings of `json`.
void escape_invalid_strings(nlohmann::ordered_json& json);

}  // namespace callcap

#pragma once

#include <string>
#include <string_view>

namespace callcap {

// Replaces every byte outside printable ASCII with "\xNN", so that text from packets cannot control a
// terminal or add a line to a comment.
std::string make_printable(std::string_view text);

}  // namespace callcap

#pragma once

#include <string_view>
#include <vector>

namespace callcap {

// Returns the parts of `message` with which someone could authenticate or guess a password. `message` is SIP
// or any text that quotes it, and may be cut off. The parts can overlap.
std::vector<std::string_view> find_credentials(std::string_view message);

}  // namespace callcap

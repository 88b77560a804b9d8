#pragma once

#include <string_view>
#include <vector>

#include "base/srtp_key.h"

namespace callcap {

// Returns the keys of the "a=crypto" lines with a supported suite anywhere in `text`, which may be JSON.
std::vector<SrtpKey> find_srtp_keys(std::string_view text);

}  // namespace callcap

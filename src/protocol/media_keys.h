#pragma once

#include <string_view>
#include <vector>

#include "base/srtp_key.h"

namespace callcap {

// Returns the encoded media keys of the SDP anywhere in `text`. The results point into `text`.
std::vector<std::string_view> find_media_keys(std::string_view text);

// Returns the keys of the "a=crypto" lines with a supported suite anywhere in `text`, which may be JSON.
std::vector<SrtpKey> find_srtp_keys(std::string_view text);

}  // namespace callcap

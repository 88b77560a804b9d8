#pragma once

#include <string>
#include <string_view>

namespace callcap {

// A '%' without two hexadecimal digits is kept, as in a Call-ID that was pasted without encoding.
std::string decode_percent(std::string_view text);

}  // namespace callcap

#pragma once

#include <map>
#include <string>
#include <string_view>

namespace callcap {

// A '%' without two hexadecimal digits is kept, as in a Call-ID that was pasted without encoding.
std::string decode_percent(std::string_view text);

// Encodes all but the unreserved characters of RFC 3986.
std::string encode_percent(std::string_view text);
// Returns "NAME=VALUE&..." for those `parameters` that are not empty.
std::string encode_query(const std::map<std::string, std::string>& parameters);

}  // namespace callcap

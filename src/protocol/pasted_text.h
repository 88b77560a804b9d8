#pragma once

#include <string>
#include <string_view>

// Values that a user may have copied from a SIP message.
namespace callcap {

// Removes surrounding whitespace, and the header name if `pasted` is a whole Call-ID line.
std::string parse_pasted_call_id(std::string_view pasted);
// Returns the user of a URI or of a From or To value, and any other text unchanged.
std::string parse_pasted_number(std::string_view pasted);

}  // namespace callcap

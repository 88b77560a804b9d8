#pragma once

#include <string>

#include "protocol/sip.h"

namespace callcap {

inline constexpr std::string_view kDtmfDigits = "0123456789*#ABCD";  // By event code (RFC 4733).
inline constexpr size_t kDtmfEventSize = 4;

// Returns the digits in the body of `request`, and sets `duration_ms` if it has one.
std::string parse_info_body(const SipMessage& request, uint32_t& duration_ms);

}  // namespace callcap

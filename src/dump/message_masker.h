#pragma once

#include <string>
#include <string_view>

namespace callcap {

inline constexpr char kMaskCharacter = 'X';

// Replaces whatever can be a credential, a media key, a DTMF digit or audio by as many mask characters.
// `message` is SIP, relay control or HEP, and may be cut off.
std::string mask_secrets(std::string_view message);

}  // namespace callcap

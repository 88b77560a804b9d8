#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace callcap {

inline constexpr char kMaskCharacter = 'X';

// kDigits leaves credentials and media keys.
enum class MaskedContent : uint8_t { kSecrets, kDigits };

// Replaces whatever can be a credential, a media key, a DTMF digit or audio by as many mask characters.
// `message` is SIP, relay control or HEP, and may be cut off.
std::string mask_secrets(std::string_view message, MaskedContent content = MaskedContent::kSecrets);

}  // namespace callcap

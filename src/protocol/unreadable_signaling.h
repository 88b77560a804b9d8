#pragma once

#include <optional>

#include "protocol/frame.h"

namespace callcap {

inline constexpr uint16_t kSipOverTlsPort = 5061;

// Signaling that callcap recognizes, but whose call it cannot identify.
enum class UnreadableProtocol : uint8_t { kSipOverTls, kCompressedWebSocket, kH248 };

// Returns nothing for keep-alives, and for TLS, whose records take the state of a connection to find.
std::optional<UnreadableProtocol> identify_unreadable_signaling(const DecodedPacket& packet);

}  // namespace callcap

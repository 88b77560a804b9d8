#pragma once

#include <optional>

#include "protocol/frame.h"

// Recognition of tunnels by their content, where no header identifies the inner protocol.
namespace callcap {

// Returns the offset, at most `max_offset`, of an IP packet that fills the rest of `bytes` except for a
// trailer that is too short to hold another one. The capture omitted `missing_size` bytes after `bytes`.
std::optional<size_t> find_ip_packet(ByteView bytes, size_t missing_size, size_t max_offset);

struct EspPayload {
  size_t offset = 0;  // From the start of the ESP header.
  size_t size = 0;
  uint8_t protocol = 0;
};

// Returns nothing unless `esp` is a whole ESP packet with the NULL cipher, by the checks of RFC 5879.
std::optional<EspPayload> find_null_esp_payload(ByteView esp);

// True if `packet` is of a tunnel that decode_frame could not enter: encrypted ESP, WireGuard, OpenVPN or an
// unknown IP protocol.
bool is_opaque_tunnel(const DecodedPacket& packet);

}  // namespace callcap

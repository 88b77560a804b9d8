#pragma once

#include <optional>
#include <vector>

#include "protocol/frame.h"

// TURN (RFC 8656), as seen between a client and its server.
namespace callcap {

inline constexpr uint16_t kSecureTurnPort = 5349;

// Returns the media packet in a ChannelData message, Send indication or Data indication, or else `payload`.
ByteView unwrap_turn_media(ByteView payload);

bool has_turn_media(const DecodedPacket& packet);

// True if `packet` starts with TLS or DTLS application data on the standard port of secure TURN.
bool is_encrypted_turn(const DecodedPacket& packet);

// True if `payload` starts with a request or response of Allocate, Refresh, CreatePermission or ChannelBind.
bool is_turn_control(ByteView payload);

// Returns nothing unless `payload` starts with a message of an Allocate transaction. Only its success
// response has addresses.
std::optional<std::vector<Endpoint>> parse_relayed_addresses(ByteView payload);

// True if the TURN message in `packet` goes to the server. For ChannelData, the ports decide.
bool is_sent_by_turn_client(const DecodedPacket& packet);

}  // namespace callcap

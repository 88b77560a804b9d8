#pragma once

#include <optional>
#include <string_view>

// MRCPv2 (RFC 6787) and MSRP (RFC 4975). Calls can share their TCP connections, so each message names a
// channel that an SDP attribute announced.
namespace callcap {

// Returns nothing unless `input` starts with such a message. The size exceeds that of `input` if the message
// is incomplete.
std::optional<size_t> get_channel_message_size(std::string_view input);

// Returns the Channel-Identifier of MRCP or the last URI in the To-Path of MSRP, or no text.
std::string_view find_message_channel(std::string_view message);

// Returns the From-Path of an MSRP response, or no text. A response goes only to the previous hop, so its
// To-Path can be that of a relay.
std::string_view find_responder_channel(std::string_view message);

// Returns the channel in an "a=channel" or "a=path" line, or no text.
std::string_view parse_channel_attribute(std::string_view line);

}  // namespace callcap

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/stream_framing.h"

// rtpengine's ng protocol over TCP, HTTP and WebSocket.
namespace callcap {

// The cookie that is given to a message of "ng-plain", which has none. A reply follows its command.
// With its space, it is no longer than the smallest framing that it replaces.
inline constexpr std::string_view kImplicitNgCookie = "~";

// Returns the message with a cookie, or nothing unless the HTTP body or WebSocket message `content` starts
// like an ng message.
std::optional<std::string> make_ng_datagram(std::string_view content);

// Recognizes a cookie and a dictionary, or an HTTP request or response whose body is an ng message.
StreamFrame read_ng_frame(std::string_view input);

}  // namespace callcap

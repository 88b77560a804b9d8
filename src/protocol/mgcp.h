#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace callcap {

// One MGCP message (RFC 3435). The fields point into the input.
struct MgcpMessage {
  size_t size = 0;        // Includes the line that separates it from the next message in the datagram.
  std::string_view verb;  // Empty in a response.
  uint16_t status = 0;
  uint32_t transaction_id = 0;
  std::string_view endpoint;
  std::string_view call_id;
  std::string_view connection_id;
  std::string_view sdp;
};

// Parses the first message of `input`.
std::optional<MgcpMessage> parse_mgcp_message(std::string_view input);

}  // namespace callcap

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
  std::string_view restart_method;
  std::string_view sdp;
};

// True if `endpoint` has the wildcard "*", which stands for all endpoints that match the rest of the name.
inline bool names_all_endpoints(std::string_view endpoint) {
  return endpoint.find('*') != std::string_view::npos;
}
// True if the endpoint `name` matches `pattern`, whose terms may be "*". Both must be in lower case.
bool matches_mgcp_endpoint(std::string_view pattern, std::string_view name);

// Parses the first message of `input`.
std::optional<MgcpMessage> parse_mgcp_message(std::string_view input);

}  // namespace callcap

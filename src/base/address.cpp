#include "base/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

namespace callcap {

bool IpAddress::is_host_scoped() const {
  if (is_ipv4()) return bytes[12] == 127;
  return *this == from_ipv6(in6addr_loopback.s6_addr) || (load_be16(bytes.data()) & 0xffc0) == 0xfe80;
}

bool IpAddress::is_private() const {
  if (!is_ipv4()) return (bytes[0] & 0xfe) == 0xfc;
  const uint16_t prefix = load_be16(&bytes[12]);
  return prefix >> 8 == 10 || (prefix & 0xfff0) == 0xac10 || prefix == 0xc0a8 || (prefix & 0xffc0) == 0x6440;
}

std::optional<IpAddress> parse_ip_address(std::string_view text) {
  char terminated[INET6_ADDRSTRLEN] = {};
  if (text.size() >= sizeof(terminated) || text.find('\0') != std::string_view::npos) return std::nullopt;
  text.copy(terminated, text.size());
  uint8_t bytes[16];
  if (inet_pton(AF_INET, terminated, bytes) == 1) return IpAddress::from_ipv4(bytes);
  if (inet_pton(AF_INET6, terminated, bytes) == 1) return IpAddress::from_ipv6(bytes);
  return std::nullopt;
}

std::string format_ip_address(const IpAddress& address) {
  char text[INET6_ADDRSTRLEN];
  return address.is_ipv4() ? inet_ntop(AF_INET, &address.bytes[12], text, sizeof(text))
                           : inet_ntop(AF_INET6, address.bytes.data(), text, sizeof(text));
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos) return std::nullopt;
  std::string_view host = text.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return std::nullopt;
  }
  const std::optional<IpAddress> address = parse_ip_address(host);
  uint16_t port = 0;
  const char* text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data() + separator + 1, text_end, port);
  if (!address || error != std::errc() || end != text_end) return std::nullopt;
  return Endpoint{*address, port};
}

std::string format_endpoint(const Endpoint& endpoint) {
  const std::string host = format_ip_address(endpoint.address);
  return endpoint.address.is_ipv4() ? fmt::format("{}:{}", host, endpoint.port)
                                    : fmt::format("[{}]:{}", host, endpoint.port);
}

std::string encode_endpoint(const Endpoint& endpoint) {
  std::string encoded(as_text(ByteView(endpoint.address.bytes).last(endpoint.address.is_ipv4() ? 4 : 16)));
  encoded.push_back(static_cast<char>(endpoint.port >> 8));
  encoded.push_back(static_cast<char>(endpoint.port));
  return encoded;
}

Endpoint decode_endpoint(std::string_view encoded) {
  const uint8_t* bytes = as_bytes(encoded).data();
  if (encoded.size() == 6) return {IpAddress::from_ipv4(bytes), load_be16(bytes + 4)};
  if (encoded.size() == 18) return {IpAddress::from_ipv6(bytes), load_be16(bytes + 16)};
  return {};
}

}  // namespace callcap

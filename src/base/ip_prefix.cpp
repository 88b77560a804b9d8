#include "base/ip_prefix.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

namespace callcap {
namespace {

constexpr uint32_t kAddressBitCount = 128;

uint32_t count_implied_bits(const IpAddress& address) {
  return address.is_ipv4() ? kAddressBitCount - 32 : 0;
}

}  // namespace

bool IpPrefix::contains_address(const IpAddress& other) const {
  const size_t size = bit_count / 8;
  return std::equal(address.bytes.begin(), address.bytes.begin() + size, other.bytes.begin()) &&
         (bit_count % 8 == 0 || (address.bytes[size] ^ other.bytes[size]) >> (8 - bit_count % 8) == 0);
}

StatusOr<IpPrefix> parse_ip_prefix(std::string_view text) {
  const std::string trimmed(absl::StripAsciiWhitespace(std::string(text)));
  if (const std::optional<IpAddress> address = parse_ip_address(trimmed)) return IpPrefix{*address};
  if (const std::optional<Endpoint> endpoint = parse_endpoint(trimmed)) return IpPrefix{endpoint->address};
  const size_t slash = trimmed.find('/');
  const std::optional<IpAddress> address = parse_ip_address(trimmed.substr(0, slash));
  if (uint32_t length = 0; address && absl::SimpleAtoi(trimmed.substr(slash + 1), &length) &&
                           length <= kAddressBitCount - count_implied_bits(*address)) {
    return IpPrefix{*address, count_implied_bits(*address) + length};
  }
  return absl::InvalidArgumentError(
      fmt::format("\"{}\" is not an IP address or a prefix such as 198.18.0.0/24", text));
}

std::string format_ip_prefix(const IpPrefix& prefix) {
  return fmt::format("{}/{}", format_ip_address(prefix.address),
                     prefix.bit_count - count_implied_bits(prefix.address));
}

}  // namespace callcap

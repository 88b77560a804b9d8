#pragma once

#include "base/address.h"
#include "base/status.h"

namespace callcap {

struct IpPrefix {
  IpAddress address;
  uint32_t bit_count = 128;  // Of IpAddress::bytes, so at least 96 for IPv4.

  bool contains_address(const IpAddress& other) const;
};

// Parses "ADDRESS", "ADDRESS:PORT" or "ADDRESS/LENGTH". The port is ignored.
StatusOr<IpPrefix> parse_ip_prefix(std::string_view text);
std::string format_ip_prefix(const IpPrefix& prefix);

}  // namespace callcap

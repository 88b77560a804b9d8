#pragma once

#include <string_view>
#include <vector>

#include "traffic/call_plan.h"

namespace callcap::traffic {

// The views point into the file's bytes.
struct DumpedPacket {
  std::string_view interface_name;
  PacketDirection direction = PacketDirection::kUnknown;
  Microseconds unix_time = 0;
  std::string_view frame;
};

// Parses a little-endian pcapng file with one section. Throws if it is malformed or truncated.
std::vector<DumpedPacket> parse_pcapng(std::string_view file);

}  // namespace callcap::traffic

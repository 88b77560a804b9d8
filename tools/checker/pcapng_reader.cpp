#include "checker/pcapng_reader.h"

#include <fmt/core.h>

#include <cstring>
#include <optional>
#include <stdexcept>

namespace callcap::traffic {
namespace {

constexpr uint32_t kSectionHeaderBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceDescriptionBlock = 1;
constexpr uint32_t kEnhancedPacketBlock = 6;
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr uint16_t kInterfaceNameOption = 2;
constexpr uint16_t kTimestampResolutionOption = 9;
constexpr uint16_t kPacketFlagsOption = 2;
constexpr size_t kBlockOverhead = 12;

struct Interface {
  std::string_view name;
  uint64_t ticks_per_microsecond = 1;
};

std::string_view get_range(std::string_view bytes, size_t offset, size_t size) {
  if (offset + size > bytes.size()) {
    throw std::runtime_error(
        fmt::format("pcapng needs {} bytes at offset {} of {}", size, offset, bytes.size()));
  }
  return bytes.substr(offset, size);
}

template <typename Integer>
Integer load_integer(std::string_view bytes, size_t offset) {
  Integer value;
  std::memcpy(&value, get_range(bytes, offset, sizeof(value)).data(), sizeof(value));
  return value;
}

size_t add_padding(size_t size) { return (size + 3) / 4 * 4; }

std::optional<std::string_view> find_option(std::string_view options, uint16_t code) {
  for (size_t offset = 0; offset < options.size();) {
    const std::string_view value =
        get_range(options, offset + 4, load_integer<uint16_t>(options, offset + 2));
    if (load_integer<uint16_t>(options, offset) == code) return value;
    offset += 4 + add_padding(value.size());
  }
  return std::nullopt;
}

Interface parse_interface(std::string_view body) {
  const std::string_view options = body.substr(8);
  const int exponent =
      load_integer<uint8_t>(find_option(options, kTimestampResolutionOption).value_or("\x06"), 0);
  if (exponent != 6 && exponent != 9)
    throw std::runtime_error(fmt::format("if_tsresol is {}, not 6 or 9", exponent));
  return {find_option(options, kInterfaceNameOption).value_or(""), exponent == 9 ? 1000u : 1u};
}

DumpedPacket parse_packet(std::string_view body, const std::vector<Interface>& interfaces) {
  const Interface& interface = interfaces.at(load_integer<uint32_t>(body, 0));
  const uint64_t ticks = uint64_t{load_integer<uint32_t>(body, 4)} << 32 | load_integer<uint32_t>(body, 8);
  const std::string_view frame = get_range(body, 20, load_integer<uint32_t>(body, 12));
  const auto flags = find_option(body.substr(20 + add_padding(frame.size())), kPacketFlagsOption);
  return {interface.name, static_cast<PacketDirection>(flags ? load_integer<uint32_t>(*flags, 0) & 3 : 0),
          static_cast<Microseconds>(ticks / interface.ticks_per_microsecond), frame};
}

}  // namespace

std::vector<DumpedPacket> parse_pcapng(std::string_view file) {
  if (load_integer<uint32_t>(file, 0) != kSectionHeaderBlock ||
      load_integer<uint32_t>(file, 8) != kByteOrderMagic) {
    throw std::runtime_error("the file does not start with a little-endian pcapng section header");
  }
  std::vector<Interface> interfaces;
  std::vector<DumpedPacket> packets;
  for (size_t offset = 0; offset < file.size();) {
    const auto type = load_integer<uint32_t>(file, offset);
    const auto size = load_integer<uint32_t>(file, offset + 4);
    if (size < kBlockOverhead || size % 4 != 0 || load_integer<uint32_t>(file, offset + size - 4) != size) {
      throw std::runtime_error(
          fmt::format("the pcapng block at offset {} has the invalid length {}", offset, size));
    }
    const std::string_view body = file.substr(offset + 8, size - kBlockOverhead);
    if (type == kInterfaceDescriptionBlock) interfaces.push_back(parse_interface(body));
    if (type == kEnhancedPacketBlock) packets.push_back(parse_packet(body, interfaces));
    offset += size;
  }
  return packets;
}

}  // namespace callcap::traffic

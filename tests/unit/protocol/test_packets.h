#pragma once

#include "base/internet_checksum.h"
#include "protocol/frame.h"

// Builds packets as strings, without transport checksums.
namespace callcap::test_packets {

inline Endpoint make_endpoint(std::string_view text) { return parse_endpoint(text).value(); }

// Returns `value` as `size` big-endian bytes.
inline std::string encode_integer(uint64_t value, int size) {
  std::string bytes;
  while (size-- > 0) bytes.push_back(static_cast<char>(value >> (8 * size)));
  return bytes;
}

struct Flow {
  Endpoint source = make_endpoint("198.18.0.1:5060");
  Endpoint destination = make_endpoint("198.18.0.2:5070");

  Flow get_reverse() const { return {destination, source}; }
  std::string encode_ports() const {
    return encode_integer(source.port, 2) + encode_integer(destination.port, 2);
  }

  std::string build_ip(uint8_t protocol, std::string payload, uint16_t id = 0, size_t offset = 0,
                       bool has_more = false) const {
    const size_t address_offset = source.address.is_ipv4() ? 12 : 0;
    const std::string addresses = std::string(as_text(source.address.bytes).substr(address_offset))
                                      .append(as_text(destination.address.bytes).substr(address_offset));
    if (source.address.is_ipv4()) {
      std::string header = encode_integer(0x4500, 2) + encode_integer(20 + payload.size(), 2) +
                           encode_integer(id, 2) + encode_integer(offset / 8 | has_more << 13, 2) +
                           encode_integer(0x40000000 | protocol << 16, 4) + addresses;
      const uint16_t checksum =
          internet_checksum::finish_ip_checksum(internet_checksum::sum_words(as_bytes(header)));
      return header.replace(10, 2, encode_integer(checksum, 2)) + payload;
    }
    if (offset != 0 || has_more) {
      payload = encode_integer(protocol << 8, 2) + encode_integer(offset | has_more, 2) +
                encode_integer(id, 4) + payload;
      protocol = 44;
    }
    return encode_integer(0x60000000, 4) + encode_integer(payload.size(), 2) +
           encode_integer(protocol << 8 | 64, 2) + addresses + payload;
  }

  std::string encode_udp(const std::string& payload) const {
    return encode_ports() + encode_integer((8 + payload.size()) << 16, 4) + payload;
  }
  std::string build_udp(const std::string& payload, uint16_t id = 0) const {
    return build_ip(kProtocolUdp, encode_udp(payload), id);
  }

  std::vector<std::string> build_udp_fragments(const std::string& payload, size_t fragment_size,
                                               uint16_t id = 1) const {
    const std::string datagram = encode_udp(payload);
    std::vector<std::string> fragments;
    for (size_t offset = 0; offset < datagram.size(); offset += fragment_size) {
      fragments.push_back(build_ip(kProtocolUdp, datagram.substr(offset, fragment_size), id, offset,
                                   offset + fragment_size < datagram.size()));
    }
    return fragments;
  }

  std::string build_tcp(uint32_t sequence_number, const std::string& payload, uint8_t flags = 0x18) const {
    return build_ip(kProtocolTcp, encode_ports() + encode_integer(uint64_t{sequence_number} << 32, 8) +
                                      encode_integer(uint64_t{0x5000u | flags} << 48, 8) + payload);
  }
  std::string build_sctp(const std::string& chunks) const {
    return build_ip(kProtocolSctp, encode_ports() + encode_integer(0, 8) + chunks);
  }
  std::string build_unreachable_error(const std::string& quoted) const {
    const bool is_ipv4 = source.address.is_ipv4();
    return build_ip(is_ipv4 ? kProtocolIcmp : kProtocolIcmpv6,
                    encode_integer(is_ipv4 ? 0x0303 : 0x0104, 2) + encode_integer(0, 6) + quoted);
  }
};

inline Flow make_flow(std::string_view source, std::string_view destination) {
  return {make_endpoint(source), make_endpoint(destination)};
}
inline Flow make_ipv6_flow() { return make_flow("[2001:db8::1]:5060", "[2001:db8::2]:5070"); }

// `flow` must be IPv4.
inline std::string encode_hep(const Flow& flow, const std::string& payload,
                              const std::string& correlation_id = "", int payload_chunk_type = 15,
                              Timestamp time = 0) {
  std::string chunks;
  const auto add_chunk = [&](int type, std::string_view value) {
    (chunks += encode_integer(type, 4) + encode_integer(6 + value.size(), 2)) += value;
  };
  add_chunk(3, as_text(flow.source.address.bytes).substr(12));
  add_chunk(4, as_text(flow.destination.address.bytes).substr(12));
  add_chunk(7, encode_integer(flow.source.port, 2));
  add_chunk(8, encode_integer(flow.destination.port, 2));
  if (time != 0) {
    add_chunk(9, encode_integer(time / kSecond, 4));
    add_chunk(10, encode_integer(time % kSecond, 4));
  }
  add_chunk(17, correlation_id);
  add_chunk(payload_chunk_type, payload);
  return "HEP3" + encode_integer(6 + chunks.size(), 2) + chunks;
}

}  // namespace callcap::test_packets

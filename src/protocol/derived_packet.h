#pragma once

#include "base/address.h"

// Packets that were never on the wire. They show a message in plain text, with the addresses of its real hop.
namespace callcap {

// The interfaces of a node's derived packets. Their link type is kLinkTypeRawIp.
inline constexpr std::string_view kDecryptedInterfaceName = "derived-tls";
inline constexpr std::string_view kHepCopyInterfaceName = "derived-hep";

inline constexpr size_t kMaxDerivedPayloadSize = 65000;

enum TcpFlag : uint8_t { kTcpFin = 1, kTcpSyn = 2, kTcpReset = 4, kTcpPush = 8, kTcpAck = 16 };

struct TcpFields {
  uint32_t sequence_number = 0;
  uint32_t acknowledgement_number = 0;
  uint8_t flags = kTcpPush;
};

// Both return an IP packet with valid checksums. It is IPv4 if both addresses are. `payload` has at most
// kMaxDerivedPayloadSize bytes.
Bytes build_tcp_packet(const Endpoint& source, const Endpoint& destination, const TcpFields& fields,
                       ByteView payload);
Bytes build_udp_packet(const Endpoint& source, const Endpoint& destination, ByteView payload);

}  // namespace callcap

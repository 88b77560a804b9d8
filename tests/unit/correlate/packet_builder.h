#pragma once

#include <fmt/format.h>

#include <string>

#include "base/address.h"
#include "base/hash.h"

// Builders of the frames that the engine's tests, fuzzers and benchmark use.
namespace callcap::testing {

inline Endpoint make_endpoint(std::string_view address, int port) {
  return {*parse_ip_address(address), static_cast<uint16_t>(port)};
}

// `fragment_field` holds the IPv4 flags and fragment offset.
inline Bytes make_ip_frame(const IpAddress& source, const IpAddress& destination, uint8_t protocol,
                           ByteView payload, uint16_t ip_id = 0, uint16_t fragment_field = 0) {
  Bytes frame(source.is_ipv4() ? 34 : 54);
  uint8_t* ip = &frame[14];
  if (source.is_ipv4()) {
    store_be32(ip - 2, 0x08004500);
    store_be16(ip + 2, 20 + payload.size());
    store_be16(ip + 4, ip_id);
    store_be16(ip + 6, fragment_field);
    store_be16(ip + 8, 64 << 8 | protocol);
    store_be16(ip + 10, ~ip_id);
    std::memcpy(ip + 12, &source.bytes[12], 4);
    std::memcpy(ip + 16, &destination.bytes[12], 4);
  } else {
    store_be32(ip - 2, 0x86dd6000);
    store_be16(ip + 4, payload.size());
    store_be16(ip + 6, protocol << 8 | 64);
    store_unaligned(ip + 8, source);
    store_unaligned(ip + 24, destination);
  }
  frame.insert(frame.end(), payload.begin(), payload.end());
  return frame;
}

inline Bytes make_udp_datagram(const Endpoint& source, const Endpoint& destination, ByteView payload,
                               uint16_t checksum = 0) {
  Bytes datagram(8);
  store_be16(&datagram[0], source.port);
  store_be16(&datagram[2], destination.port);
  store_be16(&datagram[4], 8 + payload.size());
  store_be16(&datagram[6], checksum);
  datagram.insert(datagram.end(), payload.begin(), payload.end());
  return datagram;
}

inline Bytes make_udp_frame(const Endpoint& source, const Endpoint& destination, ByteView payload,
                            uint16_t ip_id = 0) {
  return make_ip_frame(source.address, destination.address, 17,
                       make_udp_datagram(source, destination, payload, ip_id * 3), ip_id);
}

// The payload is pseudo-random, and depends only on `content` and `sequence`.
inline Bytes make_rtp_packet(uint32_t ssrc, uint32_t sequence, uint64_t content, size_t payload_size = 160) {
  Bytes packet(12 + round_up(payload_size, 8));
  packet[0] = 0x80;
  store_be16(&packet[2], sequence);
  store_be32(&packet[4], sequence * 160);
  store_be32(&packet[8], ssrc);
  for (size_t offset = 12; offset < packet.size(); offset += 8) {
    store_unaligned(&packet[offset], hash_integer(uint64_t{sequence} << 32 | offset, content));
  }
  packet.resize(12 + payload_size);
  return packet;
}

// A receiver report with one block.
inline Bytes make_rtcp_packet(uint32_t ssrc, uint32_t cumulative_lost) {
  Bytes packet(32);
  store_be32(&packet[0], 0x81c90007);
  store_be32(&packet[4], ssrc);
  store_be32(&packet[8], ~ssrc);
  store_be32(&packet[12], cumulative_lost);
  return packet;
}

enum class SipStep { kInvite, kAnswer, kAck, kBye, kByeResponse };

inline bool is_request(SipStep step) { return step != SipStep::kAnswer && step != SipStep::kByeResponse; }

// `media` is the address in the SDP of an INVITE or its answer. An `invite_number` above 1 is a re-INVITE.
inline std::string make_sip_message(std::string_view call_id, SipStep step, const Endpoint& media = {},
                                    int invite_number = 1, int caller_number = 100) {
  const bool is_bye = step >= SipStep::kBye;
  const std::string_view method = is_bye ? "BYE" : step == SipStep::kAck ? "ACK" : "INVITE";
  std::string body;
  if (step <= SipStep::kAnswer) {
    body = fmt::format(
        "v=0\r\no=- 1 {0} IN IP{1} {2}\r\ns=-\r\nc=IN IP{1} {2}\r\nt=0 0\r\n"
        "m=audio {3} RTP/AVP 0\r\na=rtpmap:0 PCMU/8000\r\n",
        invite_number, media.address.is_ipv4() ? 4 : 6, format_ip_address(media.address), media.port);
  }
  return fmt::format(
      "{0}\r\nVia: SIP/2.0/UDP host.example;branch=z9hG4bK{1}{2}{3}\r\nFrom: "
      "<sip:{8}@example.com>;tag=from-{1}\r\n"
      "To: <sip:{9}@example.com>{4}\r\nCall-ID: {1}\r\nCSeq: {2} {3}\r\n{5}Content-Length: {6}\r\n\r\n{7}",
      is_request(step) ? fmt::format("{} sip:{}@example.com SIP/2.0", method, 2 * caller_number)
                       : "SIP/2.0 200 OK",
      call_id, is_bye ? 100 : invite_number, method,
      step == SipStep::kInvite && invite_number == 1 ? "" : ";tag=callee",
      body.empty() ? "" : "Content-Type: application/sdp\r\n", body.size(), body, caller_number,
      2 * caller_number);
}

}  // namespace callcap::testing

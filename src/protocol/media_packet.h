#pragma once

#include <optional>

#include "base/bytes.h"

// Classification of the UDP payloads on a media port (RFC 7983 and RFC 5761).
namespace callcap {

inline constexpr size_t kRtpFixedHeaderSize = 12;

// SRTP is kRtp and SRTCP is kRtcp. T.38 has no signature, so it is kOther unless it resembles another.
enum class MediaProtocol : uint8_t { kRtp, kRtcp, kStun, kDtls, kZrtp, kOther };

inline MediaProtocol classify_media_payload(ByteView payload) {
  if (payload.size() < 8) return MediaProtocol::kOther;
  if (payload[0] >> 6 == 2) {
    if (payload[1] >= 192 && payload[1] <= 223) return MediaProtocol::kRtcp;
    return payload.size() >= kRtpFixedHeaderSize ? MediaProtocol::kRtp : MediaProtocol::kOther;
  }
  const uint32_t magic_cookie = load_be32(&payload[4]);
  if (payload[0] <= 3 && magic_cookie == 0x2112a442) return MediaProtocol::kStun;
  if (payload[0] >> 2 == 4 && magic_cookie == 0x5a525450) return MediaProtocol::kZrtp;
  return payload[0] >= 20 && payload[0] <= 26 && payload[1] == 0xfe && payload[2] >= 0xfc
             ? MediaProtocol::kDtls
             : MediaProtocol::kOther;
}

struct RtpHeader {
  uint8_t payload_type = 0;
  bool has_marker = false;
  uint16_t sequence_number = 0;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
};

// `packet` must be classified as kRtp.
inline RtpHeader parse_rtp_header(ByteView packet) {
  return {static_cast<uint8_t>(packet[1] & 0x7f), packet[1] >= 0x80, load_be16(&packet[2]),
          load_be32(&packet[4]), load_be32(&packet[8])};
}

// Returns the bytes between the CSRC list and extension of a kRtp `packet` and its padding, or none if it is
// malformed.
ByteView get_rtp_payload(ByteView packet);

struct RtcpReportBlock {
  uint32_t ssrc = 0;
  int32_t cumulative_lost = 0;
  uint32_t highest_sequence = 0;
  uint32_t jitter = 0;  // In RTP timestamp units.
};

// The sender and receiver reports of one compound RTCP packet.
struct RtcpReports {
  uint32_t report_count = 0;
  uint32_t block_count = 0;  // Without the placeholders that some senders use until they receive RTP.
  uint32_t sent_packet_count = 0;
  RtcpReportBlock last_block;
};

// Returns nothing unless the lengths in `packet` add up to its size, which excludes SRTCP.
std::optional<RtcpReports> parse_rtcp_reports(ByteView packet);

}  // namespace callcap

#pragma once

#include <string>
#include <vector>

#include "base/address.h"

namespace callcap {

inline constexpr size_t kMaxSdpMediaCount = 16;

// One "m=" section.
struct SdpMedia {
  Endpoint
      rtp;  // The port is 0 if the stream is rejected. The address is unspecified if it is no IP address.
  Endpoint rtcp;  // From "a=rtcp", or else the next port.
  bool has_rtcp_mux = false;
  bool is_sendrecv = true;
  bool is_encrypted = false;  // The transport is SRTP.
  std::string type;           // "video", "image" and so on. Empty for audio.
  std::string rtp_maps;  // The values of the "a=rtpmap" lines, each followed by a line feed. At most 1 KiB.
  std::vector<Endpoint> candidates;  // Up to 4 ICE candidates for RTP over UDP, other than `rtp`.

  void serialize(auto& archive) {
    archive(rtp, rtcp, has_rtcp_mux, is_sendrecv, is_encrypted, type, rtp_maps, candidates);
  }
};

struct SessionDescription {
  std::string_view origin;  // The value of the "o=" line, in the parsed text.
  std::vector<SdpMedia> media;
  bool has_host_name = false;  // A "c=" line has no IP address.
  bool exceeds_limit = false;  // Sections after the first kMaxSdpMediaCount were ignored.
};

// Skips the lines that it does not understand.
SessionDescription parse_sdp(std::string_view text, bool keeps_rtp_maps = true);

struct PayloadFormat {
  uint8_t payload_type = 0;
  uint32_t clock_rate = 0;
  std::string codec;  // Printable ASCII.

  bool operator==(const PayloadFormat&) const = default;
  void serialize(auto& archive) { archive(payload_type, clock_rate, codec); }
};

// Parses SdpMedia::rtp_maps. A static payload type need not have an entry.
std::vector<PayloadFormat> parse_rtp_maps(std::string_view rtp_maps);

}  // namespace callcap

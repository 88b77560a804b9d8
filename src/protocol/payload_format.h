#pragma once

#include <cstdint>
#include <string>

// The meaning of RTP payload type numbers.
namespace callcap {

struct PayloadFormat {
  std::string_view codec;  // Printable ASCII. Empty if the payload type is unknown.
  uint32_t clock_rate = 0;

  bool is_comfort_noise() const;
  bool is_event() const;  // RFC 4733.
  bool operator==(const PayloadFormat&) const = default;
};

// Joins the SdpMedia::rtp_maps of a party and its peer, which may number their codecs differently.
std::string merge_rtp_maps(std::string_view local, std::string_view peer);

// Looks `payload_type` up in a result of merge_rtp_maps, and then in the static types of RFC 3551. A packet
// has its receiver's numbers, so the peer's take precedence if `is_sent`. The result may refer to `rtp_maps`.
PayloadFormat find_payload_format(std::string_view rtp_maps, uint8_t payload_type, bool is_sent);

// True if `payload_type` can belong to a section with these fields of SdpMedia. Bundled sections share a
// port.
bool has_payload_type(std::string_view rtp_maps, std::string_view media_type, uint8_t payload_type);

}  // namespace callcap

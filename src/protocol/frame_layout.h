#pragma once

#include "protocol/frame.h"

namespace callcap {

// The headers of a frame that depend on its size, outermost first.
struct FrameLayout {
  enum class Kind : uint8_t { kIpv4, kIpv6, kUdp, kPppoe, kGtp, kNetfilterPayload, kEsp };
  struct Header {
    Kind kind;
    size_t offset;
  };

  std::vector<Header> headers;
  std::vector<uint8_t> esp_protocols;  // The next header field in the trailer of each kEsp.
};

DecodeResult decode_frame_layout(uint16_t link_type, ByteView frame, DecodedPacket& packet,
                                 FrameLayout& layout);

}  // namespace callcap

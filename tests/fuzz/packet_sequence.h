#pragma once

#include <algorithm>

#include "base/observation.h"
#include "protocol/frame.h"

namespace callcap {

// Reads `input` as a sequence of raw IP packets, each after a 1-byte delay and a 2-byte size. Calls
// visitor(observation, decoded packet) for each valid one.
void visit_packet_sequence(ByteView input, const auto& visitor) {
  constexpr size_t kPrefixSize = 3;
  Timestamp time = kDay;
  while (input.size() > kPrefixSize) {
    time += input[0] * input[0] * kMillisecond;
    const size_t size = std::min<size_t>(load_be16(&input[1]), input.size() - kPrefixSize);
    // A copy lets AddressSanitizer detect reads beyond the frame.
    const Bytes frame(input.begin() + kPrefixSize, input.begin() + kPrefixSize + size);
    input = input.subspan(kPrefixSize + size);
    DecodedPacket packet;
    if (decode_frame(kLinkTypeRawIp, frame, packet) == DecodeResult::kDecoded)
      visitor(Observation{time, frame}, packet);
  }
}

}  // namespace callcap

#pragma once

#include <optional>

#include "codec/section_coder.h"

namespace callcap::codec {

inline constexpr uint8_t kMuLawPayloadType = 0;
inline constexpr uint8_t kALawPayloadType = 8;

struct DistinctPayload {
  ByteView bytes;
  std::optional<uint8_t> rtp_payload_type;  // No value for a verbatim frame.
  Section section = Section::kText;
  uint16_t word_sum = 0;  // The one's complement sum of the captured bytes.
};

// Sets the section of `payloads`, which are from one track. The choice affects only the size of the block.
void classify_payloads(std::span<DistinctPayload> payloads);

}  // namespace callcap::codec

#pragma once

#include <vector>

#include "base/bytes.h"

// The RTP payload formats of AMR and AMR-WB with one channel (RFC 4867).
namespace callcap {

// A payload's size follows from its table of contents, which tells the formats apart without the SDP.
enum class AmrFormat : uint8_t { kOctetAligned, kBandwidthEfficient, kOctetAlignedWithCrc };

// Returns the frames in the storage format of section 5.3, or none if `payload` does not have `format`.
std::vector<Bytes> parse_amr_payload(ByteView payload, AmrFormat format, bool is_wideband);

}  // namespace callcap

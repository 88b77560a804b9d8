#pragma once

#include "fragment/byte_stream.h"

// A G.711 coder whose decoder needs no state beyond one payload. It is lossless for any bytes. See
// docs/formats/log-batch.md.
namespace callcap {

// The law and predictor of a stream's previous payload. The encoder reuses them, which saves a tenth of its
// time.
struct RiceHistory {
  static constexpr uint8_t kNoMode = UINT8_MAX;

  uint8_t mode = kNoMode;
};

// encode_rice_payload may write this much more than the size of its payload.
inline constexpr size_t kRiceOutputMargin = 512;

// Returns the size of the result, or 0 unless that is less than the size of `payload`.
size_t encode_rice_payload(ByteView payload, uint8_t* output, RiceHistory& history);

// Invalid input makes `reader` fail.
void decode_rice_payload(ByteReader& reader, MutableByteView payload);

}  // namespace callcap

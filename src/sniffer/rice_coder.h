#pragma once

#include "fragment/byte_stream.h"

// A G.711 coder that needs no state beyond one payload. It is lossless for any bytes. See
// docs/formats/log-batch.md.
namespace callcap {

// encode_rice_payload may write this much more than the size of its payload.
inline constexpr size_t kRiceOutputMargin = 512;

// Returns the size of the result, or 0 unless that is less than the size of `payload`.
size_t encode_rice_payload(ByteView payload, uint8_t* output);

// Invalid input makes `reader` fail.
void decode_rice_payload(ByteReader& reader, MutableByteView payload);

}  // namespace callcap

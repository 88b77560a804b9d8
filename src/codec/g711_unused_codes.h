#pragma once

#include <optional>

#include "codec/g711_lanes.h"

// Audio that was converted between the laws or amplified after quantization never has some of the small
// codes, and many µ-law encoders never send a negative zero.
namespace callcap::codec {

// Returns the unused codes that are worth storing. `ranks` holds rows of one sample per lane.
UnusedCodes find_unused_codes(ByteView ranks);

void append_unused_codes(const UnusedCodes& unused_codes, Bytes& encoded);
// Removes the output of append_unused_codes from the end of `encoded`. Returns no value if it is malformed.
std::optional<UnusedCodes> pop_unused_codes(ByteView& encoded);

}  // namespace callcap::codec

#pragma once

#include "base/bytes.h"

namespace callcap::codec {

// Replaces the lengths and checksums in the IP, UDP and TCP headers of a verbatim frame with constants if
// they have their expected values, so that zstd finds longer matches. It is a bijection on all byte strings.
void normalize_frame(MutableByteView frame);
void restore_frame(MutableByteView frame);

}  // namespace callcap::codec

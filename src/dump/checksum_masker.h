#pragma once

#include "base/bytes.h"

namespace callcap {

// Sets all bits of each nonzero checksum that covers the payload of `frame`. The checksum of a packet whose
// other bytes are known or predictable would reveal a DTMF digit that was removed from it.
void mask_payload_checksums(uint16_t link_type, MutableByteView frame);

}  // namespace callcap

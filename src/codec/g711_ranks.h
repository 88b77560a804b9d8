#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// `codes` is kLaneCount consecutive lanes of at least kLaneCount G.711 codes each. `ranks` is as large, and
// has the layout that LaneKernels use.
void convert_codes_to_ranks(G711Law law, const uint8_t* codes, MutableByteView ranks);
void convert_ranks_to_codes(G711Law law, ByteView ranks, uint8_t* codes);

}  // namespace callcap::codec

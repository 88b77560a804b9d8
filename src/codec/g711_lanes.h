#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// The coder runs this many independent models, whatever the vector width of the CPU.
inline constexpr size_t kLaneCount = 16;
// The initial rANS state of each lane carries two bytes of data.
inline constexpr size_t kLaneSeedSize = 2 * kLaneCount;

// The coder's loops, compiled for one instruction set. All instruction sets give the same bytes.
struct LaneKernels {
  const char* name;
  // `ranks` holds rows of one sample per lane. A rank is the index of a G.711 code in order of amplitude.
  // `seed` has kLaneSeedSize bytes.
  Bytes (*encode_lanes)(const G711Parameters& parameters, G711Law law, ByteView ranks, const uint8_t* seed);
  // Returns the table that decode_lanes uses to guess each rank. It affects only the speed.
  std::vector<float> (*compute_quantiles)(const G711Parameters& parameters);
  // Returns false if `encoded` is malformed.
  bool (*decode_lanes)(const G711Parameters& parameters, const float* quantiles, G711Law law,
                       ByteView encoded, MutableByteView ranks, uint8_t* seed);
};

}  // namespace callcap::codec

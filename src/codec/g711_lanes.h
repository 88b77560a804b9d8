#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// The coder runs this many independent models, whatever the vector width of the CPU.
inline constexpr size_t kLaneCount = 16;
// The initial rANS state of each lane carries two bytes of data.
inline constexpr size_t kLaneSeedSize = 2 * kLaneCount;

// The number of set bits below each bit of a byte.
inline constexpr auto kLowerBitCounts = [] {
  std::array<std::array<int8_t, 8>, 256> counts{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    for (unsigned bit = 0; bit < 8; ++bit)
      counts[byte][bit] = static_cast<int8_t>(std::popcount(byte % (1u << bit)));
  }
  return counts;
}();

// The arguments and the result of encode_lanes, for the opposite direction.
struct LaneDecoding {
  G711Parameters parameters;
  const Quantiles* quantiles = nullptr;
  G711Law law = G711Law::kMuLaw;
  ByteView encoded;  // Preceded by kLaneCount readable words.
  MutableByteView ranks;
  uint8_t* seed = nullptr;
};

// The coder's loops, compiled for one instruction set. All instruction sets give the same bytes.
struct LaneKernels {
  const char* name;
  // `ranks` holds rows of one sample per lane. A rank is the index of a G.711 code in order of amplitude,
  // from -128 to 127. `seed` has kLaneSeedSize bytes.
  Bytes (*encode_lanes)(const G711Parameters& parameters, G711Law law, ByteView ranks, const uint8_t* seed);
  // Returns false if any input is malformed.
  bool (*decode_lanes)(std::span<const LaneDecoding> inputs);
};

}  // namespace callcap::codec

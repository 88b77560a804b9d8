#pragma once

#include "codec/g711_coder.h"

namespace callcap::codec {

// The coder runs this many independent models, whatever the vector width of the CPU.
inline constexpr size_t kLaneCount = 16;
// The initial rANS state of each lane carries two bytes of data.
inline constexpr size_t kLaneSeedSize = 2 * kLaneCount;
inline constexpr size_t kStatesSize = kLaneCount * sizeof(int32_t);

// The number of set bits below each bit of a byte.
inline constexpr auto kLowerBitCounts = [] {
  std::array<std::array<int8_t, 8>, 256> counts{};
  for (unsigned byte = 0; byte < 256; ++byte) {
    for (unsigned bit = 0; bit < 8; ++bit)
      counts[byte][bit] = static_cast<int8_t>(std::popcount(byte % (1u << bit)));
  }
  return counts;
}();

// Calls the template `visitor` with `structure` as its template argument.
template <typename Visitor>
auto visit_structure(G711Structure structure, Visitor visitor) {
  if (structure == kWhiteNoiseStructure) return visitor.template operator()<kWhiteNoiseStructure>();
  if (structure == kNoiseStructure) return visitor.template operator()<kNoiseStructure>();
  if (structure == kSpeechStructure) return visitor.template operator()<kSpeechStructure>();
  if (structure == kVersion2NoiseStructure) return visitor.template operator()<kVersion2NoiseStructure>();
  if (structure == kVersion2ResonantNoiseStructure)
    return visitor.template operator()<kVersion2ResonantNoiseStructure>();
  if (structure == kVersion2SpeechStructure) return visitor.template operator()<kVersion2SpeechStructure>();
  if (structure == kVersion1NoiseStructure) return visitor.template operator()<kVersion1NoiseStructure>();
  return visitor.template operator()<kVersion1SpeechStructure>();
}

// For each lane, a bit mask of the codes that it lacks. Bit m is magnitude m with either sign.
using UnusedCodes = std::array<uint32_t, kLaneCount>;
inline constexpr uint32_t kUnusedMagnitudeMask = (1u << 30) - 1;
inline constexpr uint32_t kUnusedNegativeZero = 1u << 31;

// The coefficients of each lane's linear predictor, by lag minus one and by lane.
using LaneFilters = std::array<std::array<float, kLaneCount>, kNoiseStructure.order>;

struct LaneModel {
  G711Parameters parameters;
  G711Law law = G711Law::kMuLaw;
  UnusedCodes unused_codes{};
  const LaneFilters* filters = nullptr;  // If the structure has stored filters.
};

// The arguments and the result of encode_lanes, for the opposite direction.
struct LaneDecoding {
  LaneModel model;
  const Quantiles* quantiles = nullptr;
  ByteView encoded;  // Preceded by kLaneCount readable words.
  MutableByteView ranks;
  uint8_t* seed = nullptr;
};

// The coder's loops, compiled for one instruction set. All instruction sets give the same bytes.
struct LaneKernels {
  const char* name;
  bool has_fused_multiply_add;  // Otherwise it is emulated, and fused models take ten times as long.
  // `ranks` holds rows of one sample per lane. A rank is the index of a G.711 code in order of amplitude,
  // from -128 to 127. `seed` has kLaneSeedSize bytes. The result is in `words`, which has space for one word
  // per rank and the states.
  ByteView (*encode_lanes)(const LaneModel& model, ByteView ranks, const uint8_t* seed, uint16_t* words);
  // Returns false if any input is malformed.
  bool (*decode_lanes)(std::span<const LaneDecoding> inputs);
};

}  // namespace callcap::codec

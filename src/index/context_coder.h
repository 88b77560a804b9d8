#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "index/binary_coder.h"

// Decodes bits and numbers with adaptive probabilities, which a hash of their context selects.
namespace callcap {

inline constexpr size_t kProbabilityCount = size_t{1} << 15;
using ProbabilityTable = std::array<BitProbability, kProbabilityCount>;

// The stored form of a probability. The steps between levels are finer near 0 and 1.
inline BitProbability expand_prior(uint8_t level) {
  const unsigned distance = std::min<unsigned>(level, 255 - level);
  const unsigned probability = 32 + 2 * distance * distance;
  return level < 128 ? probability : 0x10000 - probability;
}

inline ProbabilityTable expand_priors(const std::array<uint8_t, kProbabilityCount>& levels) {
  ProbabilityTable priors{};
  std::ranges::transform(levels, priors.begin(), expand_prior);
  return priors;
}

inline uint32_t mix_context(uint32_t context, uint32_t value) {
  return std::rotl((context ^ value) * 0x9e3779b1 + 0x7f4a7c15, 15);
}

// A symbol or number uses the probabilities from that of `context` on.
class ContextCoder {
 public:
  ContextCoder(std::string_view input, const ProbabilityTable& priors)
      : decoder_(input), probabilities_(priors) {}

  bool code_bit(uint32_t context) {
    constexpr int kAdaptationShift = 5;
    BitProbability& probability = probabilities_[context % kProbabilityCount];
    const bool bit = decoder_.decode_bit(probability);
    probability += bit ? -(probability >> kAdaptationShift) : (UINT16_MAX - probability) >> kAdaptationShift;
    return bit;
  }

  uint32_t code_symbol(uint32_t context, unsigned bit_count) {
    uint32_t node = 1;
    for (unsigned index = 0; index < bit_count; ++index) node = 2 * node + code_bit(context + node);
    return node - (1u << bit_count);
  }

  uint64_t code_uniform(unsigned bit_count) {
    uint64_t result = 0;
    for (unsigned offset = 0; offset < bit_count; offset += 16)
      result |= decoder_.decode_uniform(std::min(16u, bit_count - offset)) << offset;
    return result;
  }

  // Models whether the number is zero, its width, and up to `modeled_count` bits after its top bit.
  uint64_t code_number(uint32_t context, unsigned modeled_count) {
    if (!code_bit(context)) return 0;
    // The width has a unary part, so that a small one takes few steps.
    unsigned group = 0;
    while (group < 7 && code_bit(context + 1 + group)) ++group;
    const unsigned bit_count = 8 * group + code_symbol(context + 8 + 8 * group, 3);
    modeled_count = std::min(modeled_count, bit_count);
    const unsigned uniform_count = bit_count - modeled_count;
    const uint64_t top_bits = code_symbol(mix_context(context, bit_count), modeled_count);
    return (uint64_t{1} << modeled_count | top_bits) << uniform_count | code_uniform(uniform_count);
  }

 private:
  BinaryDecoder decoder_;
  ProbabilityTable probabilities_;
};

}  // namespace callcap

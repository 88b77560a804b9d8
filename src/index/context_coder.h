#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "index/binary_coder.h"

// Codes bits and numbers with adaptive probabilities, which a hash of their context selects.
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

// `Coder` is a BinaryEncoder or BinaryDecoder. Each method returns the coded value, and a decoder ignores the
// one that it is given. A symbol or number uses the probabilities from that of `context` on.
template <typename Coder>
class ContextCoder {
 public:
  ContextCoder(Coder& coder, const ProbabilityTable& priors) : coder_(coder), probabilities_(priors) {}

  bool code_bit(uint32_t context, bool bit) {
    constexpr int kAdaptationShift = 5;
    BitProbability& probability = probabilities_[context % kProbabilityCount];
    if constexpr (requires { coder_.count_bit(0, bit); }) coder_.count_bit(context % kProbabilityCount, bit);
    coder_.code_bit(probability, bit);
    probability += bit ? -(probability >> kAdaptationShift) : (UINT16_MAX - probability) >> kAdaptationShift;
    return bit;
  }

  uint32_t code_symbol(uint32_t context, unsigned bit_count, uint32_t symbol) {
    uint32_t node = 1;
    for (unsigned index = bit_count; index-- > 0;)
      node = 2 * node + code_bit(context + node, symbol >> index & 1);
    return node - (1u << bit_count);
  }

  uint64_t code_uniform(unsigned bit_count, uint64_t value) {
    uint64_t result = 0;
    for (unsigned offset = 0; offset < bit_count; offset += 16) {
      const unsigned count = std::min(16u, bit_count - offset);
      uint64_t part = value >> offset & ((1u << count) - 1);
      coder_.code_uniform(count, part);
      result |= part << offset;
    }
    return result;
  }

  // Models whether `value` is zero, its width, and up to `modeled_count` bits after its top bit.
  uint64_t code_number(uint32_t context, uint64_t value, unsigned modeled_count) {
    if (!code_bit(context, value != 0)) return 0;
    // The width has a unary part, so that a small one takes few steps.
    const unsigned actual_count = std::bit_width(value >> 1);
    unsigned group = 0;
    while (group < 7 && code_bit(context + 1 + group, actual_count / 8 > group)) ++group;
    const unsigned bit_count = 8 * group + code_symbol(context + 8 + 8 * group, 3, actual_count % 8);
    modeled_count = std::min(modeled_count, bit_count);
    const unsigned uniform_count = bit_count - modeled_count;
    const uint64_t top_bits =
        code_symbol(mix_context(context, bit_count), modeled_count, value >> uniform_count);
    return (uint64_t{1} << modeled_count | top_bits) << uniform_count | code_uniform(uniform_count, value);
  }

  // Estimates the size of code_symbol's output, in eighths of a bit.
  unsigned estimate_symbol_cost(uint32_t context, unsigned bit_count, uint32_t symbol) const {
    uint64_t product = 1;
    for (uint32_t node = symbol | 1u << bit_count; node > 1; node /= 2) {
      const BitProbability probability = probabilities_[(context + node / 2) % kProbabilityCount];
      product *= node % 2 ? 0x10000 - probability : probability;
    }
    const int zero_count = std::countl_zero(product);
    return 8 * (16 * bit_count + zero_count - 63) - (product << zero_count >> 60 & 7);
  }

 private:
  Coder& coder_;
  ProbabilityTable probabilities_;
};

}  // namespace callcap

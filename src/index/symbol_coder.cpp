#include "index/symbol_coder.h"

#include <memory>
#include <numeric>

#include "base/status.h"

namespace callcap {
namespace {

// Interpolates the logarithm, so that all machines make the same choices.
uint8_t compute_cost(unsigned frequency) {
  const unsigned exponent = std::bit_width(frequency) - 1;
  return 8 * (kFrequencyBitCount - exponent) - (8 * frequency >> exponent) % 8;
}

}  // namespace

SymbolTable::SymbolTable(const Frequencies& frequencies) {
  const unsigned sum = std::accumulate(frequencies.begin(), frequencies.end(), 0u);
  CALLCAP_CHECK(sum < kFrequencySum && std::ranges::count(frequencies, 0) != 0);
  unsigned end = kFrequencySum - sum;
  std::vector<std::pair<int, unsigned>> order;
  for (unsigned symbol = 0; symbol < kSymbolCount; ++symbol) {
    symbol_ranges_[symbol] = {0, end - 1, symbol};
    if (frequencies[symbol] != 0) order.emplace_back(-frequencies[symbol], symbol);
  }
  std::ranges::sort(order);
  sorted_ranges_[0] = symbol_ranges_[0];
  costs_.fill(compute_cost(end) + compute_cost(kUniformFrequency));
  for (size_t index = 1; index <= order.size(); ++index) {
    const unsigned symbol = order[index - 1].second;
    const unsigned frequency = frequencies[symbol];
    sorted_ranges_[index] = symbol_ranges_[symbol] = {end, frequency - 1, symbol};
    costs_[symbol] = compute_cost(frequency);
    for (unsigned bucket = (end + kBucketSize - 1) / kBucketSize; bucket * kBucketSize < end + frequency;)
      first_indexes_[bucket++] = index;
    end += frequency;
  }
}

void SymbolEncoder::append_output(std::string& output) const {
  // A symbol takes at most 20 bits.
  const auto words = std::make_unique_for_overwrite<uint16_t[]>(2 * ranges_.size() + 2);
  size_t word_count = 0;
  uint32_t state = kMinSymbolCoderState;
  const auto add_range = [&](SymbolRange range) {
    const uint32_t frequency = range.last_offset + 1u;
    const bool is_full = state >> (32 - kFrequencyBitCount) >= frequency;
    words[word_count] = state;
    word_count += is_full;
    state >>= is_full * 16;
    state += state / frequency * (kFrequencySum - frequency) + range.start;
  };
  for (auto range = ranges_.rbegin(); range != ranges_.rend(); ++range) {
    if (range->start == 0) add_range(make_uniform_range(range->symbol));
    add_range(*range);
  }
  words[word_count++] = state;
  words[word_count++] = state >> 16;
  output.append(bits_, 0, (bit_count_ + 7) / 8);
  output.append(reinterpret_cast<const char*>(words.get()), word_count * sizeof(uint16_t));
}

SymbolDecoder::SymbolDecoder(std::string_view input)
    : input_(input.size() + 2 * kPaddingSize), word_offset_(kPaddingSize + input.size()) {
  std::ranges::copy(as_bytes(input), input_.begin() + kPaddingSize);
  refill_state();
  refill_state();
}

}  // namespace callcap

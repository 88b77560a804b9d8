#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <string>
#include <vector>

#include "base/bytes.h"

// An rANS coder with static frequencies. Its output has the uncoded bits from the front, and the rANS words
// from the back. Each method returns the coded value, and a decoder ignores the one that it is given, so one
// template can describe both directions of a format.
namespace callcap {

inline constexpr unsigned kSymbolCount = 256;
inline constexpr unsigned kFrequencyBitCount = 12;
inline constexpr unsigned kFrequencySum = 1 << kFrequencyBitCount;

// The slots of a symbol, out of kFrequencySum. Those of the escape start at 0.
struct SymbolRange {
  uint32_t start : kFrequencyBitCount;
  uint32_t last_offset : kFrequencyBitCount;
  uint32_t symbol : 8;

  bool contains_slot(uint32_t slot) const { return slot - start <= last_offset; }
};

// The frequencies of the symbols of one context. The escape has the first slots, and the symbols follow by
// descending frequency and then ascending value. One without a frequency is the escape and a uniform symbol.
class alignas(64) SymbolTable {
 public:
  using Frequencies = std::array<uint16_t, kSymbolCount>;

  // The escape gets the rest of kFrequencySum, which must not be 0. One of `frequencies` must be 0.
  explicit SymbolTable(const Frequencies& frequencies);

  const SymbolRange& get_range(uint8_t symbol) const { return symbol_ranges_[symbol]; }
  SymbolRange find_range(uint32_t slot) const {
    const SymbolRange* range = &sorted_ranges_[first_indexes_[slot / kBucketSize]];
    while (!range->contains_slot(slot)) ++range;
    return *range;
  }
  // In eighths of a bit.
  unsigned get_cost(uint8_t symbol) const { return costs_[symbol]; }

 private:
  static constexpr unsigned kBucketSize = 64;

  std::array<uint8_t, kFrequencySum / kBucketSize>
      first_indexes_{};  // In `sorted_ranges_`, by bucket of slots.
  std::array<SymbolRange, kSymbolCount> sorted_ranges_{};
  std::array<SymbolRange, kSymbolCount> symbol_ranges_{};
  std::array<uint8_t, kSymbolCount> costs_{};
};

// A table with a copy of its most frequent range, which spares a coder most cache misses.
struct SymbolContext {
  SymbolContext() = default;
  explicit SymbolContext(const SymbolTable& table)
      : table(&table), top_range(table.find_range((table.find_range(0).last_offset + 1u) % kFrequencySum)) {}

  const SymbolTable* table = nullptr;
  SymbolRange top_range{};
};

inline constexpr unsigned kMaxUncodedBitCount = 56;
inline constexpr uint32_t kMinSymbolCoderState = 1 << 16;
inline constexpr unsigned kUniformFrequency = kFrequencySum / kSymbolCount;

inline SymbolRange make_uniform_range(unsigned symbol) {
  return {symbol * kUniformFrequency, kUniformFrequency - 1, symbol};
}

class SymbolEncoder {
 public:
  static constexpr bool kIsEncoder = true;

  // `input_size` is an estimate of the bytes to be coded.
  explicit SymbolEncoder(size_t input_size) : bits_(input_size / 4 + sizeof(uint64_t), 0) {
    ranges_.reserve(input_size / 2);
  }

  [[gnu::always_inline]] unsigned code_symbol(const SymbolContext& context, unsigned symbol) {
    const bool is_top = __builtin_unpredictable(symbol == context.top_range.symbol);
    ranges_.push_back(*(is_top ? &context.top_range : &context.table->get_range(symbol)));
    return symbol;
  }

  // Codes the low bits of `value`. `bit_count` is at most kMaxUncodedBitCount.
  uint64_t code_bits(unsigned bit_count, uint64_t value) {
    value &= (uint64_t{1} << bit_count) - 1;
    if (bit_count_ / 8 + sizeof(uint64_t) > bits_.size()) bits_.resize(2 * bits_.size());
    pending_bits_ |= value << bit_count_ % 8;
    std::memcpy(&bits_[bit_count_ / 8], &pending_bits_, sizeof(pending_bits_));
    pending_bits_ >>= (bit_count_ % 8 + bit_count) / 8 * 8;
    bit_count_ += bit_count;
    return value;
  }

  void append_output(std::string& output) const;

 private:
  std::vector<SymbolRange> ranges_;
  std::string bits_;
  uint64_t pending_bits_ = 0;  // Those of the last byte, if it is not full.
  size_t bit_count_ = 0;
};

// Any input decodes to some symbols.
class SymbolDecoder {
 public:
  static constexpr bool kIsEncoder = false;

  explicit SymbolDecoder(std::string_view input);

  [[gnu::always_inline]] unsigned code_symbol(const SymbolContext& context, unsigned /*symbol*/) {
    const uint32_t slot = state_ % kFrequencySum;
    SymbolRange range = context.top_range;
    if (!range.contains_slot(slot)) range = context.table->find_range(slot);
    remove_range(range);
    if (range.start == 0) [[unlikely]] {
      range = make_uniform_range(state_ % kFrequencySum / kUniformFrequency);
      remove_range(range);
    }
    return range.symbol;
  }

  uint64_t code_bits(unsigned bit_count, uint64_t /*value*/) {
    const size_t offset = std::min(kPaddingSize + bit_count_ / 8, input_.size() - kPaddingSize);
    const uint64_t bits = load_unaligned<uint64_t>(&input_[offset]) >> bit_count_ % 8;
    bit_count_ += bit_count;
    return bits & ((uint64_t{1} << bit_count) - 1);
  }

 private:
  void remove_range(SymbolRange range) {
    state_ = (range.last_offset + 1u) * (state_ / kFrequencySum) + state_ % kFrequencySum - range.start;
    refill_state();
  }

  // Has no branch, because none could be predicted.
  void refill_state() {
    const uint32_t size = state_ < kMinSymbolCoderState ? sizeof(uint16_t) : 0;
    const uint32_t word = load_unaligned<uint16_t>(&input_[word_offset_ - sizeof(uint16_t)]);
    state_ = state_ << 8 * size | (word & -size >> 16);
    word_offset_ = std::max(word_offset_ - size, kPaddingSize);
  }

  static constexpr size_t kPaddingSize = sizeof(uint64_t);

  Bytes input_;  // With kPaddingSize zeros on both sides.
  size_t word_offset_;
  size_t bit_count_ = 0;
  uint32_t state_ = 0;
};

}  // namespace callcap

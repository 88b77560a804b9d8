#pragma once

#include <cstddef>
#include <cstdint>

namespace callcap::codec {

// Bounds the memory that decoding allocates to a multiple of the block size, whatever the block holds. The
// encoder charges the same costs as the decoder, and pads a block that would exceed the bound.
class DecodingBudget {
 public:
  static constexpr uint64_t kPayloadCost = 64;
  static constexpr uint64_t kPacketCost = 128;
  static constexpr uint64_t kTrackOrFragmentCost = 256;
  static constexpr uint64_t kKeyOrGroupCost = 2048;

  explicit DecodingBudget(size_t block_size = SIZE_MAX) : block_size_(block_size) {}

  // Returns false if the total exceeds the budget.
  bool charge_cost(uint64_t cost) {
    total_cost_ += cost;
    return get_min_block_size() <= block_size_;
  }
  size_t get_min_block_size() const { return total_cost_ / kCostPerBlockByte; }

 private:
  static constexpr uint64_t kCostPerBlockByte = 1024;

  size_t block_size_;
  uint64_t total_cost_ = 0;
};

}  // namespace callcap::codec

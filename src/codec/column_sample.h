#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "codec/column.h"

namespace callcap::codec {

// Statistics of evenly spaced values of a column, which it treats as signed.
class ColumnSample {
 public:
  // `size` is at least one.
  template <typename GetValue>
  CALLCAP_ALWAYS_INLINE ColumnSample(size_t size, GetValue get_value) : size_(std::min(size, kMaxSize)) {
    const size_t stride = std::max<size_t>(size / kMaxSize, 1);
    values_.fill(INT32_MAX);
#pragma clang loop vectorize(disable)
    for (size_t index = 0; index < size_; ++index) {
      values_[index] = static_cast<int32_t>(get_value(index * stride));
      is_constant_ &= values_[index] == values_[0];
    }
    if (is_constant_) return;
    const auto values = __builtin_bit_cast(Values, values_);
#pragma unroll
    for (size_t index = 0; index < kMaxSize; ++index) lower_counts_ -= values > values_[index];
  }

  CALLCAP_ALWAYS_INLINE uint32_t get_median() const { return get_order_statistic(size_ / 2); }
  CALLCAP_ALWAYS_INLINE uint32_t get_interquartile_range() const {
    return get_order_statistic(size_ * 3 / 4) - get_order_statistic(size_ / 4);
  }

  // Estimates the bits per value of the coded column.
  CALLCAP_ALWAYS_INLINE double estimate_bits() const {
    if (is_constant_) return 0;
    const uint32_t median = get_median();
    uint32_t bit_count = 0;
    for (uint32_t index = 0; index < values_.size(); ++index)
      bit_count += std::bit_width(encode_zigzag(values_[index] - median) & (0 - uint32_t{index < size_}));
    return bit_count / static_cast<double>(size_);
  }

 private:
  static constexpr size_t kMaxSize = 15;
  using Values = Vector<int32_t, kMaxSize + 1>;

  CALLCAP_ALWAYS_INLINE uint32_t get_order_statistic(uint32_t rank) const {
    if (is_constant_) return values_[0];
    return __builtin_reduce_max(lower_counts_ <= static_cast<int32_t>(rank)
                                    ? __builtin_bit_cast(Values, values_)
                                    : Values{} + INT32_MIN);
  }

  Values lower_counts_{};  // The number of values below each value.
  std::array<int32_t, kMaxSize + 1> values_;
  uint32_t size_;
  bool is_constant_ = true;
};

}  // namespace callcap::codec

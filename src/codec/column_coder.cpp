#include "codec/column_coder.h"

#include <array>
#include <numeric>

namespace callcap::codec {
namespace {

enum class Code : uint8_t {
  kUniform,       // value - base, from 0 to `parameter`, in truncated binary.
  kOneSidedRice,  // value - base, in the Rice code with `parameter` low bits.
  kTwoSidedRice,  // The same after zigzag encoding.
  kSparse,        // The positions and values that differ from base.
};

struct Plan {
  Code code = Code::kUniform;
  uint32_t base = 0;
  uint32_t parameter = 0;
  uint64_t bit_count = 0;
};

// A Rice quotient of this size is followed by the whole value.
constexpr uint32_t kEscapeQuotient = 16;
constexpr unsigned kRiceParameterBits = 5;
constexpr size_t kMaxSampleSize = 15;

// Evenly spaced values of a column, in signed order.
class Sample {
 public:
  // `size` is at least one.
  template <typename GetValue>
  Sample(size_t size, GetValue get_value) : size_(std::min(size, kMaxSampleSize)) {
    const size_t stride = size / size_;
    for (size_t index = 0; index < size_; ++index) {
      auto value = static_cast<int32_t>(get_value(index * stride));
      // This insertion sort has no branch that depends on the values.
      for (size_t position = 0; position < index; ++position) {
        const int32_t other = values_[position];
        values_[position] = std::min(value, other);
        value = std::max(value, other);
      }
      values_[index] = value;
    }
  }
  explicit Sample(ColumnView values) : Sample(values.size(), [&](size_t index) { return values[index]; }) {}

  uint32_t get_median() const { return values_[size_ / 2]; }
  uint32_t get_interquartile_range() const {
    return static_cast<uint32_t>(values_[size_ * 3 / 4]) - static_cast<uint32_t>(values_[size_ / 4]);
  }
  double estimate_bits() const {
    unsigned bit_count = 0;
    for (size_t index = 0; index < size_; ++index)
      bit_count += std::bit_width(encode_zigzag(values_[index] - get_median()));
    return bit_count / static_cast<double>(size_);
  }

 private:
  size_t size_;
  std::array<int32_t, kMaxSampleSize> values_{};
};

// Truncated binary: the first `short_count` values take `short_bits` bits, and the others one more.
struct UniformCode {
  explicit UniformCode(uint32_t maximum)
      : short_bits(std::bit_width(maximum | 1) - 1), short_count((2u << short_bits) - maximum - 1) {}

  unsigned short_bits;
  uint32_t short_count;
};

uint32_t get_rice_value(Code code, uint32_t offset) {
  return code == Code::kTwoSidedRice ? encode_zigzag(offset) : offset;
}

// `typical_value` is the order of magnitude of the coded values, by which outliers are recognized.
template <Code kCode>
Plan plan_rice_code(ColumnView values, uint32_t base, uint32_t typical_value) {
  const auto outlier_limit =
      static_cast<uint32_t>(std::min<uint64_t>(uint64_t{typical_value} * 8 + 8, UINT32_MAX));
  uint64_t sum = 0;
  for (const uint32_t value : values) sum += std::min(get_rice_value(kCode, value - base), outlier_limit);
  const auto low_bits =
      std::min<uint32_t>(std::bit_width((sum + values.size() / 2) / (2 * values.size())), 31);
  uint32_t high_bit_count = 0;
  for (const uint32_t value : values) {
    const uint32_t quotient = get_rice_value(kCode, value - base) >> low_bits;
    high_bit_count += quotient < kEscapeQuotient ? quotient : 2 * kEscapeQuotient;
  }
  return {kCode, base, low_bits, high_bit_count + (low_bits + 1) * values.size()};
}

Plan plan_dense_code(ColumnView values, const Sample& sample) {
  int32_t minimum = INT32_MAX;
  int32_t maximum = INT32_MIN;
  for (const uint32_t value : values) {
    minimum = std::min(minimum, static_cast<int32_t>(value));
    maximum = std::max(maximum, static_cast<int32_t>(value));
  }
  const auto base = static_cast<uint32_t>(minimum);
  const UniformCode uniform(maximum - base);
  uint32_t long_count = 0;
  for (const uint32_t value : values) long_count += value - base >= uniform.short_count;
  return std::ranges::min(
      {Plan{Code::kUniform, base, maximum - base, uniform.short_bits * values.size() + long_count},
       plan_rice_code<Code::kOneSidedRice>(values, base, sample.get_median() - base),
       plan_rice_code<Code::kTwoSidedRice>(values, sample.get_median(), sample.get_interquartile_range())},
      {}, &Plan::bit_count);
}

uint32_t count_exceptions(ColumnView values, uint32_t base) {
  uint32_t count = 0;
  for (const uint32_t value : values) count += value != base;
  return count;
}

Plan plan_code(ColumnView values, bool allows_sparse) {
  if (count_exceptions(values, values[0]) == 0) return {Code::kUniform, values[0], 0};
  const Sample sample(values);
  const uint32_t exception_count = count_exceptions(values, sample.get_median());
  if (allows_sparse && exception_count <= values.size() / 4)
    return {Code::kSparse, sample.get_median(), exception_count};
  return plan_dense_code(values, sample);
}

void write_uniform_values(ColumnView values, const Plan& plan, BitWriter& writer) {
  writer.write_number(plan.parameter);
  if (plan.parameter == 0) return;
  const UniformCode code(plan.parameter);
  for (const uint32_t value : values) {
    const uint64_t offset = value - plan.base;
    const uint64_t excess = offset - std::min<uint64_t>(offset, code.short_count);
    writer.write_bits((offset - excess + excess / 2) | excess % 2 << code.short_bits,
                      code.short_bits + (offset >= code.short_count));
  }
}

void read_uniform_values(Column& values, BitReader& reader) {
  const uint32_t maximum = reader.read_number();
  if (maximum == 0) return;
  const UniformCode code(maximum);
  for (uint32_t& value : values) {
    const uint32_t prefix = reader.read_bits(code.short_bits);
    value += 2 * prefix - std::min(prefix, code.short_count) + reader.read_bits(prefix >= code.short_count);
  }
}

void write_rice_values(ColumnView values, const Plan plan, BitWriter& writer) {
  writer.write_bits(plan.parameter, kRiceParameterBits);
  for (const uint32_t value : values) {
    const uint32_t coded = get_rice_value(plan.code, value - plan.base);
    const uint32_t quotient = coded >> plan.parameter;
    if (quotient < kEscapeQuotient) {
      const uint64_t remainder = coded - (quotient << plan.parameter);
      writer.write_bits((remainder << 1 | 1) << quotient, quotient + 1 + plan.parameter);
    } else {
      writer.write_bits(0, kEscapeQuotient);
      writer.write_number(coded);
    }
  }
}

void read_rice_values(Column& values, Code code, BitReader& reader) {
  const unsigned low_bits = reader.read_bits(kRiceParameterBits);
  for (uint32_t& value : values) {
    const uint32_t quotient = std::countr_zero(reader.peek_bits() | 1u << kEscapeQuotient);
    reader.skip_bits(std::min(quotient + 1, kEscapeQuotient));
    const uint32_t coded =
        quotient < kEscapeQuotient ? quotient << low_bits | reader.read_bits(low_bits) : reader.read_number();
    value += code == Code::kTwoSidedRice ? decode_zigzag(coded) : coded;
  }
}

void write_values(ColumnView values, bool allows_sparse, BitWriter& writer) {
  if (values.empty()) return;
  if (values.size() == 1) return writer.write_number(encode_zigzag(values[0]));
  const Plan plan = plan_code(values, allows_sparse);
  writer.write_number(encode_zigzag(plan.base));
  writer.write_bits(static_cast<uint8_t>(plan.code), 2);
  if (plan.code == Code::kUniform) return write_uniform_values(values, plan, writer);
  if (plan.code != Code::kSparse) return write_rice_values(values, plan, writer);

  Column run_lengths;
  Column offsets;
  run_lengths.reserve(plan.parameter);
  offsets.reserve(plan.parameter);
  for (uint32_t index = 0, run_start = 0; index < values.size(); ++index) {
    if (values[index] == plan.base) continue;
    run_lengths.push_back(index - run_start);
    offsets.push_back(values[index] - plan.base);
    run_start = index + 1;
  }
  writer.write_number(plan.parameter);
  write_values(run_lengths, false, writer);
  write_values(offsets, false, writer);
}

Column read_values(size_t size, bool allows_sparse, BitReader& reader);

void read_sparse_values(Column& values, BitReader& reader) {
  const size_t exception_count = reader.read_number();
  if (exception_count > values.size()) return reader.set_failed();
  const Column run_lengths = read_values(exception_count, false, reader);
  const Column offsets = read_values(exception_count, false, reader);
  for (size_t exception = 0, index = 0; exception < exception_count; ++exception, ++index) {
    index += run_lengths[exception];
    if (index >= values.size()) return reader.set_failed();
    values[index] += offsets[exception];
  }
}

Column read_values(size_t size, bool allows_sparse, BitReader& reader) {
  if (size == 0) return {};
  Column values(size, decode_zigzag(reader.read_number()));
  if (size == 1) return values;
  const auto code = static_cast<Code>(reader.read_bits(2));
  if (code == Code::kUniform) {
    read_uniform_values(values, reader);
  } else if (code != Code::kSparse) {
    read_rice_values(values, code, reader);
  } else if (allows_sparse) {
    read_sparse_values(values, reader);
  } else {
    reader.set_failed();
  }
  return values;
}

}  // namespace

void write_column(ColumnView values, BitWriter& writer) { write_values(values, true, writer); }

Column read_column(size_t size, BitReader& reader) { return read_values(size, true, reader); }

void write_difference_column(ColumnView values, BitWriter& writer) {
  if (values.empty()) return;
  writer.write_number(encode_zigzag(values[0]));
  Column differences(values.size() - 1);
  for (size_t index = 0; index < differences.size(); ++index)
    differences[index] = values[index + 1] - values[index];
  write_column(differences, writer);
}

Column read_difference_column(size_t size, BitReader& reader) {
  if (size == 0) return {};
  Column values(size, decode_zigzag(reader.read_number()));
  const Column differences = read_column(size - 1, reader);
  std::inclusive_scan(differences.begin(), differences.end(), values.begin() + 1, std::plus(), values[0]);
  return values;
}

double estimate_column_bits(ColumnView values) { return values.empty() ? 0 : Sample(values).estimate_bits(); }

double estimate_difference_column_bits(ColumnView values) {
  if (values.size() < 2) return 0;
  return Sample(values.size() - 1, [&](size_t index) { return values[index + 1] - values[index]; })
      .estimate_bits();
}

}  // namespace callcap::codec

#include "codec/column_coder.h"

#include <numeric>

#include "codec/column_sample.h"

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
CALLCAP_ALWAYS_INLINE Plan plan_rice_code(ColumnView values, uint32_t base, uint32_t typical_value) {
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

CALLCAP_ALWAYS_INLINE Plan plan_dense_code(ColumnView values, const ColumnSample& sample) {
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

CALLCAP_ALWAYS_INLINE Plan plan_code(ColumnView values, bool allows_sparse) {
  uint32_t varying_bits = 0;
  for (const uint32_t value : values) varying_bits |= value ^ values[0];
  if (varying_bits == 0) return {Code::kUniform, values[0], 0};
  const ColumnSample sample(values.size(), [&](size_t index) { return values[index]; });
  const uint32_t median = sample.get_median();
  uint32_t exception_count = 0;
  for (const uint32_t value : values) exception_count += value != median;
  if (allows_sparse && exception_count <= values.size() / 4) return {Code::kSparse, median, exception_count};
  return plan_dense_code(values, sample);
}

CALLCAP_ALWAYS_INLINE void write_uniform_values(ColumnView values, const Plan plan, BitWriter& writer) {
  writer.write_number(plan.parameter);
  if (plan.parameter == 0) return;
  const UniformCode code(plan.parameter);
  writer.write_strings(values.size(), [=](size_t index) {
    const uint64_t offset = values[index] - plan.base;
    const uint64_t excess = offset - std::min<uint64_t>(offset, code.short_count);
    return BitString{(offset - excess + excess / 2) | excess % 2 << code.short_bits,
                     code.short_bits + (offset >= code.short_count)};
  });
}

// This function and the next take and return the reader by value, which keeps it in registers.
CALLCAP_ALWAYS_INLINE BitReader read_uniform_values(MutableColumnView values, BitReader reader) {
  const uint32_t maximum = reader.read_number();
  if (maximum == 0) return reader;
  const UniformCode code(maximum);
  for (uint32_t& value : values) {
    const uint64_t bits = reader.peek_bits();
    const uint32_t prefix = get_low_bits(bits, code.short_bits);
    const uint32_t is_long = prefix >= code.short_count;
    value += 2 * prefix - std::min(prefix, code.short_count) + (bits >> code.short_bits & is_long);
    reader.skip_bits(code.short_bits + is_long);
  }
  return reader;
}

template <Code kCode>
CALLCAP_ALWAYS_INLINE void write_rice_values(ColumnView values, const Plan plan, BitWriter& writer) {
  writer.write_bits(plan.parameter, kRiceParameterBits);
  writer.write_strings(values.size(), [=](size_t index) {
    const uint32_t coded = get_rice_value(kCode, values[index] - plan.base);
    const uint32_t quotient = coded >> plan.parameter;
    if (quotient >= kEscapeQuotient) [[unlikely]] {
      const BitString number = encode_number(coded);
      return BitString{number.value << kEscapeQuotient, number.count + kEscapeQuotient};
    }
    const uint64_t remainder = get_low_bits(coded, plan.parameter);
    return BitString{(remainder << 1 | 1) << quotient, quotient + 1 + plan.parameter};
  });
}

template <Code kCode>
CALLCAP_ALWAYS_INLINE BitReader read_rice_values(MutableColumnView values, BitReader reader) {
  const unsigned low_bits = reader.read_bits(kRiceParameterBits);
  for (uint32_t& value : values) {
    const uint64_t bits = reader.peek_bits();
    const uint32_t quotient = std::countr_zero(bits);
    uint32_t coded = 0;
    if (quotient < kEscapeQuotient) [[likely]] {
      coded = quotient << low_bits | get_low_bits(bits >> (quotient + 1), low_bits);
      reader.skip_bits(quotient + 1 + low_bits);
    } else {
      reader.skip_bits(kEscapeQuotient);
      coded = reader.read_number();
    }
    value += kCode == Code::kTwoSidedRice ? decode_zigzag(coded) : coded;
  }
  return reader;
}

// Writes the column, except for the values of a sparse one.
CALLCAP_MULTIVERSIONED Plan write_plan_and_values(ColumnView values, bool allows_sparse, BitWriter& writer) {
  if (values.size() <= 1) {
    if (!values.empty()) writer.write_number(encode_zigzag(values[0]));
    return {};
  }
  const Plan plan = plan_code(values, allows_sparse);
  writer.write_number(encode_zigzag(plan.base));
  writer.write_bits(static_cast<uint8_t>(plan.code), 2);
  if (plan.code == Code::kUniform) write_uniform_values(values, plan, writer);
  if (plan.code == Code::kOneSidedRice) write_rice_values<Code::kOneSidedRice>(values, plan, writer);
  if (plan.code == Code::kTwoSidedRice) write_rice_values<Code::kTwoSidedRice>(values, plan, writer);
  return plan;
}

CALLCAP_MULTIVERSIONED void write_sparse_values(ColumnView values, const Plan plan, BitWriter& writer) {
  Column run_lengths(plan.parameter);
  Column offsets(plan.parameter);
  for (size_t exception = 0; exception < plan.parameter; ++exception) {
    const size_t run_length = count_leading_values(values, plan.base);
    run_lengths[exception] = static_cast<uint32_t>(run_length);
    offsets[exception] = values[run_length] - plan.base;
    values = values.subspan(run_length + 1);
  }
  writer.write_number(plan.parameter);
  write_plan_and_values(run_lengths, false, writer);
  write_plan_and_values(offsets, false, writer);
}

// Fills a sparse column with its base.
CALLCAP_MULTIVERSIONED Code read_plan_and_values(MutableColumnView values, BitReader& reader) {
  if (values.empty()) return Code::kUniform;
  const uint32_t base = decode_zigzag(reader.read_number());
  for (uint32_t& value : values) value = base;
  if (values.size() == 1) return Code::kUniform;
  const auto code = static_cast<Code>(reader.read_bits(2));
  if (code == Code::kUniform) reader = read_uniform_values(values, reader);
  if (code == Code::kOneSidedRice) reader = read_rice_values<Code::kOneSidedRice>(values, reader);
  if (code == Code::kTwoSidedRice) reader = read_rice_values<Code::kTwoSidedRice>(values, reader);
  return code;
}

void read_sparse_values(MutableColumnView values, BitReader& reader) {
  const size_t exception_count = reader.read_number();
  if (exception_count > values.size()) return reader.set_failed();
  Column run_lengths(exception_count);
  Column offsets(exception_count);
  if (read_plan_and_values(run_lengths, reader) == Code::kSparse ||
      read_plan_and_values(offsets, reader) == Code::kSparse) {
    return reader.set_failed();
  }
  for (size_t exception = 0, index = 0; exception < exception_count; ++exception, ++index) {
    index += run_lengths[exception];
    if (index >= values.size()) return reader.set_failed();
    values[index] += offsets[exception];
  }
}

CALLCAP_MULTIVERSIONED void compute_differences(ColumnView values, uint32_t* __restrict differences) {
  for (size_t index = 1; index < values.size(); ++index)
    differences[index - 1] = values[index] - values[index - 1];
}

}  // namespace

void write_column(ColumnView values, BitWriter& writer) {
  const Plan plan = write_plan_and_values(values, true, writer);
  if (plan.code == Code::kSparse) write_sparse_values(values, plan, writer);
}

void read_column(MutableColumnView values, BitReader& reader) {
  if (read_plan_and_values(values, reader) == Code::kSparse) read_sparse_values(values, reader);
}

void write_difference_column(ColumnView values, BitWriter& writer) {
  if (values.empty()) return;
  writer.write_number(encode_zigzag(values[0]));
  Column differences(values.size() - 1);
  compute_differences(values, differences.data());
  write_column(differences, writer);
}

void read_difference_column(MutableColumnView values, BitReader& reader) {
  if (values.empty()) return;
  values[0] = decode_zigzag(reader.read_number());
  read_column(values.subspan(1), reader);
  std::inclusive_scan(values.begin(), values.end(), values.begin());
}

}  // namespace callcap::codec

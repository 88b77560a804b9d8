#include "store/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <map>

#include "base/status.h"

namespace callcap {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;
// The CPU does not prefetch more sequential reads than this, so further inputs are read one after the other.
constexpr size_t kMaxInterleavedInputCount = 24;

// One coefficient per chunk, with which the pieces of a stripe sum to 0.
using Equation = std::array<uint8_t, kMaxChunkCount>;

// The coefficients are 1, base, base^2 and so on.
Equation make_power_equation(uint8_t base, size_t count) {
  Equation equation = {1};
  for (size_t index = 1; index < count; ++index) equation[index] = gf_mul(equation[index - 1], base);
  return equation;
}

// The equations of the groups come first, so that a solution prefers them.
std::vector<Equation> make_equations(const ErasureCode& code) {
  std::vector<Equation> equations(code.group_count);
  if (code.group_count == 0) {
    for (size_t row = 0; row < code.chunk_count - code.data_count; ++row)
      equations.emplace_back(make_power_equation(1 << row, code.data_count))[code.data_count + row] = 1;
    return equations;
  }
  for (size_t index = 0; index < code.chunk_count; ++index) equations[index % code.group_count][index] = 1;
  for (size_t row = 1; row <= kGlobalParityCount; ++row)
    equations.push_back(make_power_equation(1 << row, code.chunk_count));
  return equations;
}

// Gauss-Jordan elimination. Returns, by chunk index, the coefficients with which the `available` pieces sum
// to each other piece that they determine.
std::map<size_t, Equation> solve_equations(const ErasureCode& code, const ChunkSet& available) {
  std::vector<Equation> equations = make_equations(code);
  std::vector<size_t> pivot_indexes;
  std::vector<size_t> free_indexes;
  for (size_t index = 0; index < code.chunk_count; ++index) {
    if (available[index]) continue;
    const auto pivot = equations.begin() + pivot_indexes.size();
    const auto row =
        std::find_if(pivot, equations.end(), [&](const Equation& other) { return other[index]; });
    if (row == equations.end()) {
      free_indexes.push_back(index);
      continue;
    }
    std::rotate(pivot, row, row + 1);
    pivot_indexes.push_back(index);
    const std::span coefficients = std::span(*pivot).first(code.chunk_count);
    const uint8_t inverse = gf_inv(coefficients[index]);
    for (uint8_t& coefficient : coefficients) coefficient = gf_mul(coefficient, inverse);
    for (Equation& other : equations) {
      const uint8_t factor = other[index];
      if (&other == &*pivot || factor == 0) continue;
      for (size_t column = 0; column < code.chunk_count; ++column)
        other[column] ^= gf_mul(factor, coefficients[column]);
    }
  }
  std::map<size_t, Equation> solutions;
  for (size_t row = 0; row < pivot_indexes.size(); ++row) {
    if (std::ranges::none_of(free_indexes, [&](size_t index) { return equations[row][index]; }))
      solutions[pivot_indexes[row]] = equations[row];
  }
  return solutions;
}

// The number of further losses that the count of equations allows for, which is negative if there are too
// few.
int count_spare_equations(const ErasureCode& code, const ChunkSet& available) {
  int count = code.group_count == 0 ? code.chunk_count - code.data_count : kGlobalParityCount;
  ChunkSet incomplete_groups;
  for (size_t index = 0; index < code.chunk_count; ++index) {
    if (available[index]) continue;
    count -= code.group_count == 0 || incomplete_groups[index % code.group_count];
    if (code.group_count > 0) incomplete_groups.set(index % code.group_count);
  }
  return count + (code.group_count > 0 && incomplete_groups.none());
}

void multiply_pieces(uint8_t* rows, std::span<uint8_t*> inputs, std::span<uint8_t*> outputs, size_t size) {
  Bytes tables(kTableBytesPerCoefficient * inputs.size() * outputs.size());
  ec_init_tables(inputs.size(), outputs.size(), rows, tables.data());
  if (inputs.size() <= kMaxInterleavedInputCount)
    return ec_encode_data(size, inputs.size(), outputs.size(), tables.data(), inputs.data(), outputs.data());
  for (uint8_t* output : outputs) std::fill_n(output, size, 0);
  for (size_t index = 0; index < inputs.size(); ++index)
    ec_encode_data_update(size, inputs.size(), outputs.size(), index, tables.data(), inputs[index],
                          outputs.data());
}

}  // namespace

bool is_code_valid(const ErasureCode& code) {
  if (code.group_count == 0) {
    return code.data_count > 0 && code.data_count <= std::min(kMaxUngroupedDataCount, code.chunk_count) &&
           code.chunk_count - code.data_count <= kMaxUngroupedParityCount;
  }
  const size_t group_size = code.chunk_count / code.group_count;
  return code.chunk_count <= kMaxChunkCount && group_size >= kMinParityGroupSize &&
         group_size <= kMaxParityGroupSize && code == make_grouped_code(code.group_count, group_size);
}

ChunkSet get_all_chunks(const ErasureCode& code) {
  return ~ChunkSet() >> (kMaxChunkCount - code.chunk_count);
}

ChunkSet get_group_chunks(const ErasureCode& code, size_t index) {
  const size_t step = std::max<size_t>(code.group_count, 1);
  ChunkSet chunks;
  for (size_t member = index % step; member < code.chunk_count; member += step) chunks.set(member);
  return chunks;
}

bool is_recoverable(const ErasureCode& code, const ChunkSet& available) {
  const int spare_count = count_spare_equations(code, available);
  // Only equations of groups can be dependent, and only if all are needed.
  if (spare_count != 0 || code.group_count == 0) return spare_count >= 0;
  return solve_equations(code, available).size() == (get_all_chunks(code) & ~available).count();
}

bool can_reconstruct(const ErasureCode& code, const ChunkSet& available, size_t index) {
  return (code.group_count > 0 && (get_group_chunks(code, index) & ~available).count() == 1) ||
         is_recoverable(code, available);
}

int count_tolerated_losses(const ErasureCode& code, const ChunkSet& available) {
  return is_recoverable(code, available) ? count_spare_equations(code, available) : -1;
}

void compute_parity(const ErasureCode& code, std::span<uint8_t*> pieces, size_t size) {
  const size_t first_global_index = code.data_count + code.group_count;
  if (first_global_index == code.chunk_count) return;
  const auto solutions = solve_equations(code, get_all_chunks({.chunk_count = code.data_count}));
  Bytes rows;
  for (size_t index = first_global_index; index < code.chunk_count; ++index)
    std::copy_n(solutions.at(index).begin(), code.data_count, std::back_inserter(rows));
  multiply_pieces(rows.data(), pieces.first(code.data_count), pieces.subspan(first_global_index), size);
  // Each remaining piece is in another group, and is the sum of the rest of it.
  for (size_t index = code.data_count; index < first_global_index; ++index) {
    std::vector<uint8_t*> inputs;
    for (size_t member = index % code.group_count; member < code.chunk_count; member += code.group_count) {
      if (member != index) inputs.push_back(pieces[member]);
    }
    multiply_pieces(Bytes(inputs.size(), 1).data(), inputs, pieces.subspan(index, 1), size);
  }
}

void reconstruct_piece(const ErasureCode& code, std::span<const CodedPiece> sources, size_t index,
                       uint8_t* destination) {
  ChunkSet available;
  for (const CodedPiece& source : sources) available.set(source.index);
  const Equation solution = solve_equations(code, available).at(index);
  std::vector<uint8_t*> inputs;
  Bytes coefficients;
  for (const CodedPiece& source : sources) {
    CALLCAP_CHECK(source.bytes.size() == sources[0].bytes.size());
    if (solution[source.index] == 0) continue;
    inputs.push_back(const_cast<uint8_t*>(source.bytes.data()));
    coefficients.push_back(solution[source.index]);
  }
  multiply_pieces(coefficients.data(), inputs, {&destination, 1}, sources[0].bytes.size());
}

}  // namespace callcap

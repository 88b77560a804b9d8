#include "store/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/status.h"

namespace callcap {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;
// The CPU does not prefetch more sequential reads than this, so further inputs are read one after the other.
constexpr size_t kMaxInterleavedInputCount = 24;

// Row i holds the coefficients that give piece i from the data pieces.
Bytes make_generator_matrix(size_t data_count) {
  CALLCAP_CHECK(data_count >= 1 && data_count <= kMaxDataCount);
  Bytes matrix((data_count + kMaxParityCount) * data_count);
  gf_gen_rs_matrix(matrix.data(), data_count + kMaxParityCount, data_count);
  return matrix;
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

// Returns the factors with which `sources` sum to piece `index`. Only the parity sources contain the absent
// data pieces, which gives a system of at most kMaxParityCount equations for their factors.
Bytes solve_coefficients(std::span<const CodedPiece> sources, size_t index) {
  const size_t data_count = sources.size();
  const Bytes generator = make_generator_matrix(data_count);
  const auto get_element = [&](size_t row, size_t column) { return generator[row * data_count + column]; };
  std::vector<size_t> parity_positions;
  std::vector<size_t> absent_indexes;
  for (size_t position = 0; position < data_count; ++position) {
    if (sources[position].index >= data_count) parity_positions.push_back(position);
    if (std::ranges::count(sources, position, &CodedPiece::index) == 0) absent_indexes.push_back(position);
  }
  const size_t absent_count = absent_indexes.size();
  CALLCAP_CHECK(parity_positions.size() == absent_count);
  Bytes matrix;
  for (const size_t position : parity_positions) {
    for (const size_t column : absent_indexes) matrix.push_back(get_element(sources[position].index, column));
  }
  Bytes inverse(matrix.size());
  CALLCAP_CHECK(gf_invert_matrix(matrix.data(), inverse.data(), absent_count) == 0);

  Bytes coefficients(data_count);
  for (size_t row = 0; row < absent_count; ++row) {
    for (size_t column = 0; column < absent_count; ++column) {
      coefficients[parity_positions[column]] ^=
          gf_mul(get_element(index, absent_indexes[row]), inverse[row * absent_count + column]);
    }
  }
  for (size_t position = 0; position < data_count; ++position) {
    const size_t column = sources[position].index;
    if (column >= data_count) continue;
    coefficients[position] = get_element(index, column);
    for (const size_t parity : parity_positions)
      coefficients[position] ^= gf_mul(coefficients[parity], get_element(sources[parity].index, column));
  }
  return coefficients;
}

}  // namespace

void compute_parity(std::span<uint8_t*> pieces, size_t data_count, size_t size) {
  CALLCAP_CHECK(pieces.size() - data_count <= kMaxParityCount);
  if (pieces.size() == data_count) return;
  Bytes generator = make_generator_matrix(data_count);
  multiply_pieces(&generator[data_count * data_count], pieces.first(data_count), pieces.subspan(data_count),
                  size);
}

void reconstruct_piece(std::span<const CodedPiece> sources, size_t index, uint8_t* destination) {
  std::vector<uint8_t*> inputs;
  for (const CodedPiece& source : sources) {
    CALLCAP_CHECK(source.bytes.size() == sources[0].bytes.size());
    inputs.push_back(const_cast<uint8_t*>(source.bytes.data()));
  }
  Bytes coefficients = solve_coefficients(sources, index);
  multiply_pieces(coefficients.data(), inputs, {&destination, 1}, sources[0].bytes.size());
}

}  // namespace callcap

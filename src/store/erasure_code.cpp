#include "store/erasure_code.h"

#include <isa-l/erasure_code.h>

#include "base/status.h"

namespace callcap {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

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
  ec_encode_data(size, inputs.size(), outputs.size(), tables.data(), inputs.data(), outputs.data());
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
  const size_t data_count = sources.size();
  const Bytes generator = make_generator_matrix(data_count);
  Bytes source_rows;
  std::vector<uint8_t*> inputs;
  for (const CodedPiece& source : sources) {
    CALLCAP_CHECK(source.bytes.size() == sources[0].bytes.size());
    const ByteView row = ByteView(generator).subspan(source.index * data_count, data_count);
    source_rows.insert(source_rows.end(), row.begin(), row.end());
    inputs.push_back(const_cast<uint8_t*>(source.bytes.data()));
  }
  Bytes inverse(source_rows.size());
  CALLCAP_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), data_count) == 0);

  Bytes coefficients(data_count);
  for (size_t row = 0; row < data_count; ++row) {
    for (size_t column = 0; column < data_count; ++column) {
      coefficients[column] ^= gf_mul(generator[index * data_count + row], inverse[row * data_count + column]);
    }
  }
  multiply_pieces(coefficients.data(), inputs, {&destination, 1}, sources[0].bytes.size());
}

}  // namespace callcap

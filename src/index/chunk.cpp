#include "index/chunk.h"

#include "cluster/compression.h"
#include "fragment/byte_stream.h"
#include "index/record_codec.h"

namespace callcap {
namespace {

constexpr uint64_t kMaxChunkSize = uint64_t{1} << 31;
// The first bytes of the chunks that are no zstd frame.
constexpr char kRecordCodecMarker = 1;
constexpr char kFieldCodecMarker = 2;

bool is_coded_chunk(std::string_view chunk) {
  return chunk.starts_with(kFieldCodecMarker) || chunk.starts_with(kRecordCodecMarker);
}

bool decode_chunk(std::string_view chunk, std::string& values) {
  if (chunk.starts_with(kFieldCodecMarker)) return decode_row_fields(chunk.substr(1), values);
  ByteReader reader(as_bytes(chunk.substr(1)));
  reader.read_varint();  // The last minute.
  reader.read_varint();  // The number of seals.
  return !reader.has_failed() && decode_records(as_text(reader.get_remaining()), values);
}

}  // namespace

pb::RowDigest make_row_digest(std::string_view key, std::string_view values) {
  pb::RowDigest digest;
  digest.set_key(key.data(), key.size());
  digest.set_digest(hash_text(values));
  return digest;
}

std::string make_chunk_key(const pb::RowDigest& digest) {
  return get_table(digest.key()) == Table::kLegs ? digest.key() + encode_key_integer(digest.digest())
                                                 : digest.key();
}

std::string_view get_chunk_row_key(std::string_view chunk_key) {
  return get_table(chunk_key) == Table::kLegs ? chunk_key.substr(0, kLegKeySize) : chunk_key;
}

pb::RowDigest get_chunk_digest(std::string_view chunk_key, std::string_view chunk) {
  if (get_table(chunk_key) != Table::kLegs) {
    // A malformed chunk gets the digest of an empty row, which matches no chunk of a peer.
    std::string values;
    return make_row_digest(chunk_key, decompress_chunk(chunk_key, chunk, values).ok() ? values : "");
  }
  pb::RowDigest digest;
  digest.set_key(chunk_key.data(), kLegKeySize);
  digest.set_digest(decode_key_integer(chunk_key, kLegKeySize));
  return digest;
}

std::string compress_chunk(std::string_view key, std::string_view values,
                           decltype(&encode_row_fields) encode) {
  if (get_table(key) != Table::kLegs) return compress_frame(values);
  std::string chunk(1, kFieldCodecMarker);
  std::string decoded;
  const bool is_exact = encode(values, chunk) && decode_chunk(chunk, decoded) && decoded == values;
  return is_exact ? chunk : compress_frame(values);
}

Status decompress_chunk(std::string_view chunk_key, std::string_view chunk, std::string& values) {
  const size_t offset = values.size();
  const bool is_valid =
      is_coded_chunk(chunk) && get_table(chunk_key) == Table::kLegs
          ? decode_chunk(chunk, values) && hash_text(std::string_view(values).substr(offset)) ==
                                               decode_key_integer(chunk_key, kLegKeySize)
          : decompress_frame(chunk, kMaxChunkSize, values);
  return is_valid ? absl::OkStatus() : absl::DataLossError("an index chunk is malformed");
}

bool decompress_copied_chunk(const pb::RowDigest& copy, std::string& values) {
  const size_t offset = values.size();
  return decompress_chunk(make_chunk_key(copy), copy.chunk(), values).ok() &&
         hash_text(std::string_view(values).substr(offset)) == copy.digest();
}

}  // namespace callcap

#include "index/chunk.h"

#include "cluster/compression.h"
#include "index/record_codec.h"

namespace callcap {
namespace {

constexpr uint64_t kMaxChunkSize = uint64_t{1} << 31;
// The first byte of a chunk that is no zstd frame.
constexpr char kRecordCodecMarker = 1;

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

std::string compress_chunk(std::string_view key, std::string_view values) {
  std::string chunk(1, kRecordCodecMarker);
  return get_table(key) == Table::kLegs && encode_records(values, chunk) ? chunk : compress_frame(values);
}

Status decompress_chunk(std::string_view chunk_key, std::string_view chunk, std::string& values) {
  const size_t offset = values.size();
  const bool is_valid =
      chunk.starts_with(kRecordCodecMarker) && get_table(chunk_key) == Table::kLegs
          ? decode_records(chunk.substr(1), values) && hash_text(std::string_view(values).substr(offset)) ==
                                                           decode_key_integer(chunk_key, kLegKeySize)
          : decompress_frame(chunk, kMaxChunkSize, values);
  return is_valid ? absl::OkStatus() : absl::DataLossError("an index chunk is malformed");
}

}  // namespace callcap

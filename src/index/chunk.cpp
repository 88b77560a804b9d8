#include "index/chunk.h"

#include "cluster/compression.h"
#include "fragment/byte_stream.h"

namespace callcap {
namespace {

constexpr uint64_t kMaxChunkSize = uint64_t{1} << 31;
// The first byte of a chunk that is no zstd frame.
constexpr char kRecordCodecMarker = 1;

// Returns the range code of a chunk that is no zstd frame.
std::optional<std::string_view> find_coded_records(std::string_view chunk) {
  if (!chunk.starts_with(kRecordCodecMarker)) return std::nullopt;
  ByteReader reader(as_bytes(chunk.substr(1)));
  reader.read_varint();  // The last minute.
  reader.read_varint();  // The number of seals.
  return reader.has_failed() ? std::nullopt : std::optional(as_text(reader.get_remaining()));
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

std::string compress_chunk(std::string_view key, std::string_view values, decltype(&encode_records) encode) {
  if (get_table(key) != Table::kLegs) return compress_frame(values);
  Timestamp last_time = 0;
  uint64_t seal_count = 0;
  for (const std::string_view value : split_values(values)) {
    const RecordHeader header = read_record_header(value);
    last_time = std::max(last_time, header.time);
    seal_count += header.fact == pb::Record::kSeal;
  }
  std::string chunk(1, kRecordCodecMarker);
  append_varint(chunk, last_time / kMinute);
  append_varint(chunk, seal_count);
  const size_t header_size = chunk.size();
  std::string decoded;
  const bool is_exact = encode(values, chunk) &&
                        decode_records(std::string_view(chunk).substr(header_size), decoded) &&
                        decoded == values;
  return is_exact ? chunk : compress_frame(values);
}

Status decompress_chunk(std::string_view chunk_key, std::string_view chunk, std::string& values) {
  const size_t offset = values.size();
  const std::optional<std::string_view> coded = find_coded_records(chunk);
  const bool is_valid =
      coded && get_table(chunk_key) == Table::kLegs
          ? decode_records(*coded, values) && hash_text(std::string_view(values).substr(offset)) ==
                                                  decode_key_integer(chunk_key, kLegKeySize)
          : decompress_frame(chunk, kMaxChunkSize, values);
  return is_valid ? absl::OkStatus() : absl::DataLossError("an index chunk is malformed");
}

}  // namespace callcap

#include "index/chunk.h"

#include <zstd.h>

namespace callcap {
namespace {

constexpr int kCompressionLevel = 1;
constexpr uint64_t kMaxChunkSize = uint64_t{1} << 31;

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
    return make_row_digest(chunk_key, decompress_chunk(chunk, values).ok() ? values : "");
  }
  pb::RowDigest digest;
  digest.set_key(chunk_key.data(), kLegKeySize);
  digest.set_digest(decode_key_integer(chunk_key, kLegKeySize));
  return digest;
}

std::string compress_chunk(std::string_view values) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  std::string chunk(ZSTD_compressBound(values.size()), '\0');
  const size_t size = ZSTD_compressCCtx(context.get(), chunk.data(), chunk.size(), values.data(),
                                        values.size(), kCompressionLevel);
  CALLCAP_CHECK(!ZSTD_isError(size));
  chunk.resize(size);
  return chunk;
}

Status decompress_chunk(std::string_view chunk, std::string& values) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  if (const uint64_t size = ZSTD_getFrameContentSize(chunk.data(), chunk.size()); size <= kMaxChunkSize) {
    const size_t offset = values.size();
    values.resize(offset + size);
    if (ZSTD_decompressDCtx(context.get(), values.data() + offset, size, chunk.data(), chunk.size()) == size)
      return absl::OkStatus();
  }
  return absl::DataLossError("an index chunk is not a valid zstd frame");
}

}  // namespace callcap

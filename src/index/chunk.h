#pragma once

#include "index/row.h"

// A chunk is the stored form of a canonical set of values. A leg row has any number of chunks, and any other
// row has one.
namespace callcap {

pb::RowDigest make_row_digest(std::string_view key, std::string_view values);

std::string make_chunk_key(const pb::RowDigest& digest);
std::string_view get_chunk_row_key(std::string_view chunk_key);
pb::RowDigest get_chunk_digest(std::string_view chunk_key, std::string_view chunk);

std::string compress_chunk(std::string_view key, std::string_view values);
// Appends the values of `chunk` to `values`.
Status decompress_chunk(std::string_view chunk_key, std::string_view chunk, std::string& values);

struct ChunkSummary {
  Timestamp last_time = 0;  // In the minute of its latest record.
  std::string seals;
};

// Decodes as little of a leg's chunk as it can, and does not verify its digest.
std::optional<ChunkSummary> summarize_chunk(std::string_view chunk);

}  // namespace callcap

#pragma once

#include <map>

#include "index/field_codec.h"
#include "index/row.h"

// A chunk is the stored form of a canonical set of values. A leg row has any number of chunks, and any other
// row has one.
namespace callcap {

using ChunksByKey = std::map<std::string, std::string>;  // By make_chunk_key.

pb::RowDigest make_row_digest(std::string_view key, std::string_view values);

std::string make_chunk_key(const pb::RowDigest& digest);
std::string_view get_chunk_row_key(std::string_view chunk_key);
pb::RowDigest get_chunk_digest(std::string_view chunk_key, std::string_view chunk);

// Uses the result of `encode` only if it decodes to `values`, and otherwise zstd. Every replica computes the
// same chunk, so a fault of the coder would destroy all copies.
std::string compress_chunk(std::string_view key, std::string_view values,
                           decltype(&encode_row_fields) encode = encode_row_fields);
// Appends the values of `chunk` to `values`.
Status decompress_chunk(std::string_view chunk_key, std::string_view chunk, std::string& values);
// As decompress_chunk, for `copy.chunk()`. Returns false unless the values have `copy.digest()`.
bool decompress_copied_chunk(const pb::RowDigest& copy, std::string& values);

}  // namespace callcap

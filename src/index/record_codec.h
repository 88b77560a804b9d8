#pragma once

#include <optional>

#include "index/record_fields.h"

// Lossless compression of the values of a leg row. See docs/formats/index.md#chunks.
namespace callcap {

// Returns the fields of `values` in the order of coding, or nothing if decode_records could not restore them.
std::optional<std::vector<RecordField>> list_coded_fields(std::string_view values);
// Appends to `output`. Returns false if list_coded_fields refuses `values`.
bool encode_records(std::string_view values, std::string& output);
// Appends to `values`. Malformed `input` gives false or other values.
bool decode_records(std::string_view input, std::string& values);

}  // namespace callcap

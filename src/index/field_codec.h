#pragma once

#include <string>

// Lossless compression of the values of a leg row. See docs/formats/index.md#chunks.
namespace callcap {

// Appends to `output`, or returns false. Only canonical `values` whose varints have their shortest form
// decode to the same bytes.
bool encode_row_fields(std::string_view values, std::string& output);
// Appends to `values`. Malformed `input` gives false or other values.
bool decode_row_fields(std::string_view input, std::string& values);

}  // namespace callcap

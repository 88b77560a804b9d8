#pragma once

#include <string>

// The range code of the leg rows that release 0.5.0 stored. See docs/formats/index.md#chunks.
namespace callcap {

// Appends to `values`. Malformed `input` gives false or other values.
bool decode_records(std::string_view input, std::string& values);

}  // namespace callcap

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace callcap {

// Returns one zstd frame, at the fastest regular level.
std::string compress_frame(std::string_view content);
// Appends the content of `frame` to `output`. Returns false if it is malformed or exceeds `max_size`.
bool decompress_frame(std::string_view frame, uint64_t max_size, std::string& output);

}  // namespace callcap

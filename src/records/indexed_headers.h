#pragma once

#include <absl/strings/ascii.h>

#include <string>

namespace callcap {

// Returns "NAME=VALUE" as in LegRecord.indexed_headers. Searches use the same form, so they ignore the case
// of the name, the kind of whitespace, and the end of a long value.
inline std::string make_indexed_header(std::string_view name, std::string_view value) {
  constexpr size_t kMaxValueSize = 256;
  std::string normalized(value);
  for (char& character : normalized) {
    if (absl::ascii_iscntrl(character)) character = ' ';
  }
  absl::RemoveExtraAsciiWhitespace(&normalized);
  return absl::AsciiStrToLower(std::string(name)) + '=' + normalized.substr(0, kMaxValueSize);
}

}  // namespace callcap

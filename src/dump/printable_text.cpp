#include "dump/printable_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace callcap {

std::string make_printable(std::string_view text) {
  std::string result;
  for (const unsigned char byte : text) {
    if (absl::ascii_isprint(byte)) {
      result.push_back(static_cast<char>(byte));
    } else {
      result += fmt::format("\\x{:02x}", byte);
    }
  }
  return result;
}

}  // namespace callcap

#include "base/percent_encoding.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

namespace callcap {

std::string decode_percent(std::string_view text) {
  std::string decoded;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '%' && index + 2 < text.size() && absl::ascii_isxdigit(text[index + 1]) &&
        absl::ascii_isxdigit(text[index + 2])) {
      decoded += absl::HexStringToBytes({&text[index + 1], 2});
      index += 2;
    } else {
      decoded += text[index];
    }
  }
  return decoded;
}

std::string encode_percent(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_unreserved = absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
    encoded += is_unreserved ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

std::string encode_query(const std::map<std::string, std::string>& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) query += (query.empty() ? "" : "&") + name + '=' + encode_percent(value);
  }
  return query;
}

}  // namespace callcap

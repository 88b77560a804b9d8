#include "dump/printable_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <google/protobuf/stubs/common.h>

#include <nlohmann/json.hpp>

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

void escape_invalid_strings(nlohmann::ordered_json& json) {
  if (json.is_structured()) {
    for (nlohmann::ordered_json& element : json) escape_invalid_strings(element);
  }
  if (!json.is_string()) return;
  std::string escaped;
  for (std::string_view text = json.get_ref<const std::string&>(); !text.empty();) {
    const size_t valid_size =
        google::protobuf::internal::UTF8SpnStructurallyValid({text.data(), text.size()});
    escaped.append(text.substr(0, valid_size)).append(make_printable(text.substr(valid_size, 1)));
    text.remove_prefix(std::min(valid_size + 1, text.size()));
  }
  json = std::move(escaped);
}

}  // namespace callcap

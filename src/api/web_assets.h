#pragma once

#include <optional>
#include <string_view>

namespace callcap {

// Returns the content of the file `name` in web/, which is embedded at build time.
std::optional<std::string_view> find_web_asset(std::string_view name);

}  // namespace callcap

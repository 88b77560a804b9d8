#include "cli/config_file.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include "base/files.h"

namespace callcap {
namespace {

Status add_values(CLI::Option& option, const toml::node& node) {
  if (const toml::array* array = node.as_array()) {
    for (const toml::node& element : *array) RETURN_IF_ERROR(add_values(option, element));
    return absl::OkStatus();
  }
  if (!node.is_value())
    return absl::InvalidArgumentError("the value must be a string, number, boolean or array");
  std::ostringstream literal;
  literal << toml::node_view(node);
  option.add_result(node.value<std::string>().value_or(literal.str()));
  return absl::OkStatus();
}

Status apply_setting(CLI::App& command, std::string name, const toml::node& value) try {
  std::ranges::replace(name, '_', '-');
  CLI::Option* option = command.get_option_no_throw("--" + name);
  if (!option || !option->get_configurable()) {
    return absl::InvalidArgumentError(
        fmt::format("unknown option; `callcap {} --help` lists the options", command.get_name()));
  }
  if (!option->empty()) return absl::OkStatus();
  RETURN_IF_ERROR(add_values(*option, value));
  if (!option->empty()) option->run_callback();
  return absl::OkStatus();
} catch (const CLI::Error& error) {
  return absl::InvalidArgumentError(error.what());
}

}  // namespace

Status apply_config_file(CLI::App& command, const std::string& path) try {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  for (const auto& [key, value] : toml::parse(text)) {
    RETURN_IF_ERROR(add_context(apply_setting(command, std::string(key.str()), value),
                                fmt::format("{}:{}: {}", path, key.source().begin.line, key.str())));
  }
  return absl::OkStatus();
} catch (const toml::parse_error& error) {
  return absl::InvalidArgumentError(
      fmt::format("{}:{}: {}", path, error.source().begin.line, error.description()));
}

}  // namespace callcap

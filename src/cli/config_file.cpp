#include "cli/config_file.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>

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

// `names` has the options of the previous settings.
Status apply_setting(CLI::App& command, std::string name, const toml::node& value,
                     std::set<std::string>& names) try {
  std::ranges::replace(name, '_', '-');
  if (!names.insert(name).second)
    return absl::InvalidArgumentError("the option is also set with another spelling");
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

StatusOr<toml::table> parse_settings(const std::string& path, const std::string& text) try {
  return toml::parse(text);
} catch (const toml::parse_error& error) {
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  const size_t line_number = std::clamp<size_t>(error.source().begin.line, 1, lines.size());
  return absl::InvalidArgumentError(
      fmt::format("{}:{}: {:?} is not TOML, which has the form key = \"value\": {}", path, line_number,
                  lines[line_number - 1].substr(0, 80), error.description()));
}

Status apply_config_file(CLI::App& command, const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  ASSIGN_OR_RETURN(const toml::table settings, parse_settings(path, text));
  std::set<std::string> names;
  for (const auto& [key, value] : settings) {
    RETURN_IF_ERROR(add_context(apply_setting(command, std::string(key.str()), value, names),
                                fmt::format("{}:{}: {}", path, key.source().begin.line, key.str())));
  }
  return absl::OkStatus();
}

}  // namespace callcap

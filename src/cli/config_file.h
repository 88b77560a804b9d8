#pragma once

#include <toml++/toml.h>

#include "cli/command_line.h"

namespace callcap {

// `text` is the content of the file `path`.
StatusOr<toml::table> parse_settings(const std::string& path, const std::string& text);

// Sets the options of the parsed `command` from a TOML file, except those that the command line set. A key is
// an option's long name, with '-' or '_' between words.
Status apply_config_file(CLI::App& command, const std::string& path);

}  // namespace callcap

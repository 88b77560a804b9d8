#pragma once

#include "cli/command_line.h"

namespace callcap {

// Sets the options of the parsed `command` from a TOML file, except those that the command line set. A key is
// an option's long name, with '-' or '_' between words.
Status apply_config_file(CLI::App& command, const std::string& path);

}  // namespace callcap

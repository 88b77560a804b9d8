#pragma once

#include "base/time.h"
#include "cli/command_line.h"
#include "signaling/link_options.h"

// Options whose errors name the rejected value and the accepted form.
namespace callcap {

CLI::Option* add_size_option(CLI::App& command, const char* name, uint64_t& size, const char* description);

std::string format_duration_option(Duration duration);
CLI::Option* add_duration_option(CLI::App& command, const char* name, Duration& duration, Duration minimum,
                                 Duration maximum, const char* description);

// The option may be repeated or have comma-separated values.
CLI::Option* add_list_option(CLI::App& command, const char* name, std::vector<std::string>& values,
                             const char* type_name, const char* description);

// Accepts the values that match the regular expression `pattern`, which `expected_form` describes.
CLI::Validator make_pattern_validator(const char* pattern, const char* expected_form);

void add_sip_tls_port_option(CLI::App& command, std::vector<uint16_t>& ports);
CLI::Option* add_tls_key_log_option(CLI::App& command, std::vector<std::filesystem::path>& paths);
// Adds --link-header, --parent-header and --call-id-suffix.
void add_linking_options(CLI::App& command, LinkOptions& options);

}  // namespace callcap

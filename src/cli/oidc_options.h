#pragma once

#include "cli/command_line.h"
#include "oidc/oidc_options.h"

namespace callcap {

// `groups` gets the values of --oidc-group.
void add_oidc_options(CLI::App& command, OidcOptions& options, std::vector<std::string>& groups);
Status resolve_oidc_options(OidcOptions& options, const std::vector<std::string>& groups);

}  // namespace callcap

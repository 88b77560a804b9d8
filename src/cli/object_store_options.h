#pragma once

#include "cli/command_line.h"
#include "node/node_options.h"

namespace callcap {

// Declares the options that start with --object-store.
void add_object_store_options(CLI::App& command, NodeOptions& options);
// Completes them from the AWS_* environment variables, and validates them.
Status resolve_object_store_options(NodeOptions& options);

}  // namespace callcap

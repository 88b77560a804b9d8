#pragma once

namespace callcap {

class CommandLine;

// Commands that run or set up nodes.
void add_init_command(CommandLine& command_line);
void add_issue_certificate_command(CommandLine& command_line);
void add_cluster_command(CommandLine& command_line);

// Commands on capture files.

// Clients of the HTTP API.

}  // namespace callcap

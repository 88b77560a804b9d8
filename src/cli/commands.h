#pragma once

namespace callcap {

class CommandLine;

// Commands that run or set up nodes.
void add_init_command(CommandLine& command_line);
void add_issue_certificate_command(CommandLine& command_line);
void add_join_commands(CommandLine& command_line);
void add_node_commands(CommandLine& command_line);
void add_key_server_command(CommandLine& command_line);
void add_cluster_command(CommandLine& command_line);
void add_manual_commands(CommandLine& command_line);

// Commands on capture files.
void add_split_command(CommandLine& command_line);

// Clients of the HTTP API.
void add_fetch_command(CommandLine& command_line);
void add_show_command(CommandLine& command_line);
void add_search_command(CommandLine& command_line);
void add_stats_command(CommandLine& command_line);
void add_export_command(CommandLine& command_line);
void add_audio_command(CommandLine& command_line);
void add_dtmf_command(CommandLine& command_line);
void add_status_command(CommandLine& command_line);
void add_maintenance_command(CommandLine& command_line);
void add_retention_commands(CommandLine& command_line);
void add_login_command(CommandLine& command_line);
void add_rule_command(CommandLine& command_line);
void add_admin_commands(CommandLine& command_line);

}  // namespace callcap

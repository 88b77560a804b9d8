#pragma once

#include <span>

#include "local_cluster/layout.h"

namespace callcap {

// Returns the path by which iproute2 keeps the network namespace `name`.
std::filesystem::path get_namespace_path(const std::string& name);

// Runs `commands`, one per line, with iproute2 in `network_namespace`, or in the current one if that is
// empty.
Status run_ip_commands(const std::string& network_namespace, const std::string& commands);

// Starts `process` in its own session, appends its output to its log file and writes its PID file.
Status start_process(const LocalProcess& process);

bool is_process_running(const LocalProcess& process);

// Ends the processes that are running and waits for them. A node needs no orderly shutdown.
void kill_processes(std::span<const LocalProcess> processes);

}  // namespace callcap

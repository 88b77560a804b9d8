#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "cli/allocator_options.h"
#include "cli/command_line.h"
#include "cli/commands.h"

extern "C" {
const char* malloc_conf = "narenas:1";  // Options for jemalloc.
}

namespace {

void configure_allocator(int argument_count, char** arguments, char** /*environment*/) {
  const std::string_view command = argument_count > 1 ? arguments[1] : "";
  if (command == "node") malloc_conf = callcap::kNodeAllocatorOptions;
  if (command == "split") malloc_conf = callcap::kSplitAllocatorOptions;
}

// Runs before the initializers of shared libraries, which allocate.
[[gnu::section(".preinit_array"), gnu::used]] auto* const kConfigureAllocator = configure_allocator;

// Omits the other commands if `name` is a client command, because declaring them takes a tenth of its
// start-up.
void add_commands(callcap::CommandLine& command_line, const std::string& name) {
  // Clients of the HTTP API.
  for (const auto add_command :
       {callcap::add_fetch_command, callcap::add_show_command, callcap::add_search_command,
        callcap::add_stats_command, callcap::add_export_command, callcap::add_audio_command,
        callcap::add_dtmf_command, callcap::add_status_command, callcap::add_maintenance_command,
        callcap::add_retention_commands, callcap::add_login_command, callcap::add_rule_command,
        callcap::add_admin_commands}) {
    add_command(command_line);
    if (command_line.has_command(name)) return;
  }

  // Commands on capture files.
  callcap::add_split_command(command_line);

  // Commands that run or set up nodes.
  callcap::add_init_command(command_line);
  callcap::add_issue_certificate_command(command_line);
  callcap::add_join_commands(command_line);
  callcap::add_node_commands(command_line);
  callcap::add_cluster_command(command_line);
  callcap::add_manual_commands(command_line);
}

// OpenSSL assumes SSE4.1 wherever AES-NI exists. Only a virtual CPU model can violate that.
bool has_inconsistent_cpu_features() {
#ifdef __x86_64__
  return __builtin_cpu_supports("aes") && !__builtin_cpu_supports("sse4.1");
#else
  return false;
#endif
}

// Otherwise an output file could get the descriptor of a closed standard stream, and receive its messages.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // A write to a closed standard output still fails.
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  reserve_standard_descriptors();
  if (has_inconsistent_cpu_features()) {
    std::fputs(
        "callcap: the CPU has AES-NI without SSE4.1, which OpenSSL does not support; give the virtual "
        "machine both or neither\n",
        stderr);
    return 1;
  }
  callcap::CommandLine command_line;
  add_commands(command_line, argument_count > 1 ? arguments[1] : "");
  int exit_code = command_line.run_command(argument_count, arguments);
  if (std::fflush(stdout) != 0 || std::ferror(stdout)) {
    std::fputs("callcap: cannot write to standard output\n", stderr);
    exit_code = 1;
  }
  // Skips the libraries' exit handlers, which only free memory.
  std::fflush(nullptr);
  std::quick_exit(exit_code);
}

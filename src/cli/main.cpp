#include "cli/command_line.h"
#include "cli/commands.h"

// Options for jemalloc. Packet buffers are reused once per slice, so freed memory is kept for many slices,
// for requests of any size, instead of being returned to the kernel and faulted in again
// (journal/transport.md). Huge pages save page faults and TLB misses (journal/cpu-per-observation.md).
extern "C" {
const char* malloc_conf =
    "narenas:2,oversize_threshold:0,dirty_decay_ms:120000,lg_extent_max_active_fit:20,thp:always,metadata_"
    "thp:auto";
}

int main(int argument_count, char** arguments) {
  callcap::CommandLine command_line;
  // Clients of the HTTP API.
  callcap::add_fetch_command(command_line);
  callcap::add_show_command(command_line);
  callcap::add_search_command(command_line);
  callcap::add_audio_command(command_line);
  callcap::add_status_command(command_line);
  callcap::add_admin_commands(command_line);

  // Commands on capture files.
  callcap::add_split_command(command_line);

  // Commands that run or set up nodes.
  callcap::add_init_command(command_line);
  callcap::add_issue_certificate_command(command_line);
  callcap::add_node_commands(command_line);
  callcap::add_cluster_command(command_line);
  callcap::add_manual_commands(command_line);

  return command_line.run_command(argument_count, arguments);
}

#pragma once

#include "cli/client_command.h"

namespace callcap {

struct DownloadOptions {
  std::string call_id;
  std::string output;
  bool waits = false;

  void add_options(CLI::App& command) {
    add_call_id_argument(command, call_id);
    command
        .add_option("-o,--output", output,
                    "Output file, or - for standard output (default: named by the call's id)")
        ->type_name("FILE");
    command.add_flag("--wait", waits, "Wait until the call is sealed");
  }
};

// What a capture file holds.
struct ContentOptions {
  std::string format = "pcapng";
  bool deduplicates = false;
  bool is_signaling_only = false;
  bool omits_payload = false;
  std::string peer;  // This field and the next two are not set by add_options.
  bool is_provisional = false;
  bool includes_related = false;

  void add_options(CLI::App& command);
  QueryParameters make_parameters() const;
};

// Writes one resource of a call to a file, reports on standard error, and returns the exit code.
StatusOr<int> download_file(const ApiClient& client, const DownloadOptions& options,
                            const std::string& format, const QueryParameters& parameters);

// Downloads the search results `calls`, several at a time and with progress. Returns the exit code of the
// last call that was not fetched, or 0.
StatusOr<int> download_calls(const ApiClient& client, const Json& calls, const std::string& output_directory,
                             const ContentOptions& content);

}  // namespace callcap

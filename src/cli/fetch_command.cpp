#include <fmt/core.h>

#include "cli/call_download.h"
#include "cli/client_command.h"
#include "cli/commands.h"

namespace callcap {

void add_fetch_command(CommandLine& command_line) {
  struct Options : DownloadOptions {
    ContentOptions content;
    bool is_withheld = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command("fetch", "Download one call's packets as a capture file");
  options->add_options(command);
  options->content.add_options(command);
  command
      .add_option("--peer", options->content.peer,
                  "Keep only what this peer sent or received, without node names")
      ->type_name("IP[/PREFIX]")
      ->check(check_ip_prefix);
  command.add_flag("--provisional", options->content.is_provisional,
                   "If the call is not yet sealed, write what is stored so far");
  command
      .add_flag("--withheld", options->is_withheld,
                "Instead of the dump, write the packets that were withheld from it (pcapng only)")
      ->excludes("--signaling-only", "--no-payload", "--peer", "--provisional");
  command
      .add_flag("--with-related", options->content.includes_related,
                "Add the packets of the related calls, and label the file as no dump (pcapng only)")
      ->excludes("--peer", "--withheld");
  command.footer(
      "Exit codes: 0 sealed, 1 unavailable or other error, 2 invalid arguments, 3 not yet sealed, 4 not "
      "found,\n"
      "5 not captured, 6 multiple matches.\n\nExample: callcap fetch CALL_ID -o - | wireshark -k -i -");
  set_client_action(command_line, command, [options](const ApiClient& client) -> StatusOr<int> {
    if ((options->is_withheld || options->content.includes_related) && options->content.format != "pcapng")
      return report_argument_error(absl::InvalidArgumentError(
          fmt::format("{} needs --format pcapng, whose comment marks the file as no dump",
                      options->is_withheld ? "--withheld" : "--with-related")));
    return download_file(client, *options, options->is_withheld ? "withheld.pcapng" : options->content.format,
                         options->content.make_parameters());
  });
}

void add_audio_command(CommandLine& command_line) {
  struct Options : DownloadOptions {
    std::string hop;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command("audio", "Download one call's audio as a WAV file");
  options->add_options(command);
  command
      .add_option("--hop", options->hop,
                  "One hop, by its number in `callcap show` (default: caller left, callee right)")
      ->type_name("NUMBER")
      ->check(CLI::Range(1, UINT16_MAX).description(""));
  set_client_action(command_line, command, [options](const ApiClient& client) {
    return download_file(client, *options, "wav", {{"hop", options->hop}});
  });
}

}  // namespace callcap

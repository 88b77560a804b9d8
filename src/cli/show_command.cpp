#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/files.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/call_report.h"
#include "dump/ladder_builder.h"
#include "dump/printable_text.h"
#include "split/capture_file.h"

namespace callcap {
namespace {

struct ShowOptions {
  std::string call_id;
  ConnectionOptions connection;
  bool prints_json = false;
  bool prints_messages = false;
  bool is_provisional = false;
};

void print_call(const Json& manifest, const ShowOptions& options) {
  if (options.prints_json) return print_json(manifest);
  ReportOptions report{.includes_message_text = options.prints_messages};
  if (winsize terminal{}; ioctl(STDOUT_FILENO, TIOCGWINSZ, &terminal) == 0 && terminal.ws_col != 0) {
    report.width = terminal.ws_col;
    report.uses_color = std::getenv("NO_COLOR") == nullptr;
  }
  fmt::print("{}", render_call_report(manifest, report));
}

StatusOr<Json> read_ladder(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(CaptureFile file, CaptureFile::open_file(path));
  LadderBuilder ladder;
  while (true) {
    ASSIGN_OR_RETURN(const PacketBatch batch, file.read_batch());
    if (batch.packets.empty()) return ladder.finish_ladder();
    for (const Observation& observation : batch.packets) {
      const CaptureInterface& interface = file.get_interfaces()[observation.interface_index];
      ladder.add_observation(interface.name.substr(0, interface.name.find('/')), interface, observation);
    }
  }
}

StatusOr<int> show_split_output(std::filesystem::path path, const ShowOptions& options) {
  const StatusOr<std::string> text = read_text_file(path.replace_extension(".json"));
  RETURN_IF_ERROR(add_context(text.status(), "show needs the manifest that `callcap split` writes"));
  Json manifest = Json::parse(*text);
  const StatusOr<Json> ladder = read_ladder(path.replace_extension(".pcapng"));
  RETURN_IF_ERROR(add_context(ladder.status(), path.string()));
  escape_invalid_strings(manifest["signaling"] = *ladder);
  print_call(manifest, options);
  return 0;
}

StatusOr<int> show_call(const ShowOptions& options) {
  const std::filesystem::path path = options.call_id;
  const bool has_file_extension = path.extension() == ".pcapng" || path.extension() == ".json";
  if (std::error_code error; has_file_extension && (options.connection.urls.empty() || exists(path, error))) {
    return show_split_output(path, options);
  }
  const StatusOr<ApiClient> client = options.connection.create_client();
  if (!client.ok()) return report_argument_error(client.status());
  const QueryParameters parameters = {{"provisional", fmt::to_string(options.is_provisional)}};
  ASSIGN_OR_RETURN(const ApiResponse response,
                   client->send_request("GET", make_call_target(options.call_id, "", parameters)));
  if (response.status != 200) {
    if (options.prints_json) print_json(Json::parse(response.body));
    return report_refusal(response);
  }
  Json manifest = Json::parse(response.body);
  return handle_response(
      client->send_request("GET", make_call_target(manifest.at("id"), "messages", parameters)),
      [&](const Json& ladder) {
        manifest["signaling"] = ladder;
        print_call(manifest, options);
      });
}

}  // namespace

void add_show_command(CommandLine& command_line) {
  auto options = std::make_shared<ShowOptions>();
  CLI::App& command =
      command_line.add_command("show", "Show one call's legs, ladder, media path, gaps and findings");
  add_call_id_argument(command, options->call_id);
  command.add_flag("--messages", options->prints_messages, "Also print the text of every message");
  command.add_flag("--json", options->prints_json, "Print the manifest, with the ladder under \"signaling\"");
  command.add_flag("--provisional", options->is_provisional,
                   "If the call is not yet sealed, show what is stored so far");
  options->connection.add_options(command);
  command.footer("CALL_ID may also be a .pcapng or .json file written by `callcap split`.");
  command_line.set_action(command,
                          [options] { return run_with_json_errors([&] { return show_call(*options); }); });
}

}  // namespace callcap

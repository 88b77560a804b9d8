#include <fmt/format.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"

namespace callcap {
namespace {

constexpr std::chrono::seconds kPollInterval{1};

struct ExportOptions : TimeOptions {
  QueryParameters parameters = {{"format", "ndjson"}};
  bool follows = false;
};

Status write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0)
    return absl::OkStatus();
  return make_system_error(errno, "cannot write to standard output");
}

StatusOr<int> export_calls(const ApiClient& client, const ExportOptions& options) {
  QueryParameters parameters = options.parameters;
  if (const auto zone = options.resolve_times(parameters); !zone.ok())
    return report_argument_error(zone.status());
  if (options.follows) parameters["follow"] = "true";
  bool has_column_names = false;
  bool is_waiting = false;
  while (true) {
    StatusOr<ApiResponse> response =
        client.send_costly_request(make_request_target({"v1", "export"}, parameters));
    if (options.follows && (!response.ok() || response->status == 503)) {
      if (!std::exchange(is_waiting, true)) {
        response.ok() ? void(report_refusal(*response)) : print_error(response.status());
        fmt::print(stderr, "callcap: retrying until the cluster answers\n");
      }
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    is_waiting = false;
    RETURN_IF_ERROR(response.status());
    if (response->status != 200) return report_refusal(*response, kUsageExitCode);
    std::string_view lines = response->body;
    if (parameters["format"] == "csv" && std::exchange(has_column_names, true))
      lines.remove_prefix(lines.find('\n') + 1);
    RETURN_IF_ERROR(write_output(lines));
    parameters["cursor"] = response->headers["callcap-cursor"];
    if (response->headers["callcap-has-more"] == "true") continue;
    if (!options.follows) return 0;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

void add_export_command(CommandLine& command_line) {
  auto options = std::make_shared<ExportOptions>();
  CLI::App& command = command_line.add_command("export", "Print one record for each sealed call");
  options->add_options(command);
  command.add_flag("--follow", options->follows, "Continue with the calls that are sealed or revised later");
  command
      .add_option("--cursor", options->parameters["cursor"], "Continue after the record that has this cursor")
      ->type_name("CURSOR");
  command.add_option("--format", options->parameters["format"], "Output format")
      ->check(CLI::IsMember({"ndjson", "csv"}))
      ->capture_default_str();
  command.footer("Example: callcap export --on yesterday --format csv > calls.csv");
  set_client_action(command_line, command,
                    [options](const ApiClient& client) { return export_calls(client, *options); });
}

}  // namespace callcap

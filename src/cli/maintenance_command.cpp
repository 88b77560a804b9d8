#include <fmt/format.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/option_types.h"
#include "client/text_format.h"
#include "cluster/maintenance_limits.h"

namespace callcap {
namespace {

constexpr std::chrono::seconds kRetryInterval{3};

struct MaintenanceOptions {
  std::string node;
  Duration duration = kDefaultMaintenanceDuration;
  bool is_forced = false;
  bool waits = false;
};

void print_decision(const Json& body) {
  fmt::print("{}\n", get_text(body, "message"));
  for (const Json& note : body.value("notes", Json::array()))
    fmt::print("note: {}\n", make_printable(note.get<std::string>()));
}

// With --wait, it repeats the request while the answer can change, and reports each new reason once.
StatusOr<int> send_maintenance_request(const ApiClient& client, const MaintenanceOptions& options,
                                       const std::string& method, const QueryParameters& parameters) {
  const std::string target = make_request_target({"v1", "nodes", options.node, "maintenance"}, parameters);
  for (std::string last_reason;; std::this_thread::sleep_for(kRetryInterval)) {
    const StatusOr<ApiResponse> response = client.send_request(method, target);
    // The API node itself may be among those that restart.
    const bool is_temporary =
        response.ok() ? response->status == 409 || response->status == 503 : !last_reason.empty();
    if (!options.waits || !is_temporary) return handle_response(response, print_decision);
    const std::string reason = response.ok() ? response->body : get_message(response.status());
    if (std::exchange(last_reason, reason) == reason) continue;
    if (response.ok()) {
      report_refusal(*response);
    } else {
      print_error(response.status());
    }
  }
}

}  // namespace

void add_maintenance_command(CommandLine& command_line) {
  auto options = std::make_shared<MaintenanceOptions>();
  CLI::App& command =
      *command_line.add_command("maintenance", "Reserve a node for a restart").require_subcommand(1);

  CLI::App& start = *command.add_subcommand("start", "Start a node's maintenance if it is safe to stop");
  start.add_option("NAME", options->node, "The node's name")->required();
  add_duration_option(start, "--duration", options->duration, kSecond, kMaxMaintenanceDuration,
                      "After this time the maintenance ends by itself");
  start.add_flag("--wait", options->waits, "Wait until the node is safe to stop");
  start.add_flag("--force", options->is_forced, "Start even if the node is not safe to stop");
  set_client_action(command_line, start, [options](const ApiClient& client) {
    return send_maintenance_request(client, *options, "POST",
                                    {{"duration_seconds", std::to_string(options->duration / kSecond)},
                                     {"force", fmt::to_string(options->is_forced)}});
  });

  CLI::App& end = *command.add_subcommand("end", "End a node's maintenance");
  end.add_option("NAME", options->node, "The node's name")->required();
  end.add_flag("--wait", options->waits, "Wait until the node is ready");
  set_client_action(command_line, end, [options](const ApiClient& client) {
    return send_maintenance_request(client, *options, "DELETE",
                                    {{"if_ready", fmt::to_string(options->waits)}});
  });
}

}  // namespace callcap

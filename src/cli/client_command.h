#pragma once

#include <nlohmann/json.hpp>

#include "api/time_expression.h"
#include "cli/command_line.h"
#include "client/api_client.h"

// What the commands that use the HTTP API share.
namespace callcap {

using Json = nlohmann::ordered_json;

// The values of --url, --token and --ca-file.
struct ConnectionOptions {
  std::string urls;
  std::string token;
  std::string ca_file;
  bool needs_final_seal = false;

  void add_options(CLI::App& command);
  std::vector<std::string> list_urls() const;
  // Without a token, it uses that of `callcap login`.
  StatusOr<ApiClient> create_client() const;
};

// The values of --since, --until, --on and --time-zone.
struct TimeOptions {
  TimeFilter filter;
  std::string time_zone;

  void add_options(CLI::App& command);
  // Sets the parameters since and until, and returns the zone in which to print times.
  StatusOr<absl::TimeZone> resolve_times(QueryParameters& parameters) const;
};

// The values of --limit, --page-token and --json.
struct ListOptions {
  TimeOptions times;
  size_t limit = 50;
  std::string page_token;
  bool prints_json = false;

  void add_options(CLI::App& command);
};

// A paged resource of the API, and how to print its items.
struct Listing {
  std::string resource;
  std::string item_name;
  QueryParameters parameters;
  std::vector<std::string> titles;
  std::function<std::vector<std::string>(const Json& item, absl::TimeZone zone)> make_row;
  // If set, it gets all items after they are printed, and returns the exit code.
  std::function<StatusOr<int>(const Json& items)> process_items;
};

// Adds the connection options to `command` and runs `action` with a client for them.
void set_client_action(CommandLine& command_line, CLI::App& command,
                       std::function<StatusOr<int>(const ApiClient&)> action);
// Reports JSON of an unexpected shape as an error.
StatusOr<int> run_with_json_errors(const CommandLine::Action& action);

void add_call_id_argument(CLI::App& command, std::string& call_id);
// A CLI11 validator. Returns the error, also for an empty `value`, which would select every peer.
std::string check_ip_prefix(const std::string& value);
std::string make_call_target(const std::string& call_id, const std::string& resource = "",
                             const QueryParameters& parameters = {});

// Prints an InvalidArgument `error` and returns kUsageExitCode. Returns any other error unchanged.
StatusOr<int> report_argument_error(const Status& error);
// Explains a response that is not 200 on standard error, and returns the exit code for its state.
// HTTP status 400 gives `invalid_request_exit_code`, because it can also result from the state of a call or
// node.
int report_refusal(const ApiResponse& response, int invalid_request_exit_code = 1);
// Passes the body of a 200 response to `print_body`, and otherwise calls report_refusal.
StatusOr<int> handle_response(const StatusOr<ApiResponse>& response,
                              const std::function<void(const Json&)>& print_body,
                              int invalid_request_exit_code = 1);
// Prints the `message` and the `warnings` of the response.
StatusOr<int> send_modification(const ApiClient& client, const std::string& method,
                                const std::string& target);
void print_json(const Json& body);
StatusOr<int> print_listing(const ApiClient& client, const ListOptions& options, Listing listing);

}  // namespace callcap

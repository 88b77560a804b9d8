#include <fmt/format.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(500);
// A healthy sniffer publishes its calls within this time.
constexpr auto kMaxLaggingTime = std::chrono::seconds(15);
// The work continues on another node meanwhile.
constexpr auto kMaxFailureTime = std::chrono::seconds(30);

struct RetentionOptions {
  std::string call_id;
  std::string number;
  bool releases = false;
  bool lists = false;
  bool includes_kept = false;
  bool includes_other_call = false;
  bool is_confirmed = false;
  bool prints_json = false;
};

// Prints the progress of the action in `response` until it has handled the calls that it can handle now.
StatusOr<int> follow_action(const ApiClient& client, StatusOr<ApiResponse> response, bool prints_json) {
  using Clock = std::chrono::steady_clock;
  Json action;
  const auto store_action = [&](const Json& body) { action = body; };
  if (StatusOr<int> result = handle_response(response, store_action, kUsageExitCode); result.value_or(1) != 0)
    return result;
  Clock::time_point running_time = Clock::now();
  const auto is_running = [&] {
    if (action.at("state") == "running") running_time = Clock::now();
    const bool awaits_nodes = action.at("state") == "waiting" && action.at("unsealed_count") == 0;
    return action.at("state") == "running" || (awaits_nodes && Clock::now() < running_time + kMaxLaggingTime);
  };
  // A finished action has no number.
  if (!prints_json) fmt::print("Number: {}\n", get_text(action, "number"));
  std::fflush(stdout);
  std::string message;
  for (Clock::time_point answer_time = Clock::now(); is_running();) {
    if (std::exchange(message, get_text(action, "message")) != message) fmt::print(stderr, "{}\n", message);
    std::this_thread::sleep_for(kPollInterval);
    response = client.send_request("GET", make_request_target({"v1", "subscriber-actions", action.at("id")}));
    if (response.ok() && response->status == 200) {
      action = Json::parse(response->body);
      answer_time = Clock::now();
    } else if (Clock::now() > answer_time + kMaxFailureTime) {
      fmt::print(stderr, "The cluster continues the work. `callcap keep --list` shows its progress.\n");
      return handle_response(response, store_action);
    }
  }
  prints_json ? print_json(action) : fmt::print("{}\n", get_text(action, "message"));
  return 0;
}

void print_calls(const char* title, const Json& calls, std::FILE* output) {
  if (calls.empty()) return;
  TextTable table({"ID", "START", "FROM", "TO", ""});
  for (const Json& call : calls) {
    table.add_row({get_text(call, "id"), get_text(call, "start"), get_text(call, "from"),
                   get_text(call, "to"), call.value("is_kept", false) ? "kept" : ""});
  }
  fmt::print(output, "{} ({}):\n{}\n", title, calls.size(), table.render_text());
}

void print_holds(const Json& body) {
  for (const auto& [name, title] : {std::pair("holds", "Holds"), {"erasures", "Erasures in progress"}}) {
    if (body.at(name).empty()) continue;
    TextTable table({"NUMBER", "CREATED", "USER", "PROGRESS"});
    for (const Json& action : body.at(name)) {
      table.add_row({get_text(action, "number"), get_text(action, "created_at"), get_text(action, "user"),
                     get_text(action, "message")});
    }
    fmt::print("{}:\n{}\n", title, table.render_text());
  }
  print_calls("Calls that are kept by their id", body.at("calls"), stdout);
  if (body.at("holds").empty() && body.at("calls").empty()) fmt::print("No number or call is kept.\n");
}

StatusOr<int> list_holds(const ApiClient& client, bool prints_json) {
  Json all;
  std::string page_token;
  const auto add_page = [&](const Json& page) {
    if (all.is_null()) {
      all = page;
    } else {
      all["calls"].insert(all["calls"].end(), page.at("calls").begin(), page.at("calls").end());
    }
    page_token = page.at("next_page_token").is_null() ? "" : page.at("next_page_token");
  };
  do {
    const std::string target = make_request_target({"v1", "holds"}, {{"page_token", page_token}});
    if (StatusOr<int> result = handle_response(client.send_request("GET", target), add_page);
        result.value_or(1) != 0)
      return result;
  } while (!page_token.empty());
  all.erase("next_page_token");
  (prints_json ? print_json : print_holds)(all);
  return 0;
}

StatusOr<int> erase_number(const ApiClient& client, const RetentionOptions& options) {
  std::string number = options.number;
  std::string plan_id;
  const std::string includes_kept = fmt::to_string(options.includes_kept);
  const std::string plan_target =
      make_request_target({"v1", "erasures"}, {{"number", number}, {"include_kept", includes_kept}});
  const auto print_plan = [&](const Json& plan) {
    number = plan.at("number");
    plan_id = plan.at("plan");
    if (options.prints_json && !options.is_confirmed) return print_json(plan);
    std::FILE* output = options.prints_json ? stderr : stdout;
    print_calls("Calls to erase", plan.at("calls"), output);
    print_calls("Kept calls, which are spared", plan.at("spared_calls"), output);
    print_calls("Calls that may be of another subscriber, and are spared", plan.at("uncertain_calls"),
                output);
    if (plan.at("is_truncated"))
      fmt::print(output, "The number also has older calls, which are not listed.\n");
    std::fflush(output);
  };
  if (StatusOr<int> result =
          handle_response(client.send_request("GET", plan_target), print_plan, kUsageExitCode);
      result.value_or(1) != 0)
    return result;
  // --yes precedes the list, so it also covers the calls that no sniffer has published yet.
  const std::string target = make_request_target(
      {"v1", "erasures"}, {{"number", number},
                           {"plan", plan_id},
                           {"include_unlisted", "true"},
                           {"include_kept", includes_kept},
                           {"include_other_call", fmt::to_string(options.includes_other_call)}});
  if (options.is_confirmed)
    return follow_action(client, client.send_request("POST", target), options.prints_json);
  return report_argument_error(
      absl::InvalidArgumentError("nothing was erased; add --yes to erase the calls of " + number));
}

// Exactly one of the returned group's options is required.
CLI::App& add_subject_options(CLI::App& command, RetentionOptions& options, const char* number_description) {
  CLI::App& group = *command.add_option_group("Subject")->require_option(1);
  add_call_id_argument(group, options.call_id);
  group.get_option("CALL_ID")->required(false);
  group.add_option("--number", options.number, number_description)->type_name("NUMBER");
  command.add_flag("--json", options.prints_json, "Print JSON, unless CALL_ID is given");
  return group;
}

}  // namespace

void add_retention_commands(CommandLine& command_line) {
  const auto options = std::make_shared<RetentionOptions>();
  CLI::App& keep = command_line.add_command("keep", "Exempt a call or a number from retention (legal hold)");
  CLI::Option* list_option =
      add_subject_options(keep, *options, "Keep the past and future calls of this number")
          .add_flag("--list", options->lists, "List the holds and the kept calls");
  keep.add_flag("--release", options->releases, "End the hold, so that the retention applies again")
      ->excludes(list_option);
  set_client_action(command_line, keep, [options](const ApiClient& client) {
    if (options->lists) return list_holds(client, options->prints_json);
    const char* method = options->releases ? "DELETE" : "POST";
    if (!options->call_id.empty())
      return send_modification(client, method, make_call_target(options->call_id, "keep"));
    const std::string target = make_request_target({"v1", "holds"}, {{"number", options->number}});
    return follow_action(client, client.send_request(method, target), options->prints_json);
  });

  CLI::App& erase =
      command_line.add_command("delete", "Erase a call, or the calls of a number, irreversibly");
  add_subject_options(erase, *options, "List the calls of this number, and erase them if --yes is given");
  erase.add_flag("--yes", options->is_confirmed, "Confirm the erasure of a number's calls");
  erase.add_flag("--include-kept", options->includes_kept, "Erase kept calls too");
  erase.add_flag("--include-other-call", options->includes_other_call,
                 "Erase a call even if it may include another with the same identifiers");
  set_client_action(command_line, erase, [options](const ApiClient& client) {
    if (options->call_id.empty()) return erase_number(client, *options);
    return send_modification(
        client, "DELETE",
        make_call_target(options->call_id, "",
                         {{"include_kept", fmt::to_string(options->includes_kept)},
                          {"include_other_call", fmt::to_string(options->includes_other_call)}}));
  });
}

}  // namespace callcap

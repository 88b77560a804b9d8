#include "cli/client_command.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <random>

#include "base/ip_prefix.h"
#include "cli/saved_session.h"
#include "client/local_time_zone.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

int get_exit_code(const std::string& state) {
  const std::map<std::string, int> codes = {
      {"not_yet_sealed", 3}, {"not_found", 4}, {"not_captured", 5}, {"multiple_matches", 6}};
  return codes.contains(state) ? codes.at(state) : 1;
}

void print_refusal_details(const Json& body) {
  constexpr size_t kMaxPrintedOutageCount = 10;
  const Json outages = body.value("outages", Json::array());
  const size_t printed_count =
      std::min({outages.size(), body.value("outage_count", size_t{0}), kMaxPrintedOutageCount});
  for (size_t index = 0; index < printed_count; ++index) {
    fmt::print(stderr, "  {}\n", describe_gap(outages[index]));
  }
  if (!body.contains("calls")) return;
  TextTable table({"ID", "START", "FROM", "TO"});
  for (const Json& call : body.at("calls")) {
    table.add_row(
        {get_text(call, "id"), get_text(call, "start"), get_text(call, "from"), get_text(call, "to")});
  }
  fmt::print(stderr, "{}", table.render_text("  "));
}

void print_table(const Listing& listing, const Json& items, absl::TimeZone zone) {
  if (items.empty()) {
    fmt::print(stderr, "No {} match.\n", listing.item_name);
    return;
  }
  TextTable table(listing.titles);
  for (const Json& item : items) table.add_row(listing.make_row(item, zone));
  fmt::print("{}", table.render_text());
  std::fflush(stdout);
}

}  // namespace

void ConnectionOptions::add_options(CLI::App& command) {
  command.add_option("--url", urls, "API nodes, comma-separated")
      ->envname("CALLCAP_URL")
      ->type_name("URLS")
      ->group("Connection");
  command.add_option("--token", token, "API token")->envname("CALLCAP_TOKEN")->group("Connection");
  command.add_option("--ca-file", ca_file, "The cluster's ca.pem")
      ->envname("CALLCAP_CA_FILE")
      ->type_name("FILE")
      ->group("Connection");
  command.add_flag("--final-seal", needs_final_seal, "Count a call with an early seal as not yet sealed")
      ->envname("CALLCAP_FINAL_SEAL")
      ->group("Connection");
}

std::vector<std::string> ConnectionOptions::list_urls() const {
  return absl::StrSplit(urls, ',', absl::SkipWhitespace());
}

StatusOr<ApiClient> ConnectionOptions::create_client() const {
  std::vector<std::string> url_list = list_urls();
  std::ranges::shuffle(url_list, std::random_device());  // Spreads the load of many clients.
  return ApiClient::create_client({url_list, token.empty() ? load_session_token(url_list) : token, ca_file,
                                   needs_final_seal ? "final-seal" : ""});
}

void TimeOptions::add_options(CLI::App& command) {
  command
      .add_option("--since", filter.since, "Earliest time: 2h, \"yesterday 14:30\", 2027-01-05T14:30+01:00")
      ->type_name("TIME");
  command.add_option("--until", filter.until, "Latest time; a day counts as a whole")->type_name("TIME");
  command.add_option("--on", filter.on, "One day: today, \"last tuesday\", 2027-01-05")->type_name("DAY");
  command
      .add_option("--time-zone", time_zone,
                  "For given and printed times, such as Europe/Berlin (default: local)")
      ->type_name("ZONE");
}

StatusOr<absl::TimeZone> TimeOptions::resolve_times(QueryParameters& parameters) const {
  ASSIGN_OR_RETURN(const absl::TimeZone zone, time_zone.empty()
                                                  ? load_local_time_zone()
                                                  : load_time_zone(time_zone, absl::UTCTimeZone()));
  ASSIGN_OR_RETURN(const TimeRange range, resolve_time_filter(filter, absl::ToUnixMicros(absl::Now()), zone));
  if (range.start != 0) parameters["since"] = format_time(range.start);
  if (range.end != kMaxTimestamp) parameters["until"] = format_time(range.end);
  return zone;
}

void ListOptions::add_options(CLI::App& command) {
  times.add_options(command);
  command.add_option("--limit", limit, "Maximum number of results")
      ->check(CLI::Range(1, 1000000))
      ->capture_default_str();
  command.add_option("--page-token", page_token, "Continue after the results of an earlier command");
  command.add_flag("--json", prints_json, "Print JSON");
}

StatusOr<int> report_argument_error(const Status& error) {
  if (!absl::IsInvalidArgument(error)) return error;
  print_error(error);
  return kUsageExitCode;
}

StatusOr<int> run_with_json_errors(const CommandLine::Action& action) {
  try {
    return action();
  } catch (const Json::exception& error) {
    return absl::DataLossError("the JSON is not in callcap's format: " + make_printable(error.what()));
  }
}

void set_client_action(CommandLine& command_line, CLI::App& command,
                       std::function<StatusOr<int>(const ApiClient&)> action) {
  auto connection = std::make_shared<ConnectionOptions>();
  connection->add_options(command);
  command_line.set_action(command, [connection, action = std::move(action)]() -> StatusOr<int> {
    const StatusOr<ApiClient> client = connection->create_client();
    if (!client.ok()) return report_argument_error(client.status());
    return run_with_json_errors([&] { return action(*client); });
  });
}

void add_call_id_argument(CLI::App& command, std::string& call_id) {
  command.add_option("CALL_ID", call_id, "The Call-ID of any leg, or the manifest's id")
      ->required()
      ->check([](const std::string& value) {
        return CLI::detail::trim_copy(value).empty() ? "must not be empty" : "";
      });
}

std::string check_ip_prefix(const std::string& value) {
  return get_message(parse_ip_prefix(CLI::detail::trim_copy(value)).status());
}

std::string make_call_target(const std::string& call_id, const std::string& resource,
                             const QueryParameters& parameters) {
  std::vector<std::string> segments = {"v1", "calls", call_id};
  if (!resource.empty()) segments.push_back(resource);
  return make_request_target(segments, parameters);
}

int report_refusal(const ApiResponse& response, int invalid_request_exit_code) {
  const Json body = Json::parse(response.body, nullptr, false);
  if (!body.contains("message")) {
    fmt::print(stderr, "callcap: {} answered with HTTP status {}\n", response.url, response.status);
    return 1;
  }
  const std::string state = get_text(body, "state");
  fmt::print(stderr, "callcap: {}{}\n", state == "unavailable" ? "unavailable: " : "",
             get_text(body, "message"));
  print_refusal_details(body);
  return get_text(body, "error") == "invalid_request" ? invalid_request_exit_code : get_exit_code(state);
}

StatusOr<int> handle_response(const StatusOr<ApiResponse>& response,
                              const std::function<void(const Json&)>& print_body,
                              int invalid_request_exit_code) {
  RETURN_IF_ERROR(response.status());
  if (response->status != 200) return report_refusal(*response, invalid_request_exit_code);
  print_body(Json::parse(response->body));
  return 0;
}

StatusOr<int> send_modification(const ApiClient& client, const std::string& method,
                                const std::string& target) {
  return handle_response(client.send_request(method, target), [](const Json& body) {
    fmt::print("{}\n", get_text(body, "message"));
    for (const std::string& warning : body.value("warnings", std::vector<std::string>()))
      fmt::print(stderr, "WARNING: {}\n", warning);
  });
}

void print_json(const Json& body) {
  fmt::print("{}\n", body.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
}

StatusOr<int> print_listing(const ApiClient& client, const ListOptions& options, Listing listing) {
  constexpr size_t kPageSize = 500;
  const StatusOr<absl::TimeZone> zone = options.times.resolve_times(listing.parameters);
  if (!zone.ok()) return report_argument_error(zone.status());
  std::string& page_token = listing.parameters["page_token"] = options.page_token;

  Json items = Json::array();
  Json page;
  Json missing;  // Of the page that lacks the most shards.
  do {
    listing.parameters["page_size"] = std::to_string(std::min(kPageSize, options.limit - items.size()));
    ASSIGN_OR_RETURN(
        const ApiResponse response,
        client.send_request("GET", make_request_target({"v1", listing.resource}, listing.parameters)));
    if (response.status != 200) return report_refusal(response, kUsageExitCode);
    page = Json::parse(response.body);
    for (Json& item : page.at(listing.item_name)) items.push_back(std::move(item));
    page_token = get_text(page, "next_page_token");
    if (page.contains("missing") && page["missing"].at("shards").size() >= missing["shards"].size())
      missing = page["missing"];
  } while (!page_token.empty() && items.size() < options.limit);

  if (options.prints_json) {
    page[listing.item_name] = items;
    if (!missing.is_null()) page["missing"] = missing;
    print_json(page);
  } else {
    if (!items.empty() || missing.is_null()) print_table(listing, items, *zone);
    if (!page_token.empty())
      fmt::print(stderr, "For more {}, raise --limit or add --page-token {}\n", listing.item_name,
                 page_token);
  }
  ASSIGN_OR_RETURN(const int exit_code,
                   listing.process_items ? listing.process_items(items) : StatusOr<int>(0));
  if (missing.is_null()) return exit_code;
  fmt::print(stderr, "callcap: {}\n", get_text(missing, "message"));
  return get_exit_code("unavailable");
}

}  // namespace callcap

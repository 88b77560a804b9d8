#include <fmt/format.h>

#include <thread>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/saved_session.h"
#include "client/text_format.h"
#include "cluster/credentials.h"

namespace callcap {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(500);
constexpr auto kTimeout = std::chrono::minutes(5);
// The page shows as many characters of the hash.
constexpr size_t kCodeSize = 8;

// The command chooses its token, and the user's session in a browser approves the token's hash. The browser
// can thus be on another machine, and the provider needs no further redirect URI.
StatusOr<int> sign_in(ConnectionOptions connection) {
  connection.token = generate_token();
  const StatusOr<ApiClient> client = connection.create_client();
  if (!client.ok()) return report_argument_error(client.status());
  ASSIGN_OR_RETURN(const ApiResponse methods, client->send_request("GET", "/v1/login"));
  if (methods.status != 200) return report_refusal(methods);
  if (!Json::parse(methods.body).at("has_single_sign_on"))
    return absl::FailedPreconditionError(methods.url +
                                         " has no single sign-on; ask an administrator for a token");
  const std::string hash = hash_token(connection.token);
  fmt::print("Open this address in a browser, and approve the code {}:\n{}/#/login/{}\n",
             hash.substr(0, kCodeSize), methods.url, hash);
  std::fflush(stdout);
  for (const auto deadline = std::chrono::steady_clock::now() + kTimeout;
       std::chrono::steady_clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    const StatusOr<ApiResponse> response = client->send_request("GET", "/v1/identity");
    if (!response.ok() || response->status != 200) continue;
    RETURN_IF_ERROR(save_session(connection.list_urls(), connection.token));
    return handle_response(response, [](const Json& body) {
      fmt::print("Signed in as {} with scope {}, until {}.\n", get_text(body, "name"),
                 get_text(body, "scope"), get_text(body, "expires_at"));
    });
  }
  return absl::DeadlineExceededError("the sign-in was not approved within 5 minutes");
}

}  // namespace

void add_login_command(CommandLine& command_line) {
  const auto connection = std::make_shared<ConnectionOptions>();
  CLI::App& command =
      command_line.add_command("login", "Sign in through the identity provider, for the later commands");
  connection->add_options(command);
  command_line.set_action(
      command, [connection] { return run_with_json_errors([&] { return sign_in(*connection); }); });
}

}  // namespace callcap

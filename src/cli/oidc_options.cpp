#include "cli/oidc_options.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "api/token_store.h"
#include "cli/option_types.h"

namespace callcap {

void add_oidc_options(CLI::App& command, OidcOptions& options, std::vector<std::string>& groups) {
  command.option_defaults()->group("Single sign-on, on all nodes with --http-listen");
  command.add_option("--oidc-issuer", options.issuer, "Issuer URL of the OpenID Connect provider")
      ->type_name("URL")
      ->check(make_pattern_validator(
          R"(\s*(https://\S+|http://(localhost|127\.0\.0\.1|\[::1\])(:\d+)?(/\S*)?)\s*)",
          "an https URL, or an http URL on the loopback address"));
  command.add_option("--oidc-client-id", options.client_id, "Client id at the provider")->type_name("ID");
  command
      .add_option("--oidc-client-secret", options.client_secret,
                  "Secret of a confidential client; other users can read it on a command line")
      ->type_name("SECRET");
  command
      .add_option("--oidc-group", groups, "Gives the members of GROUP the scope signaling, media or admin")
      ->type_name("GROUP=SCOPE");
  command.add_option("--oidc-groups-claim", options.groups_claim, "Claim that lists a user's groups")
      ->type_name("NAME")
      ->capture_default_str();
  command
      .add_option("--oidc-ca-file", options.ca_file,
                  "CAs of the provider's certificate (default: the system's)")
      ->type_name("FILE");
  add_duration_option(command, "--oidc-session-duration", options.session_duration, kSecond, 365 * kDay,
                      "Time after which a user must sign in again");
}

Status resolve_oidc_options(OidcOptions& options, const std::vector<std::string>& groups) {
  for (std::string* value : {&options.issuer, &options.client_id, &options.client_secret})
    absl::StripAsciiWhitespace(value);
  if (options.issuer.empty() != options.client_id.empty() || options.issuer.empty() != groups.empty())
    return absl::InvalidArgumentError("--oidc-issuer, --oidc-client-id and --oidc-group need each other");
  for (const std::string& text : groups) {
    // An LDAP name has equals signs.
    const size_t separator = text.rfind('=');
    const std::string group(absl::StripAsciiWhitespace(text.substr(0, separator)));
    const StatusOr<pb::Token::Scope> scope =
        parse_scope(std::string(absl::StripAsciiWhitespace(text.substr(separator + 1))));
    if (separator == std::string::npos || group.empty() || !scope.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("--oidc-group is {:?}, expected GROUP=signaling, GROUP=media or GROUP=admin", text));
    }
    options.scopes_by_group[group] = std::max(options.scopes_by_group[group], *scope);
  }
  return absl::OkStatus();
}

}  // namespace callcap

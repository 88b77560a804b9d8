#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "cluster/credentials.h"
#include "oidc/authorization_flow.h"

namespace callcap {
namespace {

// No token that an administrator creates has a colon in its name.
constexpr char kSessionNamePrefix[] = "oidc:";
// These requests need no token, and each blocks a thread while it waits for the provider.
constexpr int kMaxSignInCount = 16;
constexpr size_t kHashSize = 64;

ApiResult run_sign_in_step(ApiBackend& backend, const std::function<ApiResult()>& run_step) {
  if (backend.options.oidc.issuer.empty()) return absl::NotFoundError("this node has no --oidc-issuer");
  const absl::Cleanup release = [&] { --backend.sign_in_count; };
  if (++backend.sign_in_count > kMaxSignInCount)
    return absl::UnavailableError("too many sign-ins are in progress");
  return run_step();
}

SignIn parse_sign_in(const HttpRequest& http) {
  return {http.get_parameter("verifier"), http.get_parameter("redirect_uri"), http.get_parameter("code"),
          http.get_parameter("state")};
}

Status store_session(const ApiRequest& request, const char* action, const std::string& hash) {
  const pb::Token& token = request.token;
  RETURN_IF_ERROR(request.write_audit_entry(
      action, fmt::format("scope={} expires_at={} subject={}", get_scope_name(token.scope()),
                          format_time(token.expires_at()), token.subject())));
  return request.backend.run_on_loop([&] { return request.backend.tokens.add_session(token, hash); });
}

}  // namespace

ApiResult get_sign_in_methods(const ApiRequest& request) {
  return make_json_response({{"has_single_sign_on", !request.backend.options.oidc.issuer.empty()}});
}

ApiResult start_sign_in(const ApiRequest& request) {
  return run_sign_in_step(request.backend, [&]() -> ApiResult {
    SignIn sign_in = parse_sign_in(request.http);
    sign_in.verifier = generate_token();
    ASSIGN_OR_RETURN(const std::string url, make_authorization_url(request.backend.options.oidc, sign_in));
    return make_json_response({{"authorization_url", url}, {"verifier", sign_in.verifier}});
  });
}

ApiResult finish_sign_in(const ApiRequest& request) {
  return run_sign_in_step(request.backend, [&]() -> ApiResult {
    const OidcOptions& options = request.backend.options.oidc;
    const Timestamp now = request.backend.node.clock.get_time();
    ASSIGN_OR_RETURN(const SignedInUser user, identify_user(options, parse_sign_in(request.http), now));
    ApiRequest session = request;
    session.token.set_name(kSessionNamePrefix + user.name);
    if (!user.scope) {
      RETURN_IF_ERROR(session.write_audit_entry("login_refused", "subject=" + user.subject));
      return absl::PermissionDeniedError(fmt::format("{} is in no group that --oidc-group names", user.name));
    }
    ASSIGN_OR_RETURN(*session.token.mutable_name(), request.backend.run_on_loop([&] {
      return request.backend.tokens.claim_session_name(session.token.name(), user.subject, now);
    }));
    session.token.set_subject(user.subject);
    session.token.set_scope(*user.scope);
    session.token.set_created_at(now);
    session.token.set_expires_at(now + options.session_duration);
    const std::string secret = generate_token();
    RETURN_IF_ERROR(store_session(session, "login", hash_token(secret)));
    return make_json_response({{"token", secret}, {"expires_at", format_time(session.token.expires_at())}});
  });
}

ApiResult approve_command_sign_in(const ApiRequest& request) {
  if (!request.token.name().starts_with(kSessionNamePrefix))
    return absl::PermissionDeniedError(
        "only a session from single sign-on can approve `callcap login`; sign out first");
  const std::string hash = absl::AsciiStrToLower(request.argument);
  if (hash.size() != kHashSize || !std::ranges::all_of(hash, absl::ascii_isxdigit))
    return absl::InvalidArgumentError("the address is incomplete; copy it again from `callcap login`");
  ApiRequest session = request;
  if (session.token.parent_hash().empty()) session.token.set_parent_hash(hash_token(request.secret));
  RETURN_IF_ERROR(store_session(session, "login_command", hash));
  return make_json_response({{"message", "The command line is signed in."}});
}

ApiResult end_session(const ApiRequest& request) {
  if (!request.token.name().starts_with(kSessionNamePrefix))
    return make_json_response({{"message", "The token is no session, and stays valid until it is revoked."}});
  ApiBackend& backend = request.backend;
  RETURN_IF_ERROR(request.write_audit_entry("logout", ""));
  RETURN_IF_ERROR(backend.run_on_loop(
      [&] { return backend.tokens.revoke_sessions(request.token, backend.node.clock.get_time()); }));
  return make_json_response({{"message", "Your sessions have ended."}});
}

}  // namespace callcap

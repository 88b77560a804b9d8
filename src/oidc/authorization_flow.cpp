#include "oidc/authorization_flow.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <openssl/sha.h>

#include "base/bytes.h"
#include "base/percent_encoding.h"
#include "oidc/id_token.h"
#include "oidc/provider_request.h"

namespace callcap {
namespace {

using Json = nlohmann::json;

std::string hash_secret(const std::string& text) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(as_bytes(text).data(), text.size(), reinterpret_cast<uint8_t*>(digest.data()));
  return absl::WebSafeBase64Escape(digest);
}

std::string make_state(const SignIn& sign_in) { return hash_secret("state " + sign_in.verifier); }
std::string make_nonce(const SignIn& sign_in) { return hash_secret("nonce " + sign_in.verifier); }

StatusOr<Json> discover_provider(const OidcOptions& options) {
  const std::string base_url(absl::StripSuffix(options.issuer, "/"));
  ASSIGN_OR_RETURN(Json provider,
                   send_provider_request(options, {base_url + "/.well-known/openid-configuration"}));
  if (const std::string issuer = get_string_member(provider, "issuer"); issuer != options.issuer) {
    return absl::UnauthenticatedError(fmt::format(
        "the identity provider has the issuer {:?}, but --oidc-issuer is {:?}", issuer, options.issuer));
  }
  return provider;
}

StatusOr<Json> redeem_code(const OidcOptions& options, const Json& provider, const SignIn& sign_in) {
  ProviderRequest request{get_string_member(provider, "token_endpoint"),
                          encode_query({{"grant_type", "authorization_code"},
                                        {"code", sign_in.code},
                                        {"code_verifier", sign_in.verifier},
                                        {"redirect_uri", sign_in.redirect_uri}})};
  // RFC 6749, sections 2.3.1 and 4.1.3.
  if (options.client_secret.empty()) {
    request.form += '&' + encode_query({{"client_id", options.client_id}});
  } else {
    request.authorization = "Basic " + absl::Base64Escape(encode_percent(options.client_id) + ":" +
                                                          encode_percent(options.client_secret));
  }
  return send_provider_request(options, request);
}

// Many providers let users choose an address that they have not verified.
std::string choose_name(const Json& claims) {
  const bool is_email_verified = claims.value("email_verified", Json(true)) == true;
  for (const char* claim : {is_email_verified ? "email" : "sub", "preferred_username"}) {
    if (std::string name = get_string_member(claims, claim); !name.empty()) return name;
  }
  return get_string_member(claims, "sub");
}

}  // namespace

StatusOr<std::string> make_authorization_url(const OidcOptions& options, const SignIn& sign_in) {
  ASSIGN_OR_RETURN(const Json provider, discover_provider(options));
  std::vector<std::string> scopes = {"openid"};
  for (const char* scope : {"profile", "email", "groups"}) {
    if (has_member_value(provider, "scopes_supported", scope)) scopes.emplace_back(scope);
  }
  const std::string endpoint = get_string_member(provider, "authorization_endpoint");
  // The page navigates to it.
  if (!endpoint.starts_with("https://") && !endpoint.starts_with("http://"))
    return absl::UnavailableError(
        fmt::format("the identity provider has the authorization endpoint {:?}", endpoint));
  return endpoint + (endpoint.find('?') == std::string::npos ? '?' : '&') +
         encode_query({{"response_type", "code"},
                       {"client_id", options.client_id},
                       {"redirect_uri", sign_in.redirect_uri},
                       {"scope", absl::StrJoin(scopes, " ")},
                       {"state", make_state(sign_in)},
                       {"nonce", make_nonce(sign_in)},
                       {"code_challenge", hash_secret(sign_in.verifier)},
                       {"code_challenge_method", "S256"}});
}

StatusOr<SignedInUser> identify_user(const OidcOptions& options, const SignIn& sign_in, Timestamp now) {
  if (sign_in.verifier.empty() || sign_in.state != make_state(sign_in))
    return absl::UnauthenticatedError("the state is not that of a sign-in that this browser tab has started");
  ASSIGN_OR_RETURN(const Json provider, discover_provider(options));
  ASSIGN_OR_RETURN(const Json tokens, redeem_code(options, provider, sign_in));
  ASSIGN_OR_RETURN(const Json keys,
                   send_provider_request(options, {get_string_member(provider, "jwks_uri")}));
  ASSIGN_OR_RETURN(Json claims,
                   verify_id_token(get_string_member(tokens, "id_token"), keys,
                                   {options.issuer, options.client_id, make_nonce(sign_in), now}));
  const std::string user_info_url = get_string_member(provider, "userinfo_endpoint");
  if (!claims.contains(options.groups_claim) && !user_info_url.empty()) {
    ASSIGN_OR_RETURN(const Json user_info,
                     send_provider_request(
                         options, {.url = user_info_url,
                                   .authorization = "Bearer " + get_string_member(tokens, "access_token")}));
    if (get_string_member(user_info, "sub") != get_string_member(claims, "sub"))
      return absl::UnauthenticatedError("the user information has another subject than the ID token");
    claims.update(user_info);
  }
  SignedInUser user{get_string_member(claims, "sub"), choose_name(claims)};
  for (const auto& [group, scope] : options.scopes_by_group) {
    if (has_member_value(claims, options.groups_claim, group))
      user.scope = std::max(user.scope, std::optional(scope));
  }
  return user;
}

}  // namespace callcap

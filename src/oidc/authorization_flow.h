#pragma once

#include <optional>

#include "base/status.h"
#include "oidc/oidc_options.h"

// The authorization code flow with PKCE. The state and the nonce derive from the code verifier, which only
// the browser keeps, so any node can finish a sign-in. The functions block, and are thread-safe.
namespace callcap {

struct SignIn {
  std::string verifier;
  std::string redirect_uri;
  // The provider returns these to `redirect_uri`.
  std::string code;
  std::string state;
};

struct SignedInUser {
  std::string subject;  // The only claim that is unique and stable (OpenID Connect Core, section 5.7).
  std::string name;
  std::optional<pb::Token::Scope> scope;  // The highest of the user's groups.
};

StatusOr<std::string> make_authorization_url(const OidcOptions& options, const SignIn& sign_in);
// Returns Unauthenticated for a refusal, and Unavailable if the provider fails.
StatusOr<SignedInUser> identify_user(const OidcOptions& options, const SignIn& sign_in, Timestamp now);

}  // namespace callcap

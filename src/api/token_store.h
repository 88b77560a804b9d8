#pragma once

#include <map>

#include "cluster/catalog.h"
#include "proto/access.pb.h"

namespace callcap {

// The name of the token in admin.token. No token in the catalog has it.
inline constexpr char kClusterAdminName[] = "admin";

std::string get_scope_name(pb::Token::Scope scope);
StatusOr<pb::Token::Scope> parse_scope(std::string_view name);

// API tokens. Only hashes of their secrets are stored, and each use reads the catalog, so a revocation
// applies on all nodes at once. Its tasks run on the event loop.
class TokenStore {
 public:
  // The token with `admin_token_hash` is named "admin". It works without the catalog and cannot be revoked.
  TokenStore(Catalog& catalog, std::string admin_token_hash)
      : catalog_(catalog), admin_token_hash_(std::move(admin_token_hash)) {}

  // Returns Unauthenticated for an unknown, expired or revoked secret.
  Task<StatusOr<pb::Token>> authenticate_secret(std::string secret);
  // As above, but while the catalog is unavailable it repeats its last acceptance of `secret`, until that
  // expires.
  Task<StatusOr<pb::Token>> authenticate_scraper(std::string secret, Timestamp now);
  // Forgets the acceptances that the catalog no longer confirms. Call it periodically.
  Task<> verify_scrapers();
  // Returns the secret.
  Task<StatusOr<std::string>> create_token(pb::Token token);
  // Adds a token that expires, and whose name need not be unique. `hash` is that of its secret.
  Task<Status> add_session(pb::Token token, std::string hash);
  // Returns `name` if `subject` was the first to sign in with it, and otherwise `name`, '#' and `subject`.
  Task<StatusOr<std::string>> claim_session_name(std::string name, std::string subject, Timestamp now);
  // Sorted by name. Includes revoked tokens.
  Task<StatusOr<std::vector<pb::Token>>> list_tokens();
  // Also revokes all sessions of each person who has signed in with `name`.
  Task<Status> revoke_token(std::string name, Timestamp now);
  // Revokes all sessions of the person with `session`.
  Task<Status> revoke_sessions(pb::Token session, Timestamp now);

 private:
  struct StoredToken {
    std::string key;
    pb::Token token;
  };

  Task<StatusOr<pb::Token>> read_valid_token(std::string hash);
  Task<StatusOr<pb::Token>> authenticate_hash(std::string hash);
  Task<Status> write_revocations(std::vector<StoredToken> tokens, Timestamp now);
  Task<StatusOr<std::vector<StoredToken>>> load_tokens();

  Catalog& catalog_;
  std::string admin_token_hash_;
  std::map<std::string, pb::Token> scraper_tokens_;  // By hash. At most one entry per created token.
};

}  // namespace callcap

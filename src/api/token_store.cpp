#include "api/token_store.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cluster/credentials.h"

namespace callcap {
namespace {

constexpr size_t kMaxNameSize = 64;
constexpr size_t kScanPageSize = 500;
// The key continues with the hash of a session's name. The value is the subject that owns the name.
constexpr char kSessionNameKeyPrefix[] = "session_name/";

// A revocation outranks the creation whatever the clocks say.
constexpr uint64_t kCreatedVersion = 1;
constexpr uint64_t kRevokedVersion = 2;

Status check_token_name(std::string_view name) {
  const auto is_allowed = [](unsigned char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("._-@").find(byte) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kMaxNameSize && std::ranges::all_of(name, is_allowed))
    return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "token name is \"{}\", expected 1 to {} letters, digits, '.', '_', '-' or '@'", name, kMaxNameSize));
}

CatalogEntry make_token_entry(std::string key, const pb::Token& token) {
  return {std::move(key), token.revoked_at() == 0 ? kCreatedVersion : kRevokedVersion,
          token.SerializeAsString(), token.expires_at() == 0 ? kMaxTimestamp : token.expires_at()};
}

}  // namespace

std::string get_scope_name(pb::Token::Scope scope) {
  return absl::AsciiStrToLower(pb::Token::Scope_Name(scope));
}

StatusOr<pb::Token::Scope> parse_scope(std::string_view name) {
  if (pb::Token::Scope scope{}; pb::Token::Scope_Parse(absl::AsciiStrToUpper(std::string(name)), &scope))
    return scope;
  return absl::InvalidArgumentError(fmt::format("scope is \"{}\", expected signaling, media or admin", name));
}

Task<StatusOr<pb::Token>> TokenStore::read_valid_token(std::string hash) {
  const StatusOr<CatalogEntry> entry = co_await catalog_.get_entry(kTokenKeyPrefix + hash);
  if (!entry.ok() && !absl::IsNotFound(entry.status()))
    co_return add_context(entry.status(), "cannot verify the token");
  pb::Token token;
  if (!entry.ok() || !token.ParseFromString(entry->value) || token.revoked_at() != 0 ||
      token.name() == kClusterAdminName) {
    co_return absl::UnauthenticatedError("the token is unknown or revoked, or has expired");
  }
  co_return token;
}

Task<StatusOr<pb::Token>> TokenStore::authenticate_hash(std::string hash) {
  if (hash == admin_token_hash_) {
    pb::Token token;
    token.set_name(kClusterAdminName);
    token.set_scope(pb::Token::ADMIN);
    co_return token;
  }
  StatusOr<pb::Token> token = co_await read_valid_token(hash);
  if (token.ok() && !token->parent_hash().empty()) {
    if (const auto parent = co_await read_valid_token(token->parent_hash()); !parent.ok()) token = parent;
  }
  if (absl::IsUnauthenticated(token.status())) scraper_tokens_.erase(hash);
  co_return token;
}

Task<StatusOr<pb::Token>> TokenStore::authenticate_secret(std::string secret) {
  return authenticate_hash(hash_token(secret));
}

Task<StatusOr<pb::Token>> TokenStore::authenticate_scraper(std::string secret, Timestamp now) {
  const std::string hash = hash_token(secret);
  const StatusOr<pb::Token> token = co_await authenticate_hash(hash);
  if (token.ok()) scraper_tokens_[hash] = *token;
  std::erase_if(scraper_tokens_, [&](const auto& entry) {
    return entry.second.expires_at() != 0 && entry.second.expires_at() <= now;
  });
  const auto accepted = scraper_tokens_.find(hash);
  if (accepted == scraper_tokens_.end()) co_return token;
  co_return accepted->second;
}

Task<> TokenStore::verify_scrapers() {
  const std::map<std::string, pb::Token> tokens = scraper_tokens_;
  for (const auto& [hash, token] : tokens) (co_await authenticate_hash(hash)).IgnoreError();
}

Task<StatusOr<std::string>> TokenStore::create_token(pb::Token token) {
  CO_RETURN_IF_ERROR(check_token_name(token.name()));
  CO_ASSIGN_OR_RETURN(const std::vector<StoredToken> existing, co_await load_tokens());
  const auto has_name = [&](const StoredToken& stored) {
    return stored.token.name() == token.name() && stored.token.revoked_at() == 0;
  };
  if (token.name() == kClusterAdminName || std::ranges::any_of(existing, has_name)) {
    co_return absl::InvalidArgumentError(
        fmt::format("a token named \"{}\" exists: choose another name", token.name()));
  }
  const std::string secret = generate_token();
  const std::string key = kTokenKeyPrefix + hash_token(secret);
  CO_RETURN_IF_ERROR(co_await catalog_.put_entry(make_token_entry(key, token)));
  // Of two concurrent creations, at least one reads the other here.
  CO_ASSIGN_OR_RETURN(const std::vector<StoredToken> current, co_await load_tokens());
  if (std::ranges::count_if(current, has_name) <= 1) co_return secret;
  token.set_revoked_at(token.created_at());
  CO_RETURN_IF_ERROR(co_await catalog_.put_entry(make_token_entry(key, token)));
  co_return absl::UnavailableError(
      fmt::format("another request is creating a token named \"{}\"", token.name()));
}

Task<Status> TokenStore::add_session(pb::Token token, std::string hash) {
  const std::string key = kTokenKeyPrefix + hash;
  const StatusOr<CatalogEntry> existing = co_await catalog_.get_entry(key);
  if (existing.ok()) co_return absl::InvalidArgumentError("this sign-in has already been approved");
  if (!absl::IsNotFound(existing.status())) co_return existing.status();
  co_return co_await catalog_.put_entry(make_token_entry(key, token));
}

Task<StatusOr<std::string>> TokenStore::claim_session_name(std::string name, std::string subject,
                                                           Timestamp now) {
  const std::string key = kSessionNameKeyPrefix + hash_token(name);
  StatusOr<CatalogEntry> owner = co_await catalog_.get_entry(key);
  if (absl::IsNotFound(owner.status())) {
    // The earliest claim has the greatest version.
    CO_RETURN_IF_ERROR(
        co_await catalog_.put_entry({key, static_cast<uint64_t>(kMaxTimestamp - now), subject}));
    owner = co_await catalog_.get_entry(key);
  }
  CO_RETURN_IF_ERROR(owner.status());
  co_return owner->value == subject&& name.find('#') == std::string::npos ? name : name + '#' + subject;
}

Task<StatusOr<std::vector<pb::Token>>> TokenStore::list_tokens() {
  CO_ASSIGN_OR_RETURN(const std::vector<StoredToken> existing, co_await load_tokens());
  std::vector<pb::Token> tokens;
  for (const StoredToken& stored : existing) tokens.push_back(stored.token);
  std::ranges::sort(tokens, {},
                    [](const pb::Token& token) { return std::pair(token.name(), token.created_at()); });
  co_return tokens;
}

Task<Status> TokenStore::revoke_token(std::string name, Timestamp now) {
  if (name == kClusterAdminName) {
    co_return absl::InvalidArgumentError(
        "the token \"admin\" cannot be revoked: replace admin.token and issue the node certificates again");
  }
  CO_ASSIGN_OR_RETURN(std::vector<StoredToken> existing, co_await load_tokens());
  const auto has_name = [&](const pb::Token& token) {
    return token.name() == name || token.name() == name + '#' + token.subject();
  };
  std::set<std::string> subjects;
  const StatusOr<CatalogEntry> owner = co_await catalog_.get_entry(kSessionNameKeyPrefix + hash_token(name));
  if (!owner.ok() && !absl::IsNotFound(owner.status())) co_return owner.status();
  if (owner.ok()) subjects.insert(owner->value);
  for (const auto& [key, token] : existing) {
    if (has_name(token) && !token.subject().empty()) subjects.insert(token.subject());
  }
  std::erase_if(existing, [&](const StoredToken& stored) {
    return !has_name(stored.token) && !subjects.contains(stored.token.subject());
  });
  if (existing.empty()) co_return absl::NotFoundError(fmt::format("no token is named \"{}\"", name));
  co_return co_await write_revocations(std::move(existing), now);
}

Task<Status> TokenStore::revoke_sessions(pb::Token session, Timestamp now) {
  CO_ASSIGN_OR_RETURN(std::vector<StoredToken> existing, co_await load_tokens());
  std::erase_if(existing, [&](const StoredToken& stored) {
    return stored.token.name() != session.name() &&
           (session.subject().empty() || stored.token.subject() != session.subject());
  });
  co_return co_await write_revocations(std::move(existing), now);
}

Task<Status> TokenStore::write_revocations(std::vector<StoredToken> tokens, Timestamp now) {
  for (auto& [key, token] : tokens) {
    // A revoked token is written again, in case an earlier attempt did not reach a quorum.
    if (token.revoked_at() == 0) token.set_revoked_at(now);
    CO_RETURN_IF_ERROR(co_await catalog_.put_entry(make_token_entry(key, token)));
  }
  co_return absl::OkStatus();
}

Task<StatusOr<std::vector<TokenStore::StoredToken>>> TokenStore::load_tokens() {
  std::vector<StoredToken> tokens;
  while (true) {
    const std::string last_key = tokens.empty() ? "" : tokens.back().key;
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await catalog_.scan_entries(kTokenKeyPrefix, last_key, kScanPageSize));
    for (const CatalogEntry& entry : entries) {
      tokens.push_back({entry.key, {}});
      if (!tokens.back().token.ParseFromString(entry.value))
        co_return absl::DataLossError("malformed " + entry.key);
    }
    if (entries.size() < kScanPageSize) co_return tokens;
  }
}

}  // namespace callcap

#include "api/token_store.h"

#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

// Completes another creation of the same name between the first one's check and its write.
class RacingCatalog : public MemoryCatalog {
 public:
  using MemoryCatalog::MemoryCatalog;

  Task<Status> put_entry(CatalogEntry entry) override {
    if (!std::exchange(has_raced_, true)) {
      CatalogEntry other = entry;
      other.key += "other";
      CO_RETURN_IF_ERROR(co_await MemoryCatalog::put_entry(other));
    }
    co_return co_await MemoryCatalog::put_entry(entry);
  }

 private:
  bool has_raced_ = false;
};

TEST_F(ApiTest, ConcurrentCreationsLeaveOneTokenOfAName) {
  RacingCatalog catalog(index.scheduler);
  TokenStore tokens(catalog, "");
  pb::Token token;
  token.set_name("ana");
  token.set_created_at(kNow);
  EXPECT_FALSE(submit_task(loop, tokens.create_token(token)).get().ok());
  EXPECT_EQ(
      std::ranges::count(submit_task(loop, tokens.list_tokens()).get().value(), 0, &pb::Token::revoked_at),
      1);
}

class TokenStoreTest : public ApiTest {
 protected:
  template <typename Result>
  Result run_task(Task<Result> task) {
    return submit_task(loop, std::move(task)).get();
  }

  // The secret of the session is `secret`.
  pb::Token add_session(const std::string& secret, const std::string& name, const std::string& subject,
                        const std::string& parent_secret = "") {
    pb::Token token;
    token.set_name(run_task(tokens.claim_session_name(name, subject, kNow)).value());
    token.set_subject(subject);
    if (!parent_secret.empty()) token.set_parent_hash(hash_token(parent_secret));
    EXPECT_TRUE(run_task(tokens.add_session(token, hash_token(secret))).ok());
    return token;
  }

  bool is_valid(const std::string& secret) { return run_task(tokens.authenticate_secret(secret)).ok(); }

  MemoryCatalog catalog{index.scheduler};
  TokenStore tokens{catalog, ""};
};

TEST_F(TokenStoreTest, SessionThatIsApprovedDuringARevocationIsInvalid) {
  add_session("browser", "oidc:ana", "1");
  ASSERT_TRUE(run_task(tokens.revoke_token("oidc:ana", kNow)).ok());
  add_session("command", "oidc:ana", "1", "browser");
  EXPECT_FALSE(is_valid("command"));
}

TEST_F(TokenStoreTest, RevocationFollowsASubjectToItsOtherNames) {
  add_session("first", "oidc:ana", "1");
  add_session("renamed", "oidc:other", "1");
  EXPECT_EQ(add_session("namesake", "oidc:ana", "2").name(), "oidc:ana#2");
  const pb::Token unrelated = add_session("unrelated", "oidc:ben", "3");
  ASSERT_TRUE(run_task(tokens.revoke_token("oidc:ana", kNow)).ok());
  for (const char* secret : {"first", "renamed", "namesake"}) EXPECT_FALSE(is_valid(secret)) << secret;
  EXPECT_TRUE(is_valid("unrelated"));
  ASSERT_TRUE(run_task(tokens.revoke_sessions(unrelated, kNow)).ok());
  EXPECT_FALSE(is_valid("unrelated"));
}

TEST_F(TokenStoreTest, OnlyAValidScraperOutlastsAnOutage) {
  std::map<std::string, std::string> secrets;
  for (const std::string name : {"valid", "revoked", "expired"}) {
    pb::Token token;
    token.set_name(name);
    if (name == "expired") token.set_expires_at(kMaxTimestamp - kSecond);
    secrets[name] = run_task(tokens.create_token(token)).value();
    ASSERT_TRUE(run_task(tokens.authenticate_scraper(secrets[name], kNow)).ok());
  }
  ASSERT_TRUE(run_task(TokenStore(catalog, "").revoke_token("revoked", kNow)).ok());
  run_task([](TokenStore& store) -> Task<bool> {
    co_await store.verify_scrapers();
    co_return true;
  }(tokens));
  catalog.set_error(absl::UnavailableError("no quorum"));
  for (const auto& [name, secret] : secrets)
    EXPECT_EQ(run_task(tokens.authenticate_scraper(secret, kMaxTimestamp - 1)).ok(), name == "valid") << name;
}

TEST_F(ApiTest, ViewOfTheAuditLogIsAudited) {
  request_json("/v1/audit");
  EXPECT_EQ(request_json("/v1/audit")["entries"].at(0)["action"], "list_audit");
}

TEST_F(ApiTest, DeletionThatWaitsForTheFinalSealEndsWithItsToken) {
  add_call(TestCall());
  const std::string id = index.calls.at(0).id();
  run_on_loop([&] {
    index.calls[0].set_state(pb::Manifest::NOT_YET_SEALED);
    index.calls[0].mutable_early_revision();
  });
  const std::string token = request_json("/v1/tokens/leaked?scope=admin", 200, "POST")["token"];
  std::future deletion = std::async([&] { return send_request("DELETE", "/v1/calls/" + id, token).status; });
  ASSERT_EQ(deletion.wait_for(std::chrono::seconds(1)), std::future_status::timeout);
  request_json("/v1/tokens/leaked", 200, "DELETE");
  run_on_loop([&] {
    index.calls[0].set_state(pb::Manifest::SEALED);
    index.calls[0].clear_early_revision();
  });
  EXPECT_EQ(deletion.get(), 401);
  request_json("/v1/calls/" + id);
}

}  // namespace
}  // namespace callcap::test

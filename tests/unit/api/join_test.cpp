#include <future>

#include "api/token_store.h"
#include "base/files.h"
#include "cluster/credential_files.h"
#include "cluster/join_token.h"
#include "runtime/tls_handshake.h"
#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

using testing::HasSubstr;

class JoinTest : public ApiTest {
 protected:
  JoinTest() { CALLCAP_CHECK(copy_ca_key(directory, directory + "/node").ok()); }

  std::string create_token(const std::string& query = "") {
    return request_json("/v1/nodes/relay7/join-token?" + query, 200, "POST")["token"];
  }

  ApiResponse send_join(const std::string& token, const Key& key = generate_key()) {
    return send_request(
        "POST", make_request_target({"v1", "join"}, {{"public_key", encode_public_key(*key)}}), token);
  }

  void expect_refusal(const std::string& token, const std::string& reason) {
    const ApiResponse response = send_join(token);
    EXPECT_EQ(response.status, 401);
    EXPECT_THAT(response.body, HasSubstr(reason));
  }
};

TEST_F(JoinTest, TokenGivesCredentialsForItsNameAndTheMachinesKey) {
  const Key key = generate_key();
  const Json body = Json::parse(send_join(create_token("roles=store,api&addresses=198.18.0.7"), key).body);
  const std::string output = directory + "/relay7";
  ASSERT_TRUE(write_credential_files(output, {body["ca_certificates"], body["certificate"],
                                              encode_private_key(*key), body["cluster_secrets"]})
                  .ok());
  const NodeCredentials credentials = load_node_credentials(output).value();
  EXPECT_TRUE(verify_tls_files(credentials.files).ok());
  EXPECT_EQ(credentials.name, "relay7");
  EXPECT_EQ(credentials.roles, kStoreRole | kApiRole);
  EXPECT_EQ(credentials.hash_key, load_node_credentials(directory + "/node")->hash_key);
  EXPECT_THAT(body.dump(), testing::Not(HasSubstr("PRIVATE KEY")));
  EXPECT_EQ(body["settings"]["roles"], Json({"store"}));
  EXPECT_EQ(body["settings"]["listen"], "198.18.0.7:1");
  EXPECT_TRUE(body["settings"].contains("http-listen"));
  const Json entries = request_json("/v1/audit")["entries"];
  EXPECT_EQ(entries[0]["action"], "join");
  EXPECT_THAT(entries[1]["subject"], HasSubstr("relay7 roles=store,api"));
}

TEST_F(JoinTest, TokenWorksForOneKeyOnly) {
  const std::string token = create_token();
  const Key key = generate_key();
  EXPECT_EQ(send_join(token, key).status, 200);
  expect_refusal(token, "already been used");
  EXPECT_EQ(send_join(token, key).status, 200);
}

TEST_F(JoinTest, AtMostOneOfConcurrentUsesSucceeds) {
  const std::string token = create_token();
  std::array<std::future<int>, 8> statuses;
  for (auto& status : statuses)
    status = std::async(std::launch::async, [&] { return send_join(token).status; });
  EXPECT_LE(std::ranges::count_if(statuses, [](auto& status) { return status.get() == 200; }), 1);
}

TEST_F(JoinTest, RefusesExpiredForgedAndOtherTokens) {
  const std::string token = create_token("validity_seconds=60");
  pb::JoinGrant grant = decode_join_token(token)->grant;
  ASSERT_TRUE(create_cluster_credentials(directory + "/other").ok());
  expect_refusal(create_join_token(*CertificateAuthority::load_authority(directory + "/other"), grant),
                 "another cluster");
  std::string damaged = token;
  damaged[20] = damaged[20] == 'A' ? 'B' : 'A';
  expect_refusal(damaged, "damaged");
  expect_refusal("secret", "damaged");
  EXPECT_EQ(send_request("GET", "/v1/status", token).status, 401);
  EXPECT_EQ(send_request("POST", "/v1/join?public_key=x", token).status, 400);
  EXPECT_FALSE(decode_join_token(token.substr(0, token.size() - 10)).ok());
  clock.time += kMinute;
  expect_refusal(token, "expired at");
}

TEST_F(JoinTest, TokenSurvivesAnOutageOfTheIndex) {
  const std::string token = create_token();
  run_on_loop([&] { index.catalog.set_error(absl::UnavailableError("no quorum")); });
  EXPECT_EQ(send_join(token).status, 503);
  run_on_loop([&] { index.catalog.set_error(absl::OkStatus()); });
  EXPECT_EQ(send_join(token).status, 200);
}

TEST_F(JoinTest, OnlyTheClusterAdminOnAnIssuerCreatesTokens) {
  const std::string target = "/v1/nodes/relay7/join-token";
  const std::string token = request_json("/v1/tokens/bob?scope=admin", 200, "POST")["token"];
  EXPECT_EQ(send_request("POST", target, token).status, 403);
  pb::Token forged;
  forged.set_name("admin");
  forged.set_scope(pb::Token::ADMIN);
  const CatalogEntry entry{kTokenKeyPrefix + hash_token("forged"), 1, forged.SerializeAsString()};
  ASSERT_TRUE(submit_task(loop, index.put_entry(entry)).get().ok());
  EXPECT_EQ(send_request("POST", target, "forged").status, 401);
  for (const char* query : {"?roles=api", "?roles=root", "?addresses=host", "?validity_seconds=86401"})
    request_json(target + query, 400, "POST");
  request_json("/v1/nodes/api2/decommission", 200, "POST");
  EXPECT_THAT(request_json("/v1/nodes/api2/join-token", 400, "POST")["message"], HasSubstr("decommissioned"));
  std::filesystem::remove(directory + "/node/ca-key.pem");
  EXPECT_THAT(request_json(target, 400, "POST")["message"], HasSubstr("--issuer"));
}

TEST_F(JoinTest, ServerPresentsNewCredentialsWithoutARestartUnlessTheyAreIncomplete) {
  const std::string other = directory + "/other";
  ASSERT_TRUE(create_cluster_credentials(other).ok());
  ASSERT_TRUE(write_text_file(directory + "/node/key.pem", "").ok());
  EXPECT_EQ(send_request("GET", "/healthz").status, 200);
  ASSERT_TRUE(
      issue_certificate(other, "api1", {*parse_ip_address("127.0.0.1")}, {}, directory + "/node").ok());
  const auto client = ApiClient::create_client({{make_url(server->get_port())}, "secret", other + "/ca.pem"});
  EXPECT_TRUE(client->send_request("GET", "/healthz").ok());
}

}  // namespace
}  // namespace callcap::test

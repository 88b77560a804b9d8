#include "oidc/id_token.h"

#include <absl/strings/escaping.h>
#include <cjose/jws.h>
#include <gmock/gmock.h>

#include "base/bytes.h"
#include "runtime/openssl.h"

namespace callcap {
namespace {

using Json = nlohmann::json;
using Key = OpenSslPointer<cjose_jwk_t, cjose_jwk_release>;

Key make_key() { return Key(cjose_jwk_create_EC_random(CJOSE_JWK_EC_P_256, nullptr)); }

Json export_key(const Key& key) {
  const std::unique_ptr<char, decltype(&free)> text(cjose_jwk_to_json(key.get(), /*priv=*/false, nullptr),
                                                    free);
  return Json::parse(text.get());
}

std::string sign_claims(const Json& claims, const Key& key, const char* algorithm = "ES256") {
  const OpenSslPointer<cjose_header_t, cjose_header_release> header(cjose_header_new(nullptr));
  cjose_header_set(header.get(), CJOSE_HDR_ALG, algorithm, nullptr);
  const std::string payload = claims.dump();
  const OpenSslPointer<cjose_jws_t, cjose_jws_release> message(
      cjose_jws_sign(key.get(), header.get(), as_bytes(payload).data(), payload.size(), nullptr));
  const char* text = nullptr;
  CALLCAP_CHECK(cjose_jws_export(message.get(), &text, nullptr));
  return text;
}

class IdTokenTest : public testing::Test {
 protected:
  Status verify_token(const std::string& token) const {
    return verify_id_token(token, key_set, {"https://id.example", "callcap", "nonce", 1000 * kSecond})
        .status();
  }

  void expect_refusal(const std::string& token, const char* reason) const {
    const Status status = verify_token(token);
    EXPECT_TRUE(absl::IsUnauthenticated(status)) << reason;
    EXPECT_THAT(get_message(status), testing::HasSubstr(reason));
  }

  const Key key = make_key();
  Json key_set = {{"keys", {export_key(make_key()), {{"kty", "unknown"}}, export_key(key)}}};
  const Json claims = {
      {"iss", "https://id.example"}, {"aud", "callcap"}, {"sub", "7"}, {"exp", 1001}, {"nonce", "nonce"}};
};

TEST_F(IdTokenTest, AcceptsAnyKeyOfTheSet) {
  EXPECT_EQ(verify_token(sign_claims(claims, key)), absl::OkStatus());
}

TEST_F(IdTokenTest, RefusesEachWrongClaim) {
  for (const auto& [name, value, reason] : {std::tuple("iss", Json("https://id.example/"), "issuer"),
                                            {"aud", "other", "audience"},
                                            {"aud", Json::array({"callcap", "other"}), "audience"},
                                            {"azp", "other", "audience"},
                                            {"exp", 1000, "expired"},
                                            {"exp", "2000", "expired"},
                                            {"nbf", 1100, "not valid yet"},
                                            {"nonce", nullptr, "nonce"},
                                            {"sub", "", "subject"}}) {
    Json changed = claims;
    changed[name] = value;
    expect_refusal(sign_claims(changed, key), reason);
  }
  expect_refusal(sign_claims(Json::array(), key), "issuer");
}

TEST_F(IdTokenTest, RefusesEachWrongSignature) {
  expect_refusal(sign_claims(claims, make_key()), "signature");
  const std::string token = sign_claims(claims, key);
  const std::string payload = "." + absl::WebSafeBase64Escape(claims.dump() + " ");
  expect_refusal(token.substr(0, token.find('.')) + payload + token.substr(token.rfind('.')), "signature");
  expect_refusal(absl::WebSafeBase64Escape(R"({"alg":"none"})") + payload + ".", "signature");
  const std::string secret(32, 's');
  key_set["keys"].push_back({{"kty", "oct"}, {"k", absl::WebSafeBase64Escape(secret)}});
  const Key shared_key(cjose_jwk_create_oct_spec(as_bytes(secret).data(), secret.size(), nullptr));
  expect_refusal(sign_claims(claims, shared_key, "HS256"), "signature");
  for (const char* malformed : {"", "..", "a.b.c"}) expect_refusal(malformed, "signature");
}

}  // namespace
}  // namespace callcap

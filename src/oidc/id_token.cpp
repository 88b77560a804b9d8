#include "oidc/id_token.h"

#include <cjose/jws.h>
#include <fmt/format.h>

#include "base/bytes.h"
#include "runtime/openssl.h"

namespace callcap {
namespace {

using Json = nlohmann::json;

// Between this node and the provider.
constexpr double kMaxClockDifferenceSeconds = 60;
// Neither "none" nor an HMAC, whose key a public key could stand for.
constexpr std::string_view kAlgorithms[] = {"RS256", "RS384", "RS512", "PS256", "PS384",
                                            "PS512", "ES256", "ES384", "ES512"};

// Returns nothing unless `key` has signed `token`.
std::optional<std::string> read_signed_payload(const std::string& token, const Json& key) {
  const std::string key_text = key.dump();
  const OpenSslPointer<cjose_jwk_t, cjose_jwk_release> parsed_key(
      cjose_jwk_import(key_text.data(), key_text.size(), nullptr));
  const OpenSslPointer<cjose_jws_t, cjose_jws_release> message(
      cjose_jws_import(token.data(), token.size(), nullptr));
  if (!parsed_key || !message || get_string_member(key, "use") == "enc") return std::nullopt;
  const char* algorithm = cjose_header_get(cjose_jws_get_protected(message.get()), CJOSE_HDR_ALG, nullptr);
  uint8_t* payload = nullptr;
  size_t size = 0;
  if (!algorithm || std::ranges::count(kAlgorithms, algorithm) == 0 ||
      !cjose_jws_verify(message.get(), parsed_key.get(), nullptr) ||
      !cjose_jws_get_plaintext(message.get(), &payload, &size, nullptr))
    return std::nullopt;
  return std::string(as_text(ByteView(payload, size)));
}

Status make_refusal(std::string_view reason) {
  return absl::UnauthenticatedError(fmt::format("the ID token {}", reason));
}

double get_seconds(const Json& claims, const char* name) {
  return claims.contains(name) && claims[name].is_number() ? claims[name].get<double>() : 0;
}

}  // namespace

std::string get_string_member(const Json& object, const std::string& name) {
  return object.contains(name) && object[name].is_string() ? object[name].get<std::string>() : "";
}

bool has_member_value(const Json& object, const std::string& name, const std::string& value) {
  if (!object.contains(name)) return false;
  const Json& member = object[name];
  return member.is_array() ? std::find(member.begin(), member.end(), value) != member.end() : member == value;
}

StatusOr<Json> verify_id_token(const std::string& token, const Json& key_set,
                               const ExpectedClaims& expected) {
  std::optional<std::string> payload;
  for (const Json& key : key_set.contains("keys") ? key_set["keys"] : Json()) {
    if (!payload) payload = read_signed_payload(token, key);
  }
  if (!payload) return make_refusal("has no valid signature of the provider");
  Json claims = Json::parse(*payload, nullptr, /*allow_exceptions=*/false);
  if (const std::string issuer = get_string_member(claims, "iss"); issuer != expected.issuer)
    return make_refusal(fmt::format("has the issuer {:?}, expected {:?}", issuer, expected.issuer));
  const bool needs_party = claims.contains("azp") || (claims["aud"].is_array() && claims["aud"].size() > 1);
  if (!has_member_value(claims, "aud", expected.client_id) ||
      (needs_party && get_string_member(claims, "azp") != expected.client_id))
    return make_refusal(fmt::format("has another audience than {:?}", expected.client_id));
  const double now = static_cast<double>(expected.now) / kSecond;
  if (get_seconds(claims, "exp") <= now) return make_refusal("has expired");
  if (std::max(get_seconds(claims, "iat"), get_seconds(claims, "nbf")) > now + kMaxClockDifferenceSeconds)
    return make_refusal("is not valid yet");
  if (get_string_member(claims, "nonce") != expected.nonce)
    return make_refusal("has the nonce of another sign-in");
  if (get_string_member(claims, "sub").empty()) return make_refusal("has no subject");
  return claims;
}

}  // namespace callcap

#include "cluster/join_token.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "cluster/credentials.h"

namespace callcap {
namespace {

constexpr char kTokenPrefix[] = "callcap-join-";
constexpr int kMaxAddressCount = 16;

Status make_malformed_token_error() {
  return absl::InvalidArgumentError("the token is not a complete output of `callcap join-token`");
}

StatusOr<pb::JoinToken> parse_token(std::string_view text) {
  absl::string_view encoded = absl::StripAsciiWhitespace({text.data(), text.size()});
  std::string bytes;
  if (pb::JoinToken token; absl::ConsumePrefix(&encoded, kTokenPrefix) &&
                           absl::WebSafeBase64Unescape(encoded, &bytes) && token.ParseFromString(bytes))
    return token;
  return make_malformed_token_error();
}

}  // namespace

RoleMask get_granted_roles(const pb::JoinGrant& grant) {
  return parse_roles(std::vector(grant.roles().begin(), grant.roles().end())).value_or(0);
}

Status validate_join_grant(const pb::JoinGrant& grant) {
  RETURN_IF_ERROR(check_node_name(grant.name()));
  if ((get_granted_roles(grant) & ~kApiRole) == 0) {
    return absl::InvalidArgumentError(
        fmt::format("roles is \"{}\", expected any of sniffer, store and index, and optionally api",
                    fmt::join(grant.roles(), ",")));
  }
  if (grant.addresses_size() > kMaxAddressCount)
    return absl::InvalidArgumentError(fmt::format("a token has at most {} addresses", kMaxAddressCount));
  for (const std::string& address : grant.addresses()) {
    if (!parse_ip_address(address))
      return absl::InvalidArgumentError(fmt::format("address {:?} is not an IP address", address));
  }
  return absl::OkStatus();
}

std::string create_join_token(const CertificateAuthority& authority, const pb::JoinGrant& grant) {
  pb::JoinToken token;
  token.set_grant(grant.SerializeAsString());
  token.set_signature(authority.sign_message(token.grant()));
  std::string& certificate = *token.mutable_ca_certificate();
  certificate.resize(i2d_X509(&authority.get_certificate(), nullptr));
  auto* output = reinterpret_cast<uint8_t*>(certificate.data());
  i2d_X509(&authority.get_certificate(), &output);
  return kTokenPrefix + absl::WebSafeBase64Escape(token.SerializeAsString());
}

StatusOr<JoinTokenContent> decode_join_token(std::string_view text) {
  ASSIGN_OR_RETURN(const pb::JoinToken token, parse_token(text));
  const uint8_t* input = as_bytes(token.ca_certificate()).data();
  const Certificate certificate(d2i_X509(nullptr, &input, std::ssize(token.ca_certificate())));
  JoinTokenContent content;
  if (!certificate || !content.grant.ParseFromString(token.grant())) return make_malformed_token_error();
  content.ca_certificate = encode_certificate(*certificate);
  return content;
}

StatusOr<pb::JoinGrant> verify_join_token(const CertificateAuthority& authority, std::string_view text,
                                          Timestamp now) {
  const pb::JoinToken token = parse_token(text).value_or(pb::JoinToken());
  const std::string signature = authority.sign_message(token.grant());
  pb::JoinGrant grant;
  if (token.signature().size() != signature.size() ||
      CRYPTO_memcmp(token.signature().data(), signature.data(), signature.size()) != 0 ||
      !grant.ParseFromString(token.grant()))
    return absl::UnauthenticatedError("the join token is damaged, or from another cluster or CA");
  if (now >= grant.expires_at()) {
    return absl::UnauthenticatedError(
        fmt::format("the join token expired at {}; create another with `callcap join-token`",
                    format_time(grant.expires_at())));
  }
  return grant;
}

Task<Status> claim_join_token(Catalog& catalog, pb::JoinGrant grant, std::string public_key) {
  const std::string prefix = fmt::format("join/{}/", grant.id());
  const std::string key = prefix + hash_token(public_key);
  const auto check_claims = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const std::vector<CatalogEntry> claims, co_await catalog.scan_entries(prefix, "", 2));
    if (std::ranges::count(claims, key, &CatalogEntry::key) == std::ssize(claims)) co_return absl::OkStatus();
    co_return absl::UnauthenticatedError(
        "the join token has already been used; create another with `callcap join-token`");
  };
  CO_RETURN_IF_ERROR(co_await check_claims());
  CO_RETURN_IF_ERROR(co_await catalog.put_entry({key, 1, "", grant.expires_at() + kDay}));
  // Of two concurrent claims, at least one reads the other here.
  co_return co_await check_claims();
}

}  // namespace callcap

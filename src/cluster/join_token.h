#pragma once

#include "cluster/catalog.h"
#include "cluster/certificate_authority.h"
#include "proto/enrolment.pb.h"

// A join token is a signed grant and the CA's certificate. Only its use is stored.
namespace callcap {

inline constexpr Duration kDefaultJoinTokenValidity = kHour;
inline constexpr Duration kMaxJoinTokenValidity = kDay;

// Returns 0 if a role is unknown.
RoleMask get_granted_roles(const pb::JoinGrant& grant);
// Checks the name, roles and addresses of `grant`.
Status validate_join_grant(const pb::JoinGrant& grant);
std::string create_join_token(const CertificateAuthority& authority, const pb::JoinGrant& grant);

struct JoinTokenContent {
  pb::JoinGrant grant;
  std::string ca_certificate;  // In PEM.
};

// Does not verify the signature.
StatusOr<JoinTokenContent> decode_join_token(std::string_view text);
// Returns Unauthenticated unless `authority` has created the token, and it has not expired at `now`.
StatusOr<pb::JoinGrant> verify_join_token(const CertificateAuthority& authority, std::string_view text,
                                          Timestamp now);
// Returns Unauthenticated if the token was used with another key. Of concurrent uses, at most one succeeds.
Task<Status> claim_join_token(Catalog& catalog, pb::JoinGrant grant, std::string public_key);

}  // namespace callcap

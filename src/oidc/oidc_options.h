#pragma once

#include <map>
#include <string>

#include "base/time.h"
#include "proto/access.pb.h"

namespace callcap {

// docs/operator/single-sign-on.md describes them.
struct OidcOptions {
  std::string issuer;  // Empty without single sign-on.
  std::string client_id;
  std::string client_secret;  // Empty for a public client.
  std::string ca_file;        // Empty for the system's certificate authorities.
  std::string groups_claim = "groups";
  std::map<std::string, pb::Token::Scope> scopes_by_group;
  Duration session_duration = 12 * kHour;
};

}  // namespace callcap

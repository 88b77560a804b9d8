#pragma once

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/time.h"

namespace callcap {

struct ExpectedClaims {
  std::string issuer;
  std::string client_id;
  std::string nonce;
  Timestamp now = 0;
};

// Returns the claims of `token` if one of `key_set`, a JWK set, has signed it, and it is valid as OpenID
// Connect Core 1.0 specifies in section 3.1.3.7. Otherwise returns Unauthenticated.
StatusOr<nlohmann::json> verify_id_token(const std::string& token, const nlohmann::json& key_set,
                                         const ExpectedClaims& expected);

// Returns an empty string unless `object` has the member `name`, and that is a string.
std::string get_string_member(const nlohmann::json& object, const std::string& name);
// True if the member `name` is `value`, or an array that has it.
bool has_member_value(const nlohmann::json& object, const std::string& name, const std::string& value);

}  // namespace callcap

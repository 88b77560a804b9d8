#pragma once

#include <nlohmann/json.hpp>

#include "base/status.h"
#include "oidc/oidc_options.h"

namespace callcap {

struct ProviderRequest {
  std::string url;
  std::string form;  // If not empty, the body of a POST request.
  std::string authorization;
};

// Returns the JSON object of a 200 response. An OAuth error gives Unauthenticated, and any other failure
// Unavailable. Blocks, and is thread-safe.
StatusOr<nlohmann::json> send_provider_request(const OidcOptions& options, const ProviderRequest& request);

}  // namespace callcap

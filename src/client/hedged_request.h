#pragma once

#include <chrono>

#include "client/api_client.h"

namespace callcap {

struct HedgedRequest {
  std::string method;
  std::string target;
  // The next URL is also tried after this long without progress. The delay doubles with each URL.
  std::chrono::milliseconds hedge_delay;
  std::chrono::seconds read_timeout;
  BodySink sink;  // If set, it takes the body of a 200 response.
};

// Sends `request` to options.urls in order and returns the first complete response. A 503 response is
// returned only if no node gives another.
StatusOr<ApiResponse> send_hedged_request(const ClientOptions& options, const HedgedRequest& request);

}  // namespace callcap

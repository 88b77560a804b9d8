#pragma once

#include <chrono>

#include "client/api_client.h"

namespace callcap {

struct HedgedRequest {
  std::string method;
  std::string target;
  // The next URL is also tried after this long without progress. The delay doubles each time.
  std::chrono::milliseconds hedge_delay;
  std::chrono::seconds read_timeout;
  BodySink sink;  // If set, it takes the body of a 200 response.
};

// Sends `request` to options.urls in order and returns the first complete response. A 5xx response is
// returned only if no node gives another, and a busy node is tried for a minute. Any request but GET goes to
// only one node. `connection` is tried first if it is reusable, and is replaced with the connection that gave
// the response, or with null.
StatusOr<ApiResponse> send_hedged_request(const ClientOptions& options, const HedgedRequest& request,
                                          std::shared_ptr<ApiConnection>& connection);

}  // namespace callcap

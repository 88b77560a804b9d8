#pragma once

#include "api/api_server.h"
#include "api/http_message.h"

namespace callcap {

// Called concurrently, on one thread per request.
using HttpHandler = std::function<HttpResponse(const HttpRequest&)>;

// Serves HTTP/1.1 over TLS with bounds on connections, request size and request time. Requests have no body.
StatusOr<std::unique_ptr<ApiServer>> start_https_server(const ApiOptions& options, HttpHandler handler);

}  // namespace callcap

#pragma once

#include <functional>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

struct HttpRequest {
  std::string method;
  std::vector<std::string> path;  // Segments, each percent-decoded by itself.
  std::map<std::string, std::string> parameters;
  std::string authorization;
  std::string client_address;
  std::string preferences;  // The header Prefer (RFC 7240).

  bool has_preference(std::string_view name) const;
  // Returns the value without surrounding whitespace, or an empty string if the parameter is absent.
  std::string get_parameter(const std::string& name) const;
  StatusOr<bool> get_flag(const std::string& name) const;
  // Returns `fallback` if the parameter is absent.
  StatusOr<uint32_t> get_integer(const std::string& name, uint32_t minimum, uint32_t maximum,
                                 uint32_t fallback) const;
};

struct HttpResponse {
  using Sink = std::function<Status(ByteView)>;

  int status = 200;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
  // If set, it produces the body. After an error the connection closes without the last chunk, which every
  // HTTP client reports as a failure.
  std::function<Status(const Sink&)> write_body;
  // The request had a valid token. Only then may `write_body` be set, or a thread wait for the client.
  bool is_authenticated = false;
};

HttpResponse make_json_response(const nlohmann::ordered_json& body, int status = 200);

// Returns {`name`: `items`, "next_page_token": `next_page_token`}, with null for an empty token.
nlohmann::ordered_json make_page_json(const char* name, const nlohmann::ordered_json& items,
                                      const std::string& next_page_token);

// InvalidArgument, Unauthenticated, PermissionDenied and NotFound give their 4xx status. Any other error
// gives 503 with the state "unavailable".
HttpResponse make_error_response(const Status& error);

// An error whose response has the header Callcap-Busy, on which a client repeats its request.
Status make_busy_error(std::string_view message);

// Returns `status` with the code Unavailable, unless it is OK. Keeps an error of the store, such as a missing
// file, from reading as an answer about the request.
Status to_unavailable(const Status& status);

}  // namespace callcap

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

class ApiConnection;

struct ClientOptions {
  std::vector<std::string> urls;  // In order of preference.
  std::string token;
  std::string ca_file;      // Empty for the system's certificate authorities.
  std::string preferences;  // The header Prefer of each request, unless empty.
};

struct ApiResponse {
  int status = 0;
  std::map<std::string, std::string> headers;  // Names are in lowercase.
  std::string body;
  std::string url;  // Of the node that answered.
};

using QueryParameters = std::map<std::string, std::string>;
using BodySink = std::function<Status(ByteView)>;

// Percent-encodes and joins `segments` and those `parameters` that are not empty.
std::string make_request_target(const std::vector<std::string>& segments,
                                const QueryParameters& parameters = {});

// A client of the HTTP API that fails over between nodes. Its methods block. They return a response with any
// HTTP status, and an error only if no node gave a complete response. One thread uses it at a time.
class ApiClient {
 public:
  static StatusOr<ApiClient> create_client(ClientOptions options);
  // Returns a client for another thread. Consecutive values of `index` prefer different nodes.
  ApiClient clone_client(size_t index) const;
  // Returns a client whose requests also have `name` in their header Prefer.
  ApiClient add_preference(std::string_view name) const;

  // Any request but GET goes to only one node.
  StatusOr<ApiResponse> send_request(const std::string& method, const std::string& target) const;

  // A GET request that takes a node much work, so another node gets it only after seconds without an answer.
  StatusOr<ApiResponse> send_costly_request(const std::string& target) const;

  // Streams the body of a 200 response to `sink`, which is called from other threads, one at a time. If a
  // node fails or stalls, also part-way, another one continues the same revision where it stopped.
  StatusOr<ApiResponse> download_body(const std::string& target, const BodySink& sink) const;

 private:
  explicit ApiClient(ClientOptions options) : options_(std::move(options)) {}

  ClientOptions options_;
  mutable std::shared_ptr<ApiConnection> connection_;  // To the node that answered last.
};

}  // namespace callcap

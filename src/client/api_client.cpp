#include "client/api_client.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/percent_encoding.h"
#include "client/api_connection.h"
#include "client/hedged_request.h"

namespace callcap {
namespace {

using namespace std::chrono_literals;

constexpr auto kFastHedgeDelay = 100ms;
constexpr auto kSlowHedgeDelay = 2s;
constexpr auto kReadTimeout = 30s;
constexpr auto kModificationTimeout = 300s;

}  // namespace

std::string make_request_target(const std::vector<std::string>& segments, const QueryParameters& parameters) {
  std::string target;
  for (const std::string& segment : segments) target += '/' + encode_percent(segment);
  const std::string query = encode_query(parameters);
  return query.empty() ? target : target + '?' + query;
}

StatusOr<ApiClient> ApiClient::create_client(ClientOptions options) {
  if (options.urls.empty())
    return absl::InvalidArgumentError("no API node is given: set CALLCAP_URL or --url");
  for (std::string& url : options.urls) {
    ASSIGN_OR_RETURN(const NodeAddress address, parse_node_url(url));
    url = address.url;
  }
  absl::StripAsciiWhitespace(&options.token);
  if (options.token.empty() || !std::ranges::all_of(options.token, absl::ascii_isgraph)) {
    return absl::InvalidArgumentError(
        "no valid token is given: set CALLCAP_TOKEN or --token, for example to the content of admin.token, "
        "or run `callcap login`");
  }
  if (!options.ca_file.empty() && access(options.ca_file.c_str(), R_OK) != 0) {
    return make_system_error(errno, "cannot read the CA file " + options.ca_file);
  }
  return ApiClient(std::move(options));
}

ApiClient ApiClient::add_preference(std::string_view name) const {
  ApiClient client = *this;
  std::string& preferences = client.options_.preferences;
  preferences.append(preferences.empty() ? "" : ", ").append(name);
  return client;
}

ApiClient ApiClient::clone_client(size_t index) const {
  ClientOptions options = options_;
  std::ranges::rotate(options.urls, options.urls.begin() + index % options.urls.size());
  return ApiClient(std::move(options));
}

StatusOr<ApiResponse> ApiClient::send_request(const std::string& method, const std::string& target) const {
  if (method == "GET") return download_body(target, nullptr);
  if (options_.urls.size() > 1 && !(connection_ && connection_->is_reusable())) {
    RETURN_IF_ERROR(send_hedged_request(
                        options_, {"GET", "/healthz?member=true", kFastHedgeDelay, kReadTimeout}, connection_)
                        .status());
  }
  return send_hedged_request(options_, {method, target, kFastHedgeDelay, kModificationTimeout}, connection_);
}

StatusOr<ApiResponse> ApiClient::send_costly_request(const std::string& target) const {
  return send_hedged_request(options_, {"GET", target, kSlowHedgeDelay, kReadTimeout}, connection_);
}

StatusOr<ApiResponse> ApiClient::download_body(const std::string& target, const BodySink& sink) const {
  return send_hedged_request(options_, {"GET", target, kFastHedgeDelay, kReadTimeout, sink}, connection_);
}

}  // namespace callcap

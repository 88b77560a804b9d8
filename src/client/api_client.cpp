#include "client/api_client.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <regex>

#include "client/hedged_request.h"

namespace callcap {
namespace {

using namespace std::chrono_literals;

constexpr auto kFastHedgeDelay = 100ms;
constexpr auto kQueryHedgeDelay = 2s;
constexpr auto kReadTimeout = 30s;
constexpr auto kModificationTimeout = 300s;

std::string encode_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) {
    const bool is_unreserved = absl::ascii_isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
    encoded += is_unreserved ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

StatusOr<std::string> normalize_url(std::string url) {
  absl::StripAsciiWhitespace(&url);
  std::smatch match;
  if (std::regex_match(url, match,
                       std::regex(R"((?:https://)?((?:\[[\da-fA-F:]+\]|[\w.-]+)(?::\d{1,5})?)/?)"))) {
    return "https://" + match.str(1);
  }
  return absl::InvalidArgumentError(fmt::format("URL is \"{}\", expected https://HOST:PORT", url));
}

}  // namespace

std::string make_request_target(const std::vector<std::string>& segments, const QueryParameters& parameters) {
  std::string target;
  for (const std::string& segment : segments) target += '/' + encode_component(segment);
  char separator = '?';
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) target += std::exchange(separator, '&') + name + '=' + encode_component(value);
  }
  return target;
}

StatusOr<ApiClient> ApiClient::create_client(ClientOptions options) {
  if (options.urls.empty())
    return absl::InvalidArgumentError("no API node is given: set CALLCAP_URL or --url");
  for (std::string& url : options.urls) {
    ASSIGN_OR_RETURN(url, normalize_url(url));
  }
  absl::StripAsciiWhitespace(&options.token);
  if (options.token.empty() || !std::ranges::all_of(options.token, absl::ascii_isgraph)) {
    return absl::InvalidArgumentError(
        "no valid token is given: set CALLCAP_TOKEN or --token, for example to the content of admin.token");
  }
  if (!options.ca_file.empty() && access(options.ca_file.c_str(), R_OK) != 0) {
    return make_system_error(errno, "cannot read the CA file " + options.ca_file);
  }
  return ApiClient(std::move(options));
}

StatusOr<ApiResponse> ApiClient::send_request(const std::string& method, const std::string& target) const {
  ClientOptions options = options_;
  if (options.urls.size() > 1) {
    ASSIGN_OR_RETURN(const ApiResponse probe,
                     send_hedged_request(options, {"GET", "/healthz", kFastHedgeDelay, kReadTimeout}));
    std::ranges::rotate(options.urls, std::ranges::find(options.urls, probe.url));
  }
  if (method == "GET") return send_hedged_request(options, {method, target, kQueryHedgeDelay, kReadTimeout});
  options.urls.resize(1);
  return send_hedged_request(options, {method, target, kQueryHedgeDelay, kModificationTimeout});
}

StatusOr<ApiResponse> ApiClient::download_body(const std::string& target, const BodySink& sink) const {
  return send_hedged_request(options_, {"GET", target, kFastHedgeDelay, kReadTimeout, sink});
}

}  // namespace callcap

#include "oidc/provider_request.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "object_store/curl_library.h"
#include "oidc/id_token.h"

namespace callcap {
namespace {

// A sign-in has up to four requests, and the page waits 12 s.
constexpr long kTimeoutMilliseconds = 2500;
constexpr size_t kMaxBodySize = size_t{1} << 20;

size_t append_to_body(const char* data, size_t /*item_size*/, size_t size, std::string* body) {
  return body->append(data, size).size() <= kMaxBodySize ? size : 0;
}

}  // namespace

StatusOr<nlohmann::json> send_provider_request(const OidcOptions& options, const ProviderRequest& request) {
  ASSIGN_OR_RETURN(const CurlLibrary* curl, CurlLibrary::load_once());
  const std::unique_ptr<CURL, void (*)(CURL*)> handle(curl->easy_init(), curl->easy_cleanup);
  const auto set_option = [&](CURLoption option, auto value) {
    curl->easy_setopt(handle.get(), option, value);
  };
  if (!std::ranges::all_of(request.authorization, absl::ascii_isprint))
    return absl::UnavailableError("the identity provider's access token has a control character");
  const std::string header = "Authorization: " + request.authorization;
  const std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(
      request.authorization.empty() ? nullptr : curl->slist_append(nullptr, header.c_str()),
      curl->slist_free_all);
  std::string body;
  set_option(CURLOPT_URL, request.url.c_str());
  set_option(CURLOPT_PROTOCOLS_STR, options.issuer.starts_with("https:") ? "https" : "http,https");
  if (!request.form.empty()) set_option(CURLOPT_POSTFIELDS, request.form.c_str());
  if (!options.ca_file.empty()) {
    set_option(CURLOPT_CAINFO, options.ca_file.c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  set_option(CURLOPT_HTTPHEADER, headers.get());
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_TIMEOUT_MS, kTimeoutMilliseconds);
  set_option(CURLOPT_WRITEFUNCTION, append_to_body);
  set_option(CURLOPT_WRITEDATA, &body);
  const auto make_failure = [&](std::string_view cause) {
    return absl::UnavailableError(fmt::format("the identity provider failed at {}: {}", request.url, cause));
  };
  if (const CURLcode result = curl->easy_perform(handle.get()); result != CURLE_OK)
    return make_failure(curl->easy_strerror(result));
  long status = 0;
  curl->easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
  nlohmann::json json = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (status == 200 && json.is_object()) return json;
  if (const std::string error = get_string_member(json, "error"); status / 100 == 4 && !error.empty()) {
    const std::string description = get_string_member(json, "error_description");
    return absl::UnauthenticatedError(fmt::format("the identity provider refused the sign-in: {:?}",
                                                  description.empty() ? error : error + ": " + description));
  }
  return make_failure(fmt::format("HTTP status {} without the expected JSON", status));
}

}  // namespace callcap

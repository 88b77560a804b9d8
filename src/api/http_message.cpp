#include "api/http_message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace callcap {
namespace {

constexpr const char* kBusyHeader = "Callcap-Busy";

}  // namespace

bool HttpRequest::has_preference(std::string_view name) const {
  const std::vector<std::string> names =
      absl::StrSplit(absl::AsciiStrToLower(preferences), absl::ByAnyChar(", \t"));
  return std::ranges::count(names, name) != 0;
}

std::string HttpRequest::get_parameter(const std::string& name) const {
  const auto parameter = parameters.find(name);
  return parameter == parameters.end() ? "" : std::string(absl::StripAsciiWhitespace(parameter->second));
}

StatusOr<bool> HttpRequest::get_flag(const std::string& name) const {
  const std::string text = get_parameter(name);
  bool value = parameters.contains(name);
  if (text.empty() || absl::SimpleAtob(text, &value)) return value;
  return absl::InvalidArgumentError(fmt::format("{} is \"{}\", expected true or false", name, text));
}

StatusOr<uint32_t> HttpRequest::get_integer(const std::string& name, uint32_t minimum, uint32_t maximum,
                                            uint32_t fallback) const {
  const std::string text = get_parameter(name);
  if (text.empty()) return fallback;
  if (uint32_t value = 0; absl::SimpleAtoi(text, &value) && minimum <= value && value <= maximum)
    return value;
  return absl::InvalidArgumentError(
      fmt::format("{} is \"{}\", expected an integer from {} to {}", name, text, minimum, maximum));
}

HttpResponse make_json_response(const nlohmann::ordered_json& body, int status) {
  return {status, "application/json",
          body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n'};
}

nlohmann::ordered_json make_page_json(const char* name, const nlohmann::ordered_json& items,
                                      const std::string& next_page_token) {
  nlohmann::ordered_json body = {{name, items}, {"next_page_token", nullptr}};
  if (!next_page_token.empty()) body["next_page_token"] = next_page_token;
  return body;
}

HttpResponse make_error_response(const Status& error) {
  const auto make_response = [&](const char* name, int status) {
    return make_json_response({{"error", name}, {"message", get_message(error)}}, status);
  };
  switch (error.code()) {
    case absl::StatusCode::kInvalidArgument:
      return make_response("invalid_request", 400);
    case absl::StatusCode::kUnauthenticated:
      return make_response("unauthenticated", 401);
    case absl::StatusCode::kPermissionDenied:
      return make_response("forbidden", 403);
    case absl::StatusCode::kNotFound:
      return make_response("no_such_resource", 404);
    default:
      HttpResponse response =
          make_json_response({{"state", "unavailable"}, {"message", get_message(error)}}, 503);
      response.headers["Retry-After"] = "1";
      if (error.GetPayload(kBusyHeader)) response.headers[kBusyHeader] = "true";
      return response;
  }
}

Status make_busy_error(std::string_view message) {
  Status error = absl::UnavailableError(std::string(message));
  error.SetPayload(kBusyHeader, {});
  return error;
}

Status to_unavailable(const Status& status) {
  return status.ok() ? status : absl::UnavailableError(status.message());
}

}  // namespace callcap

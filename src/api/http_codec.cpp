#include "api/http_codec.h"

#include <absl/strings/str_split.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

#include "api/zstd_writer.h"
#include "base/percent_encoding.h"

namespace callcap {
namespace {

namespace http = boost::beast::http;
using StringPair = std::pair<std::string, std::string>;

constexpr size_t kMaxRequestLineSize = size_t{8} << 10;
constexpr unsigned kHttp11 = 11;

HttpResponse make_refusal(int status, const std::string& message) {
  HttpResponse response = make_error_response(absl::InvalidArgumentError(message));
  response.status = status;
  return response;
}

StatusOr<HttpRequest> parse_target(const std::string& target) {
  HttpRequest request;
  StringPair parts = absl::StrSplit(target, absl::MaxSplits('?', 1));
  auto& [path, query] = parts;
  for (const auto segment : absl::StrSplit(path, '/', absl::SkipEmpty()))
    request.path.push_back(decode_percent(std::string(segment)));
  std::ranges::replace(query, '+', ' ');
  for (const auto text : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const StringPair parameter = absl::StrSplit(text, absl::MaxSplits('=', 1));
    const auto [entry, is_new] =
        request.parameters.emplace(decode_percent(parameter.first), decode_percent(parameter.second));
    if (!is_new)
      return absl::InvalidArgumentError("parameter \"" + entry->first + "\" is given more than once");
  }
  return request;
}

}  // namespace

std::variant<ParsedRequest, HttpResponse> parse_request_head(std::string_view head) {
  if (std::min(head.find('\n'), head.size()) >= kMaxRequestLineSize)
    return make_refusal(414, "the request line exceeds 8 KiB");
  if (head.size() > kMaxRequestHeadSize) return make_refusal(400, "the request's headers exceed 32 KiB");

  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestHeadSize);
  parser.body_limit(UINT64_MAX);
  boost::system::error_code error;
  parser.put(boost::asio::buffer(head), error);
  if (error) return make_refusal(400, "the request is malformed: " + error.message());
  const auto& message = parser.get();
  if (!parser.is_done() || message.count(http::field::transfer_encoding) > 0)
    return make_refusal(413, "a request must have no body");

  const ResponseFormat format{.is_persistent = message.keep_alive(),
                              .omits_body = message.method() == http::verb::head,
                              .supports_chunks = message.version() >= kHttp11,
                              .accepts_zstd = accepts_zstd(message[http::field::accept_encoding])};
  StatusOr<HttpRequest> request = parse_target(message.target());
  if (!request.ok()) return make_error_response(request.status());
  request->method = format.omits_body ? "GET" : std::string(message.method_string());
  request->authorization = std::string(message[http::field::authorization]);
  request->preferences = std::string(message[http::field::prefer]);
  return ParsedRequest{*std::move(request), format};
}

std::string format_response_head(const HttpResponse& response, bool is_persistent) {
  http::response<http::empty_body> message;
  message.result(response.status);
  for (const auto& [name, value] : response.headers) {
    if (value.find_first_of("\r\n") == std::string::npos) message.set(name, value);
  }
  message.set(http::field::cache_control, "no-store");
  message.set("Content-Security-Policy",
              "default-src 'self'; media-src blob:; base-uri 'none'; frame-ancestors 'none'");
  message.set("X-Content-Type-Options", "nosniff");
  message.set(http::field::content_type, response.content_type);
  message.set(http::field::connection, is_persistent ? "keep-alive" : "close");
  if (response.write_body) {
    message.chunked(true);
  } else {
    message.content_length(response.body.size());
  }
  std::ostringstream head;
  head << message.base();
  return std::move(head).str();
}

}  // namespace callcap
